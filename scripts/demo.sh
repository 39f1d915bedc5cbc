#!/usr/bin/env bash
# Starts a 3-node cluster, loads more data than its memory, runs the main job and cleans up.
# Requires the release build. FIRST_PORT is where the search for free ports begins.
set -euo pipefail
cd "$(dirname "$0")/.."
PATH=$PWD/build/release/bin:$PATH

if (($(nproc) >= 8)); then core_count=2 rate=100000; else core_count=1 rate=20000; fi

# /tmp may be a tmpfs, which has no direct I/O.
directory=$(mktemp -d "$PWD/build/demo.XXXXXX")
remove_cluster() {
  [[ ! -e $directory/cluster.json ]] || slotkv local stop --directory "$directory"
  rm -rf "$directory"
}
trap remove_cluster EXIT

echo "== Starting 3 nodes, each with $core_count core(s), 128 MiB of memory and 1 GiB of disk"
port=${FIRST_PORT:-7000}
until output=$(slotkv local start --directory "$directory" --base-port "$port" --nodes 3 \
  --cores "$core_count" --memory 128MiB --disk 1GiB 2>&1); do
  if [[ $output != *"cannot listen on port"*"Address already in use" ]]; then
    echo "$output" >&2
    exit 1
  fi
  port=$((port + 100))
done
echo "$output"

run_bench() {
  slotkv-bench "$1" benchmarks/workloads/ranking_tiered.toml --seed "127.0.0.1:$port" \
    --key-count 1000000 --state "$directory/rows.state" "${@:2}"
}

echo -e "\n== Loading 1,000,000 rows: 500 MiB on each node, 4 times its memory"
run_bench load --depth 32
echo -e "\n== Main job: $rate lookups/s in batches of 100, Zipf 0.99, 15 lookups per update"
run_bench run --rate "$rate" --warmup-seconds 5 --duration-seconds 10
echo -e "\n== Reading every row back"
run_bench verify --depth 16
echo -e "\n== Every answer was verified. Removing the cluster."
