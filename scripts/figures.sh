#!/bin/bash
# Measures the figures of docs/performance.md and journal/measurements.md, once. Needs Go, jq and taskset.
#
#   scripts/figures.sh OUTPUT_DIRECTORY ['MEASUREMENT [ARGUMENT...]'...]
#
# Each measurement is a measure_* function below. It prints a summary, and leaves
# its JSON reports in OUTPUT_DIRECTORY. Without any, it runs those of figures.txt.
set -euo pipefail
cd "$(dirname "$0")/.."
mkdir -p "${1:?expected an output directory}"
output_directory=$(realpath "$1")
shift
tierstore=$output_directory/tierstore
cluster_directory=$output_directory/cluster
[ -x "$tierstore" ] || go build -o "$tierstore" ./cmd/tierstore

# shellcheck disable=SC2016 # These are jq's variables.
summary='def round_to($step): (. / $step | round) / (1 / $step);
def format_latency($class): .latency_ms[$class] | select(.count > 0) | "\($class[:4]) \(.p50 | round_to(0.01))/\(.p99 | round_to(0.1))";
def summarize: "\(.workload) \(.store[:4]) \(.interface) \(.rate): \(if .slo_met then "met" elif .void then "void" else "MISSED" end)"
  + " \(.headline_ops_per_second | round)/s \(.commits_per_second | round) commits/s \(.ops_per_cluster_cpu_second | round)/cpu-s"
  + " cores \(.cpu_seconds.cluster / .duration_seconds | round_to(0.1))+\(.cpu_seconds.client / .duration_seconds | round_to(0.1)) "
  + ([format_latency("warm_read", "contended_read", "cold_read", "commit", "transaction")] | join(" "))
  + " sites \([.sites[].latency_ms.commit.p50 | round]) rtt \([.measured_rtt_ms[] | round_to(0.1)])"
  + " failed \(.failed + .unknown) violations \(.violations)" + ([.faults[] | " stall \(.write_stall_ms | round)"] | join(""));'

create_report_path() { mktemp "$output_directory/$1-XXXX.json"; }

# run_bench NAME WORKLOAD FLAG... leaves the report's path in report_path.
run_bench() {
	report_path=$(create_report_path "$1")
	"${bench_prefix[@]}" "$tierstore" bench "$workload_directory/$2.yaml" --json "${@:3}" >"$report_path" 2>"$output_directory/bench.log" ||
		tail -n 1 "$output_directory/bench.log"
	jq -r "$summary summarize" "$report_path"
}
bench_prefix=()
workload_directory=workloads

# start_cluster CPU_LIST FLAG...
start_cluster() {
	trap stop_cluster EXIT
	taskset -c "$1" "$tierstore" dev up --dir "$cluster_directory" --detach "${@:2}" >/dev/null 2>&1
}
all_cpus=0-$(($(nproc) - 1))

stop_cluster() {
	trap - EXIT
	"$tierstore" dev down --dir "$cluster_directory" >/dev/null 2>&1
	rm -r "$cluster_directory"
}

list_node_processes() { pgrep -f "node --config $cluster_directory/"; }

list_mount_processes() { pgrep -f "tierstore mount .*$cluster_directory/"; }

list_ordinary_node_processes() { pgrep -f "node --config $cluster_directory/.*s[0-2]n3"; }

