#!/usr/bin/env bash
# Usage: run_in_minimal_debian.sh COMMAND...
# Runs COMMAND on this checkout in a new Debian 12 root that has only apt and make, so that it fails
# if packages.txt lacks a package. Requires root.
set -euo pipefail
cd "$(dirname "$0")/.."

# The mounts are private to the second invocation, and end with it.
if [[ $1 != --enter ]]; then
  scripts/install_packages.sh build ci
  root=$(mktemp --directory --tmpdir=/var/tmp)
  trap 'rm -rf --one-file-system "$root"' EXIT
  mmdebstrap --quiet --variant=apt --include=make --dpkgopt=force-unsafe-io bookworm "$root"
  unshare --mount scripts/run_in_minimal_debian.sh --enter "$root" "$@"
  exit
fi

root=$2
shift 2
CCACHE_DIR=$(ccache --get-config cache_dir)
export CCACHE_DIR
mkdir -p "$CCACHE_DIR"
mount --bind "$root" "$root" # Tests can create mount namespaces only if the root is a mount point.
for directory in /dev /proc /sys "$CCACHE_DIR" "$PWD"; do
  mount --mkdir --rbind "$directory" "$root$directory"
done
cp /etc/hosts "$root/etc/hosts"
printf '#!/bin/sh\nexit 101\n' | install /dev/stdin "$root/usr/sbin/policy-rc.d" # Start no service.
exec chroot "$root" env --chdir="$PWD" "$@"
