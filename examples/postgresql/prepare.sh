#!/bin/sh
# Creates the cluster that replicas start from: the roles and schema of the running one, without
# passwords or data.
set -eu
directory=/var/lib/tocsin-seeds/postgresql
install -d -o postgres -g postgres "$directory"
cd "$directory"
runuser -u postgres -- sh -eu <<'END'
programs=/usr/lib/postgresql/15/bin
$programs/initdb --auth=trust --locale=C.UTF-8 --wal-segsize=1 --no-sync --no-instructions .
pg_dumpall --schema-only --no-role-passwords --no-subscriptions --no-tablespaces >schema.sql
$programs/pg_ctl start -D . -l log -o "-F -k $PWD -h '' --min-wal-size=2MB"
psql -q -h "$PWD" -f schema.sql
$programs/pg_ctl stop -D .
END
# Each replica copies the cluster, and does not need the template databases.
rm -r log schema.sql base/1/* base/4/*
