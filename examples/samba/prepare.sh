#!/bin/sh
# Creates the sample share that replicas serve.
set -eu
install -d -m 0777 /var/lib/tocsin-seeds/samba
