#!/usr/bin/env bash
# Rewrites journal/README.md from the titles of the entries.
set -euo pipefail
cd "$(dirname "$0")/../journal"
export LC_ALL=C

{
  cat <<'TEXT'
# Journal

Each entry describes the code at the time of its writing; [docs/](../docs) describes today's.
`scripts/write_journal_index.sh` generates this index.

| Directory | An entry has |
|---|---|
| [decisions](#decisions) | A problem, every option that was tried with its numbers, and the reason for the choice |
| [measurements](#measurements) | The method and the results of a benchmark or of a check |
| [bugs](#bugs) | A symptom, its cause, and each attempt to fix it |
TEXT
  for kind in decisions measurements bugs; do
    printf '\n## %s\n' "${kind^}"
    for directory in "$kind"/*; do
      printf '\n### %s\n\n' "$directory"
      for path in "$directory"/*.md; do
        echo "- [$(sed --quiet '1s/^# //p' "$path")]($path)"
      done
    done
  done
} >README.md
