#!/usr/bin/env bash
# Usage: install_packages.sh GROUP...
# Installs those packages of the groups in packages.txt that are missing.
set -euo pipefail

missing_packages=()
while read -r -a words; do
  [[ " $* " == *" ${words[0]} "* ]] || continue
  for package in "${words[@]:1}"; do
    state=$(dpkg-query --show --showformat='${db:Status-Status}' "$package" 2>/dev/null || true)
    [[ $state == installed* ]] || missing_packages+=("$package")
  done
done <"$(dirname "$0")/packages.txt"
((${#missing_packages[@]} > 0)) || exit 0

run_as_root() {
  if ((EUID == 0)); then "$@"; else sudo "$@"; fi
}

echo "Installing Debian packages: ${missing_packages[*]}"
run_as_root apt-get update -qq
run_as_root env DEBIAN_FRONTEND=noninteractive apt-get install -qq --no-install-recommends \
  -o DPkg::Lock::Timeout=300 "${missing_packages[@]}"

# Debian starts and enables a system-wide etcd. Only the program is needed, so a service that this
# script has just created is turned off. One that existed before is left alone.
if [[ " ${missing_packages[*]} " == *" etcd-server "* && -d /run/systemd/system ]]; then
  run_as_root systemctl disable --now etcd.service
fi
