#!/usr/bin/env bash
# Fails if a component of src/ includes a header of a component that it may not depend on.
set -euo pipefail
cd "$(dirname "$0")/.."

exit_status=0

# check_component COMPONENT PATTERN: PATTERN matches the directories that COMPONENT may include.
check_component() {
  if grep --recursive --line-number --perl-regexp "^#include \"(?!($2)/)" "src/$1"; then
    echo "src/$1 may include only these components: ${2//|/, }" >&2
    exit_status=1
  fi
}

allowed=
for component in base tls io protocol storage replication control frontend server; do
  allowed+=${allowed:+|}$component
  check_component "$component" "$allowed"
done
# The client, and so the protocol, must build without io_uring.
check_component protocol 'base|protocol'
check_component client 'base|tls|protocol|client|slotkv'
check_component bulk 'base|protocol|client|bulk|slotkv'
exit "$exit_status"
