#!/usr/bin/env bash
# Usage: check_packages.sh [PYTEST_FLAG...]
# Unpacks the .deb of `make package` outside the checkout, and tests every package with its programs.
set -euo pipefail
cd "$(dirname "$0")/.."

directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT
dpkg-deb --extract build/packages/*.deb "$directory/root"
# The clusters' data stays in build/, since /tmp may be a tmpfs, which has no direct I/O.
/usr/bin/python3 -m pytest tests/packaging --bin-directory="$directory/root/usr/bin" \
  --basetemp=build/release/integration "$@"
