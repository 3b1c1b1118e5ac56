#!/usr/bin/env bash
# Usage: run-wine.sh host|isolated PROGRAM [ARGUMENT...]
# Runs a program of this directory as a Windows machine of its own: it has a private wineserver and
# prefix, and all its processes end with this one. An isolated machine also has no network, and sees
# only the system and the build directory, read-only. scripts/windows/wine creates the template.
set -euo pipefail
directory=$(dirname "$(realpath "$0")")
template=${XDG_CACHE_HOME:-$HOME/.cache}/tocsin/wine-prefix
prefix=$directory/prefix

wrapper=()
if [[ $1 == isolated ]]; then
  options=(--unshare-all --cap-drop ALL --new-session --ro-bind /usr /usr --symlink usr/bin /bin
    --symlink usr/lib /lib --symlink usr/lib64 /lib64 --dev /dev --dir /tmp --chdir /
    --ro-bind "$template" "$template" --ro-bind "${directory%/*}" "${directory%/*}")
else
  options=(--unshare-pid --die-with-parent --dev-bind / /)
  # Every process inherits this, so the standard input is closed only once all have ended.
  exec 3<&0
  # For root, bwrap covers parts of /proc, and the kernel then denies an isolated machine its own.
  if ((EUID == 0)); then wrapper=(unshare --mount-proc); fi
fi
# shellcheck disable=SC2016  # The inner shell expands the variables.
exec bwrap "${options[@]}" --proc /proc --tmpfs /run --tmpfs "$prefix" \
  --ro-bind "$template/drive_c/windows" "$prefix/drive_c/windows" \
  --symlink ../drive_c "$prefix/dosdevices/c:" --symlink / "$prefix/dosdevices/z:" \
  --dir "$prefix/drive_c/users/$(id -un)/Temp" --as-pid-1 "${wrapper[@]}" \
  env -i PATH=/usr/bin HOME="$HOME" XDG_CACHE_HOME="${XDG_CACHE_HOME:-}" LC_ALL=C.UTF-8 \
  FONTCONFIG_FILE="$prefix/fonts.conf" \
  TMPDIR="$prefix" WINEPREFIX="$prefix" WINEDEBUG="${WINEDEBUG:--all}" \
  WINEDLLOVERRIDES='conhost.exe,explorer.exe,wineboot.exe,winedbg.exe=' \
  setarch --addr-no-randomize sh -c '
    echo "<fontconfig/>" >"$FONTCONFIG_FILE"
    cp "$0"/*.reg "$0/.update-timestamp" "$WINEPREFIX" &&
      LD_PRELOAD=$0/exact-bind.so /usr/lib/wine/wineserver64 --persistent </dev/null >&2 &&
      /usr/lib/wine/wine64 "$@"
    exit' "$template" "$directory/$2" "${@:3}"
