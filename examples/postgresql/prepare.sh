#!/bin/sh
# Creates the empty cluster that replicas start from. Load your schema into it, but no data.
set -eu
directory=/var/lib/tocsin-seeds/postgresql
install -d -o postgres -g postgres "$directory"
cd "$directory"
runuser -u postgres -- /usr/lib/postgresql/15/bin/initdb --auth=trust --locale=C.UTF-8 \
  --wal-segsize=1 --no-sync --no-instructions .
# Each replica copies the cluster, and the two template databases are most of it.
rm -r base/1/* base/4/*
