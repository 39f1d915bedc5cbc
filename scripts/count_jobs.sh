#!/usr/bin/env bash
# Prints how many compilers fit on this machine: one per processor, and one per GiB of free memory.
set -euo pipefail

memory_bytes=$(($(awk '/^MemAvailable:/ { print $2 }' /proc/meminfo) * 1024))
cgroup_limit=$(cat /sys/fs/cgroup/memory.max 2>/dev/null || echo max)
if [[ $cgroup_limit != max ]] && ((cgroup_limit < memory_bytes)); then
  memory_bytes=$cgroup_limit
fi
job_count=$((memory_bytes >> 30))
cpu_count=$(nproc)
echo $((job_count < 1 ? 1 : job_count < cpu_count ? job_count : cpu_count))
