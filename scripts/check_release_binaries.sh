#!/usr/bin/env bash
# Fails if a release binary contains a planted bug or a coverage probe.
set -euo pipefail
cd "$(dirname "$0")/.."

is_instrumented() {
  nm --demangle "$1" | grep 'slotkv::instrumentation::' >/dev/null
}

if ! is_instrumented build/test/bin/slotkv-server; then
  echo "The check is ineffective: it finds no instrumentation in build/test/bin/slotkv-server" >&2
  exit 1
fi
for binary in build/release/bin/*; do
  nm "$binary" | grep ' main$' >/dev/null # A stripped or missing binary would pass unexamined.
  if is_instrumented "$binary"; then
    echo "$binary contains planted bugs or probes" >&2
    exit 1
  fi
  echo "$binary contains no instrumentation"
done