# sum_cpu_nanoseconds [LIST_FUNCTION] covers every thread of every node, or of each listed process.
sum_cpu_nanoseconds() {
	for process in $("${1:-list_node_processes}"); do cat /proc/"$process"/task/*/schedstat; done |
		awk '{sum += $1} END {printf "%.0f\n", sum}'
}

# list_memory_mib FIELD [LIST_FUNCTION] prints a field of /proc/PID/status for each node, or each listed process.
list_memory_mib() {
	for process in $("${2:-list_node_processes}"); do awk -v field="$1:" '$1 == field {print int($2 / 1024)}' /proc/"$process"/status; done
}

count_disturbances() { cat "$cluster_directory"/logs/s* | grep -c 'elected leader\|is revoked' || true; }

# measure_run WORKLOAD RATE FLAG...
measure_run() { run_bench "$1-$2" "$1" --rate "${@:2}"; }

# measure_cost SECONDS [PATTERN] runs the booking traffic while tools/costbench sends each of its shapes for SECONDS.
measure_cost() {
	local shape_count preload_seconds=45 drain_seconds=16
	go build -o "$output_directory/costbench" ./tools/costbench
	shape_count=$("$output_directory/costbench" --count --shapes "${2:-}")
	start_cluster "$all_cpus" --memory-limit 1GiB
	local start_at=$(($(date +%s) + preload_seconds))
	"$output_directory/costbench" --dir "$cluster_directory" --shapes "${2:-}" --duration "$1s" --start-at "$start_at" &
	run_bench cost booking --dir "$cluster_directory" --interface sdk --no-faults \
		--warmup 3s --duration "$((shape_count * $1 + drain_seconds))s" --start-at "$start_at"
	wait
	stop_cluster
}

# measure_timeline prints the last run as thousands of operations/s, and the p99 of warm reads and of commits.
measure_timeline() {
	jq -r '[.timeline[] | "\(.completed / 100 | round / 10)/\(.latency_ms | .warm_read.p99 // .large_read.p99 // 0 | round)/\(.latency_ms.commit.p99 // 0 | round)"] | join(" ")' "$report_path"
}

# measure_etcd WORKLOAD FLAG... runs etcd, and tierstore too if the flags have --rate.
measure_etcd() {
	local flags=()
	[ -x "$output_directory/etcdbench" ] || go build -C tools/etcdbench -o "$output_directory/etcdbench"
	[[ " $* " != *" --rate "* ]] || flags=(--tierstore "$tierstore")
	report_path=$(create_report_path "etcd-$1")
	"$output_directory/etcdbench" "workloads/$1.yaml" --json --repeats 1 "${flags[@]}" "${@:2}" >"$report_path" 2>"$output_directory/bench.log"
	jq -r "$summary"' (.etcd[], .tierstore[]?) | summarize' "$report_path"
}

# overload_summary prints each phase as offered:succeeded:commits per second, and the seconds
# from the start of the last phase to the first three in a row that meet the SLO. The first
# phase has the same load, and shows how often the SLO is met without an overload.
# Objects of 1 MiB have no SLO, and count as back when no operation takes 300 ms.
# shellcheck disable=SC2016 # These are jq's variables.
overload_summary='def is_good: .completed > 0 and .failed + .unknown <= .offered / 1000 and (.latency_ms | (.warm_read.p99 // 0) <= 5
  and ([.commit, .cold_read, .contended_read] | all((.p99 // 0) <= 100))
  and (.large_read.p99 // 0) <= 300 and (.large_commit.p99 // 0) <= 300);
def get_mean(field): map(field) | add / length | round;
[.timeline | .[:6], .[6:12], .[12:19], .[19:26], .[26:33], .[33:]] as $phases | ($phases[1:5] | map(get_mean(.completed))) as $means
| ($phases | map("\(get_mean(.offered)):\(get_mean(.completed)):\(get_mean(.commits))") | join(" ")) + ", lowest \([range(1; 4) as $index | $means[$index] * 100 / ($means[:$index] | max)] | min | round)% of the peak before it"
+ ", SLO back after \(first(range(10) as $second | select($phases[5][$second:$second + 3] | all(is_good)) | $second) // "over 9") s"
+ ", met in \($phases[0] | map(select(is_good)) | length) of the first 6 s and \($phases[5][6:12] | map(select(is_good)) | length) of the last 6"
+ ", generator lag \(.generator_lag_ms.p99 | round) ms, errors \(.errors | map_values(.count))"'

# start_confined_cluster CPU_LIST MEMORY_LIMIT INTERFACE leaves the flags that bench needs in target_flags.
# The mounts and the S3 endpoints run on CPU_LIST too.
start_confined_cluster() {
	local cluster_flags=()
	target_flags=(--dir "$cluster_directory")
	[ "$3" != sdk ] || target_flags+=(--generator-processes 4)
	[ "$3" != mount ] || cluster_flags=(--mount)
	start_cluster "$1" --memory-limit "$2" "${cluster_flags[@]}"
	if [ "$3" = s3 ]; then
		# shellcheck disable=SC1091 # dev up writes the file.
		. "$cluster_directory/s3-0.env"
		target_flags=(--config "$cluster_directory/admin.yaml"
			--s3-endpoints "$(grep -oh 'http[^ ]*' "$cluster_directory"/s3-?.env | paste -sd,)")
	fi
	target_flags+=(--interface "$3")
	# The stream leaders move to their sites first.
	sleep 3
}

# measure_capacity CLUSTER_CPUS GENERATOR_CPUS START_RATE MEMORY_LIMIT WORKLOAD INTERFACE
# searches for the highest constant rate at which an overload workload meets the SLO.
measure_capacity() {
	local bench_prefix=(taskset -c "$2") workload_directory=$output_directory
	sed '/^phases:/,$d' "workloads/$5.yaml" >"$workload_directory/$5.yaml"
	start_confined_cluster "$1" "$4" "$6"
	run_bench capacity "$5" "${target_flags[@]}" --rate "$3" --search --warmup 2s --duration 5s
	stop_cluster
}

# measure_overload CLUSTER_CPUS GENERATOR_CPUS RATE MEMORY_LIMIT [WORKLOAD [INTERFACE [CAPACITY]]]
# offers up to 30 times RATE, and half of CAPACITY (default: RATE) before and after that.
measure_overload() {
	local bench_prefix=(taskset -c "$2") interface=${6:-sdk} workload=${5:-overload} startup_count
	local workload_directory=$output_directory
	# A blocked file call keeps its Go processor for a while, so with only a few the generator falls behind.
	[ "$interface" != mount ] || bench_prefix+=(env GOMAXPROCS=16)
	sed "s/multiplier: 0.5}/multiplier: $(jq -n "${7:-$3} / $3 / 2")}/" "workloads/$workload.yaml" \
		>"$workload_directory/$workload.yaml"
	start_confined_cluster "$1" "$4" "$interface"
	startup_count=$(count_disturbances)
	run_bench overload "$workload" "${target_flags[@]}" --rate "$3"
	jq -r "$overload_summary" "$report_path"
	echo "elections and revocations $(($(count_disturbances) - startup_count)), peak memory $(list_memory_mib VmHWM | sort -n | tail -n 1) MiB"
	[ "$interface" != mount ] || echo "peak memory of a mount $(list_memory_mib VmHWM list_mount_processes | sort -n | tail -n 1) MiB"
	stop_cluster
}

measure_contention() {
	run_bench contention one-key-update
	jq -r '"updates won by site \([.sites[].latency_ms.transaction.count]), longest read \(.latency_ms.all_reads.max | round) ms"' "$report_path"
}

# measure_fuse FUSEBENCH_FLAG... compares a mount with an in-memory FUSE file system.
measure_fuse() {
	start_cluster "$all_cpus" --mount
	go run ./tools/fusebench "$@" "$cluster_directory/mnt/0"
	stop_cluster
}

list_null_processes() { pgrep -f "fusebench -serve-null $cluster_directory/"; }

# measure_null RATE... offers gets to a FUSE server that does no work, which is the roofline of a mount.
measure_null() {
	local site rate mounts=()
	go build -o "$output_directory/fusebench" ./tools/fusebench
	start_cluster "$all_cpus"
	trap 'jobs -p | xargs -r kill; wait; stop_cluster' EXIT
	for rate in "$@"; do
		for site in 0 1 2; do
			mounts[site]=$cluster_directory/null-$site
			mkdir -p "${mounts[site]}"
			"$output_directory/fusebench" -serve-null "$cluster_directory/site-$site.yaml" "${mounts[site]}" >/dev/null &
		done
		sleep 1
		run_bench "null-$rate" null-gets --config "$cluster_directory/admin.yaml" --mounts "$(IFS=,; echo "${mounts[*]}")" --rate "$rate"
		echo "the servers used $(($(sum_cpu_nanoseconds list_null_processes) / 1000000)) ms of CPU time, the warmup included"
		list_null_processes | xargs kill
		wait
	done
	stop_cluster
}

measure_idle() {
	local seconds=10 before
	start_cluster "$all_cpus"
	sleep 5
	before=$(sum_cpu_nanoseconds)
	sleep $seconds
	echo "idle: $((($(sum_cpu_nanoseconds) - before) / seconds / 1000000)) millicores, $(list_memory_mib VmRSS | awk '{sum += $1} END {print sum}') MiB"
	stop_cluster
}

# measure_node_share RATE prints the CPU of a node without the metadata role and of its mount, which
# gets RATE operations/s of booking traffic. Each site has one such pair.
measure_node_share() {
	local seconds=20 preload_seconds=60 site mounts=() node_before mount_before
	start_cluster "$all_cpus" --nodes-per-site 4
	trap 'jobs -p | xargs -r kill; wait; stop_cluster' EXIT
	for site in 0 1 2; do
		mounts+=("$cluster_directory/share-$site")
		mkdir "${mounts[site]}"
		"$tierstore" mount --config "$cluster_directory/site-$site.yaml" --prefer-node "s${site}n3" \
			--supervise=false "${mounts[site]}" >/dev/null &
	done
	sleep 2
	local start_at=$(($(date +%s) + preload_seconds))
	run_bench share booking --config "$cluster_directory/admin.yaml" --mounts "$(IFS=,; echo "${mounts[*]}")" \
		--rate $((3 * $1)) --no-faults --duration ${seconds}s --start-at $start_at &
	sleep $((start_at - $(date +%s)))
	node_before=$(sum_cpu_nanoseconds list_ordinary_node_processes)
	mount_before=$(sum_cpu_nanoseconds list_mount_processes)
	sleep $((seconds - 2))
	local divisor=$(((seconds - 2) * 3 * 1000000))
	echo "at $1 operations/s: node $((($(sum_cpu_nanoseconds list_ordinary_node_processes) - node_before) / divisor))" \
		"millicores, mount $((($(sum_cpu_nanoseconds list_mount_processes) - mount_before) / divisor))"
	wait $!
	jq -es '.[0].failed == 0' "$(find "$output_directory" -name 'share-*.json' -newer "$cluster_directory/admin.yaml")" \
		>/dev/null || echo "these figures are invalid: the mounts did not carry $1 operations/s"
	jobs -p | xargs kill
	wait
	stop_cluster
}

# measure_operations OPERATIONBENCH_FLAG... times each operation through each interface.
measure_operations() {
	start_cluster "$all_cpus" --mount
	go run ./tools/operationbench "$@" "$cluster_directory"
	stop_cluster
}

# measure_loopback prints the bandwidth of one plain TCP connection.
measure_loopback() { go test ./internal/rpc/transport -run '^$' -bench Loopback | awk '/MB\/s/ {print $1, $5, $6}'; }

# measure_disk prints the bandwidth of synced direct writes.
measure_disk() {
	seq 4 | xargs -P 4 -I {} dd if=/dev/zero of="$output_directory/disk-{}" bs=4M count=256 oflag=direct conv=fsync 2>&1 |
		awk '/copied/ {bytes += $1; if ($(NF - 3) > seconds) seconds = $(NF - 3)} END {printf "disk: %.0f MB/s\n", bytes / seconds / 1e6}'
	rm "$output_directory"/disk-*
}

# measure_plots draws the newest booking run through the client, and every run of peer-mix.
measure_plots() {
	local reports
	mapfile -t reports < <(ls -t "$output_directory"/booking-*.json)
	jq -s 'first(.[] | select(.interface == "sdk"))' "${reports[@]}" >"$output_directory/timeline.json"
	"$tierstore" bench plot timeline "$output_directory/timeline.json" >"$output_directory/site-loss.svg"
	"$tierstore" bench plot load "$output_directory"/peer-mix-*.json >"$output_directory/latency-against-load.svg"
}

measurements=("$@")
[ $# -gt 0 ] || mapfile -t measurements <scripts/figures.txt
for measurement in "${measurements[@]}"; do
	read -ra words <<<"$measurement"
	"measure_${words[0]}" "${words[@]:1}"
done
