#!/usr/bin/env bash
# Usage: lint.sh check JOB_COUNT   Runs every linter. Requires build/lint; see the Makefile.
#        lint.sh format            Formats the C++ files in place.
set -euo pipefail
cd "$(dirname "$0")/.."

# Prints the project's files that match the find(1) expression, separated by NUL.
list_files() {
  find . \( -path ./build -o -path ./.git \) -prune -o -type f \( "$@" \) -print0
}

if [[ $1 == format ]]; then
  list_files -name '*.cc' -o -name '*.h' | xargs -0 clang-format-16 -i
  exit
fi

list_files -name '*.cc' -o -name '*.h' | xargs -0 clang-format-16 --dry-run --Werror
scripts/check_include_order.sh
list_files -name '*.sh' -o -path ./.ci/run | xargs -0 shellcheck
/usr/bin/python3 -m flake8
list_files -name '*.py' -not -path '*/tests/*' | xargs -0 -r /usr/bin/python3 -m mypy
list_files -name '*.cc' |
  xargs -0 -n 1 -P "$2" clang-tidy-16 -p build/lint --quiet --extra-arg=-fno-caret-diagnostics
