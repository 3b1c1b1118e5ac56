#!/usr/bin/env bash
# Usage: packaging/build-deb.sh [BINARY_DIRECTORY [OUTPUT_DIRECTORY]]
# Packs built executables (default: build/bin) into the Debian packages tocsin and tocsin-drill, and
# prints the path of the first.
set -euo pipefail
umask 022
packaging_directory=$(realpath "$(dirname "$0")")
binary_directory=$(realpath -e "${1:-$packaging_directory/../build/bin}")
output_directory=$(realpath -e "${2:-$packaging_directory/../build}")
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
cd "$work_directory"

"$packaging_directory/stage-files.sh" "$binary_directory" /lib/systemd/system
install -D -t tocsin/DEBIAN "$packaging_directory"/debian/{preinst,postinst,prerm,postrm} \
  tocsin/usr/lib/tocsin/tocsin-{convert,loader}
mkdir tocsin-drill/DEBIAN

version=$("$binary_directory/tocsin" --version | cut -d ' ' -f 2)
install -D -m 0644 -t debian "$packaging_directory/debian/control"
cat >debian/changelog <<END
tocsin ($version) stable; urgency=medium

  * Build version $version.

 -- $(sed -n 's/^Maintainer: //p' debian/control)  $(date -R -r "$binary_directory/tocsin")
END
dpkg-shlibdeps -Ttocsin.variables -dPre-Depends tocsin/DEBIAN/tocsin-* \
  -dDepends tocsin/usr/lib/tocsin/*
dpkg-shlibdeps -Ttocsin-drill.variables tocsin-drill/usr/lib/tocsin/{tocsin-*,toys/*}
for package in tocsin tocsin-drill; do
  dpkg-gencontrol -p"$package" -P"$package" -T"$package.variables"
  dpkg-deb --root-owner-group -Z"${DPKG_DEB_COMPRESSOR_TYPE:-gzip}" --build "$package" \
    "$output_directory/${package}_${version}_amd64.deb" >&2
done
echo "$output_directory/tocsin_${version}_amd64.deb"
