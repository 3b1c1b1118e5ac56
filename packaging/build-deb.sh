#!/usr/bin/env bash
# Usage: packaging/build-deb.sh [BINARY_DIRECTORY [OUTPUT_DIRECTORY]]
# Packs built executables (default: build/bin) into a Debian package, and prints its path.
set -euo pipefail
umask 022
source_directory=$(realpath "$(dirname "$0")/..")
binary_directory=$(realpath -e "${1:-$source_directory/build/bin}")
output_directory=$(realpath -e "${2:-$source_directory/build}")
packaging_directory=$source_directory/packaging
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
cd "$work_directory"

# The executables find each other in their own directory.
program_directory=root/usr/lib/tocsin
mkdir -p "$program_directory" root/usr/bin
for path in "$binary_directory"/tocsin "$binary_directory"/tocsin-*; do
  strip -o "$program_directory/${path##*/}" "$path"
done
chmod 0755 "$program_directory"/*
install -D -t "$program_directory/toys" "$binary_directory"/toys/freightd{,-patched}
ln -s ../lib/tocsin/tocsin root/usr/bin/tocsin

# Usage: install_data DIRECTORY FILE...
install_data() { install -D -m 0644 -t "root$1" "${@:2}"; }
install_data /etc/tocsin "$packaging_directory/tocsin.toml"
install_data /lib/systemd/system "$packaging_directory"/systemd/*
install_data /usr/share/tocsin \
  "$packaging_directory"/{prometheus-rules.yml,grafana-dashboard.json,rsyslog.conf}
install_data /usr/share/doc/tocsin "$source_directory"/docs/*.md "$packaging_directory/debian/copyright"
cp -r --no-preserve=mode "$source_directory/examples" root/usr/share/tocsin/
install_data /usr/share/man/man1 "$packaging_directory/tocsin.1"
gzip -9n root/usr/share/man/man1/tocsin.1
install -D -t root/DEBIAN "$packaging_directory"/debian/{postinst,prerm,postrm}
echo /etc/tocsin/tocsin.toml >root/DEBIAN/conffiles

version=$("$binary_directory/tocsin" --version | cut -d ' ' -f 2)
install -D -m 0644 -t debian "$packaging_directory/debian/control"
cat >debian/changelog <<END
tocsin ($version) stable; urgency=medium

  * Build version $version.

 -- $(sed -n 's/^Maintainer: //p' debian/control)  $(date -R -r "$binary_directory/tocsin")
END
dpkg-shlibdeps "$program_directory"/tocsin* "$program_directory"/toys/*
dpkg-gencontrol -Proot
package_path=$output_directory/tocsin_${version}_amd64.deb
dpkg-deb --root-owner-group -Zgzip --build root "$package_path" >&2
echo "$package_path"
