#!/usr/bin/env bash
# Usage: packaging/rpm/build-rpm.sh [BINARY_DIRECTORY [OUTPUT_DIRECTORY]]
# Packs built executables (default: build/bin) into an RPM, and prints its path.
set -euo pipefail
umask 022
packaging_directory=$(realpath "$(dirname "$0")/..")
binary_directory=$(realpath -e "${1:-$packaging_directory/../build/bin}")
output_directory=$(realpath -e "${2:-$packaging_directory/../build}")
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
cd "$work_directory"

"$packaging_directory/stage-files.sh" "$binary_directory" /usr/lib/systemd/system
rm tocsin/usr/lib/tocsin/tocsin-convert tocsin/usr/lib/systemd/system/tocsin-conversion.service

# RPM distributions have these libraries under the same names, and update them. The package brings
# a copy of each other one.
system_pattern='^(ld-linux-x86-64|libbpf|libc|libcrypto|libdw|libelf|libgcc_s|libm|libmnl|libnftnl'
system_pattern+='|libseccomp|libsqlite3|libssl|libstdc\+\+|libsystemd|libz|libzstd|libbrotli(dec|enc))\.so'
library_directory=tocsin/usr/lib/tocsin/lib
mkdir "$library_directory"
pending_paths=(tocsin/usr/lib/tocsin/tocsin*)
for ((index = 0; index < ${#pending_paths[@]}; ++index)); do
  path=${pending_paths[index]}
  names=$(patchelf --print-needed "$path" | grep -vE "$system_pattern") || continue
  for name in $names; do
    [[ ! -e $library_directory/$name ]] || continue
    source_path=$(realpath -e "/usr/lib/x86_64-linux-gnu/$name")
    install -m 0755 "$source_path" "$library_directory/$name"
    debian_package=$(dpkg-query --search "*/${source_path##*/}" | cut -d : -f 1 | head -n 1)
    install -m 0644 "/usr/share/doc/$debian_package/copyright" "tocsin/usr/share/doc/tocsin/copyright-$name"
    pending_paths+=("$library_directory/$name")
  done
  patchelf --set-rpath /usr/lib/tocsin/lib "$path"
done
private_names=$(find "$library_directory" -type f -printf '%f\n' | cut -d . -f 1 | paste -sd '|')

# The scriptlets are the Debian package's scripts. RPM passes the number of versions that remain.
cat <(echo 'set -- configure') "$packaging_directory/debian/postinst" >post
# shellcheck disable=SC2016  # The scriptlet expands it.
cat <(echo '[ "$1" = 0 ] || exit 0; set -- remove') "$packaging_directory/debian/prerm" >preun

version=$("$binary_directory/tocsin" --version | cut -d ' ' -f 2)
rpmbuild -bb --quiet --define "_topdir $PWD/rpm" --define "_rpmdir $output_directory" \
  --define "_dbpath $PWD/database" --define "stage_directory $PWD" --define "tocsin_version $version" \
  --define "private_names $private_names" "$packaging_directory/rpm/tocsin.spec" >&2
echo "$output_directory/tocsin-$version-1.x86_64.rpm"
