#!/bin/sh
# Creates or replaces the cluster that replicas start from: the roles and schema of the running one,
# without passwords or data. Replicas let any client use any role, so no role that can log in keeps
# the right to run programs, load code or access files.
set -eu
directory=/var/lib/tocsin-seeds/postgresql
rm -rf "$directory"
install -d -o postgres -g postgres "$directory"
cd "$directory"
runuser -u postgres -- sh -eu <<'END'
programs=/usr/lib/postgresql/15/bin
owner=tocsin_seed_owner
$programs/initdb --auth=trust --username=$owner --locale=C.UTF-8 --wal-segsize=1 --no-sync \
  --no-instructions .
pg_dumpall --schema-only --no-role-passwords --no-subscriptions --no-tablespaces >schema.sql
$programs/pg_ctl start -D . -l log -o "-F -k $PWD -h '' --min-wal-size=2MB"
psql -q -h "$PWD" -U $owner -f schema.sql postgres
psql -q -h "$PWD" -U $owner -v ON_ERROR_STOP=1 postgres <<'SQL'
SELECT format('GRANT pg_read_all_data, pg_write_all_data TO %I', rolname)
  FROM pg_authid WHERE rolsuper AND rolname <> current_user \gexec
DELETE FROM pg_auth_members WHERE roleid::regrole::text IN
  ('pg_execute_server_program', 'pg_read_server_files', 'pg_write_server_files');
DELETE FROM pg_parameter_acl;
UPDATE pg_authid SET rolsuper = false, rolcreaterole = false, rolreplication = false
  WHERE rolname <> current_user;
ALTER ROLE CURRENT_USER NOLOGIN;
SQL
$programs/pg_ctl stop -D .
END
# Each replica copies the cluster, and does not need the template databases.
rm -r log schema.sql base/1/* base/4/*
