#!/bin/sh
# Creates throwaway host keys for replicas.
set -eu
mkdir -p /var/lib/tocsin-seeds/openssh/etc/ssh
ssh-keygen -A -f /var/lib/tocsin-seeds/openssh
