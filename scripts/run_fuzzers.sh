#!/usr/bin/env bash
# Usage: run_fuzzers.sh SECONDS JOB_COUNT
# Runs each fuzzer of the fuzz preset for SECONDS. Corpora, logs and crashes go to build/fuzz/runs.
set -euo pipefail
cd "$(dirname "$0")/.."

run_fuzzer() {
  local name=${2##*/}
  local directory=build/fuzz/runs/$name
  mkdir -p "$directory/corpus"
  # Inputs that once failed are part of the corpus, so every run replays them.
  find "tests/fuzz/${name#fuzz_}" -name '*.input' -exec cp -t "$directory/corpus" {} +
  if "$2" -max_total_time="$1" -timeout=60 -artifact_prefix="$directory/" "$directory/corpus" \
    >"$directory/log" 2>&1; then
    echo "$name: $(tail -n 1 "$directory/log")"
  else
    echo "$name failed:"
    tail -n 80 "$directory/log"
    return 1
  fi
}
export -f run_fuzzer

printf '%s\n' build/fuzz/bin/fuzz_* | xargs -n 1 -P "$2" bash -c 'run_fuzzer "$@"' bash "$1"
