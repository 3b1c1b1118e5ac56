#!/usr/bin/env bash
# Usage: packaging/windows/build-msi.sh [OUTPUT_DIRECTORY [VERSION]]
# Packs the result of scripts/build-windows into an MSI (default: in dist/), and prints its path.
set -euo pipefail
root_directory=$(realpath "$(dirname "$0")/../..")
output_directory=$(realpath -m "${1:-$root_directory/dist}")
cd "$root_directory"
version=${2:-$(sed -n 's/^CMAKE_PROJECT_VERSION:STATIC=//p' build-windows/CMakeCache.txt)}
package_path=$output_directory/tocsin-$version-x64.msi

staging_directory=$(mktemp -d)
trap 'rm -rf "$staging_directory"' EXIT
cp build-windows/bin/{tocsin*.exe,toys/freightd.exe,toys/selftest-*} \
  packaging/windows/tocsin.{wxs,example.toml} docs/windows.md LICENSE "$staging_directory"
mkdir -p "$output_directory"
cd "$staging_directory"
x86_64-w64-mingw32-strip ./*.exe
wixl --arch x64 --define "Version=$version" --output "$package_path" tocsin.wxs
echo "$package_path"
