#!/usr/bin/env bash
# Divides the available CPUs into SLOT_COUNT sets, and runs COMMAND on one that is free.
# Usage: pin-cpus.sh LOCK_DIRECTORY SLOT_COUNT COMMAND...
set -euo pipefail
readonly lock_directory=$1 slot_count=$2
shift 2
read -ra cpus < <(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0)))')
readonly slot_size=$((${#cpus[@]} / slot_count))

for ((slot = 0; ; slot = (slot + 1) % slot_count)); do
	exec 9>"$lock_directory/$slot"
	flock --nonblock 9 && break
	sleep 0.05
done
# A process that outlives COMMAND must not inherit the lock.
taskset --cpu-list "$(IFS=, && echo "${cpus[*]:slot*slot_size:slot_size}")" "$@" 9>&-
