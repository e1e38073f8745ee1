#!/bin/bash
# Runs a benchmark on a local cluster in which each node receives requests and log messages at a limited rate.
# It needs root, and uses a network namespace of its own. journal/measurements.md has an example.
#
#   scripts/limit-links.sh PROGRAM MB_PER_SECOND 'DEV_UP_FLAG...' WORKLOAD [BENCH_FLAG...]
set -euo pipefail
if [ -z "${TIERSTORE_HAS_NAMESPACE:-}" ]; then
	TIERSTORE_HAS_NAMESPACE=1 exec unshare --net "$0" "$@"
fi
tierstore=${1:?expected the program}
rate=${2:?expected MB per second}mbps
read -ra cluster_flags <<<"${3?expected the flags of dev up}"
directory=$(mktemp -d)
trap '"$tierstore" dev down --dir "$directory/cluster" >/dev/null; rm -rf "$directory"' EXIT

ip link set lo up
"$tierstore" dev up --dir "$directory/cluster" --detach "${cluster_flags[@]}" >/dev/null
tc qdisc add dev lo root handle 1: htb
grep -rhoP --include admin.yaml '127\.0\.0\.1:\K[0-9]+' "$directory/cluster" | sort -u | while read -r port; do
	class=$(printf '1:%x' "$port")
	tc class add dev lo parent 1: classid "$class" htb rate "$rate" burst 64k cburst 64k quantum 65536
	tc filter add dev lo parent 1: protocol ip prio 1 u32 match ip dport "$port" 0xffff flowid "$class"
done
"$tierstore" bench --dir "$directory/cluster" "${@:4}"
echo "MB received by each node, the preload included:" \
	"$(tc -s class show dev lo | awk '/^class/ { class = $3 } /Sent/ { print class, int($2 / 1e6) }' |
		sort | cut -d' ' -f2 | xargs)"
