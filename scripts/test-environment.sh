# shellcheck shell=bash
# Sourced by the test scripts, so that their results do not depend on the caller's environment.
# tests/conftest.py does the same for a direct run of pytest.
umask 022
export PATH=$PATH:/usr/local/sbin:/usr/sbin:/sbin
# The path of a Unix socket below it has at most 107 bytes.
export TMPDIR=/tmp
