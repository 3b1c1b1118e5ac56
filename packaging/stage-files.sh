#!/usr/bin/env bash
# Usage: packaging/stage-files.sh BINARY_DIRECTORY UNIT_DIRECTORY
# Creates the file trees of the packages tocsin and tocsin-drill, in directories of those names in
# the working directory. UNIT_DIRECTORY is where the target system expects systemd units.
set -euo pipefail
umask 022
source_directory=$(realpath "$(dirname "$0")/..")
packaging_directory=$source_directory/packaging
binary_directory=$1
unit_directory=$2

# The executables find each other in their own directory.
mkdir -p tocsin{,-drill}/usr/lib/tocsin tocsin/usr/bin tocsin/etc/tocsin
for path in "$binary_directory"/tocsin "$binary_directory"/tocsin-*; do
  case ${path##*/tocsin-} in
    drill | hostile | simulate | disk-faults.so | slow-worker.so) package=tocsin-drill ;;
    *) package=tocsin ;;
  esac
  strip -o "$package/usr/lib/tocsin/${path##*/}" "$path"
done
chmod 0755 tocsin{,-drill}/usr/lib/tocsin/*
install -D -t tocsin-drill/usr/lib/tocsin/toys "$binary_directory"/toys/freightd{,-patched}
install -D -m 0644 -t tocsin-drill/usr/share/doc/tocsin-drill "$packaging_directory/debian/copyright"
ln -s ../lib/tocsin/tocsin tocsin/usr/bin/tocsin

# Usage: install_data DIRECTORY FILE...
install_data() { install -D -m 0644 -t "tocsin$1" "${@:2}"; }
install_data "$unit_directory" "$packaging_directory"/systemd/*
mkdir "tocsin$unit_directory/sysinit.target.wants"
ln -s ../tocsin-boot-gate.service "tocsin$unit_directory/sysinit.target.wants/"
install_data /usr/share/tocsin \
  "$packaging_directory"/{tocsin.toml,prometheus-rules.yml,grafana-dashboard.json,rsyslog.conf,apparmor-profile}
install_data /usr/share/doc/tocsin "$source_directory"/docs/*.{md,png,svg} "$packaging_directory/debian/copyright"
gzip -9n <"$source_directory/CHANGELOG.md" >tocsin/usr/share/doc/tocsin/changelog.gz
cp -r --no-preserve=mode "$source_directory/examples" "$packaging_directory/ansible" tocsin/usr/share/tocsin/
install_data /usr/share/man/man1 "$packaging_directory/tocsin.1"
gzip -9n tocsin/usr/share/man/man1/tocsin.1
