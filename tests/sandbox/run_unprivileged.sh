#!/usr/bin/env bash
# Usage: run_unprivileged.sh TEST_EXECUTABLE [REQUIRED_FILE...]
# Runs a copy of the tests as the user nobody, who may have no access to the build directory.
set -euo pipefail

if [[ $EUID != 0 ]]; then
  echo "The tests already run without privileges."
  exit 77
fi

copy_directory=$(mktemp -d)
trap 'rm -rf "$copy_directory"' EXIT
cp -r "$@" "$(dirname "$1")/sandbox-fixtures" "$copy_directory"
chown -R 65534:65534 "$copy_directory"
cd "$copy_directory"
setpriv --reuid=65534 --regid=65534 --clear-groups "./$(basename "$1")" --gtest_brief=1
