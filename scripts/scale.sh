#!/bin/bash
# Runs a benchmark cluster with several nodes on each of many hosts. docs/scaling.md has an example.
#
#   scripts/scale.sh DIRECTORY plan SETTINGS     once; then copy DIRECTORY to the same path on each host
#   scripts/scale.sh DIRECTORY start HOST        on each host: starts its nodes
#   scripts/scale.sh DIRECTORY bootstrap         once: creates the cluster, and waits until it serves
#   scripts/scale.sh DIRECTORY generate HOST     on each host, once the cluster serves: its mount and generators
#   scripts/scale.sh DIRECTORY bench WORKLOAD [FLAG...]
#   scripts/scale.sh DIRECTORY kill [NAME]       kills this host's processes whose names start with NAME
#   scripts/scale.sh DIRECTORY kill-at SECONDS   before bench, on each host of the site that the workload kills:
#                                                kills its nodes SECONDS after its generator's next warmup ends
#
# DIRECTORY holds the program, as tierstore, and the file layout, with this line for each host:
#
#   HOST SITE METADATA_NODES OTHER_NODES CLIENT_WEIGHT MOUNT_WEIGHT
#
# A site's first three metadata nodes vote. The weights are those of the host's generators on the
# Go client and on a mount; 0 starts none. SETTINGS is the nodes' settings, as a YAML flow mapping.
set -euo pipefail
directory=$(realpath "${1:?expected a directory}")
tierstore=$directory/tierstore
deployment=$directory/deployment
metadata_port=7000
other_port=8000
client_generator_port=6700
mount_generator_port=6701

# print_entry HOST PORT PROCESSES IS_METADATA
print_entry() {
	(($3 == 0)) || echo "      - {host: $1, port: $2, processes: $3, metadata: $4}"
}

run_plan() {
	{
		printf '%s\n' "name: scale" "allow_shared_hosts: true" "data_directory: $directory/data" \
			"listen_host: 0.0.0.0" "settings: ${1:?expected settings}" "sites:"
		for expected_site in 0 1 2; do
			echo "  - nodes:"
			while read -r host site metadata_count other_count _; do
				((site == expected_site)) || continue
				print_entry "$host" $((metadata_port + 100 * site)) "$metadata_count" true
				print_entry "$host" $((other_port + 1000 * site)) "$other_count" false
			done <"$directory/layout"
		done
	} >"$directory/topology.yaml"
	"$tierstore" init "$directory/topology.yaml" --dir "$deployment"
}

# start_process NAME ARGUMENT...
start_process() {
	mkdir -p "$directory/processes"
	"$tierstore" "${@:2}" >"$directory/processes/$1.log" 2>&1 </dev/null &
	echo $! >"$directory/processes/$1.pid"
}

run_start() {
	shopt -s nullglob
	for node_directory in "$deployment/nodes/${1:?expected a host}"-*; do
		start_process "node-${node_directory##*-}" node --config "$node_directory/node.yaml"
	done
}

run_bootstrap() {
	"$tierstore" cluster bootstrap --dir "$deployment"
}

run_generate() {
	while read -r host site _ _ client_weight mount_weight; do
		[ "$host" = "${1:?expected a host}" ] || continue
		local generator=(bench generator --config "$deployment/admin.yaml" --site "$site")
		if ((client_weight > 0)); then
			start_process generator-client "${generator[@]}" --listen ":$client_generator_port" --weight "$client_weight"
		fi
		if ((mount_weight > 0)); then
			mkdir -p "$directory/mount"
			start_process mount mount "$directory/mount" --config "$deployment/client-$site.yaml" --supervise=false
			# A blocked file call keeps its Go processor for a while, which would delay the next operations.
			GOMAXPROCS=32 start_process generator-mount "${generator[@]}" --listen ":$mount_generator_port" --weight "$mount_weight" \
				--interface mount --mounts "$directory/mount"
		fi
	done <"$directory/layout"
}

run_bench() {
	local addresses=
	while read -r host _ _ _ client_weight mount_weight; do
		((client_weight == 0)) || addresses+=,$host:$client_generator_port
		((mount_weight == 0)) || addresses+=,$host:$mount_generator_port
	done <"$directory/layout"
	exec "$tierstore" bench --config "$deployment/admin.yaml" --generators "${addresses#,}" --interface sdk \
		--progress "$@"
}

run_kill() {
	shopt -s nullglob
	for pid_path in "$directory/processes/${1:-}"*.pid; do
		read -r pid <"$pid_path"
		if [ "/proc/$pid/exe" -ef "$tierstore" ]; then
			kill -KILL "$pid"
		fi
		if [ "${pid_path##*/}" = mount.pid ]; then
			umount --lazy --quiet "$directory/mount" || true
		fi
	done
}

run_kill_at() {
	local offset=${1:?expected seconds} logs=("$directory"/processes/generator-*.log) line_count line pids
	line_count=$(wc --lines <"${logs[0]}")
	until line=$(awk -v first="$line_count" 'NR > first && /^the warmup ends at/ { print; is_found = 1; exit } END { exit !is_found }' "${logs[0]}"); do
		sleep 0.5
	done
	mapfile -t pids < <(cat "$directory"/processes/node-*.pid)
	sleep "$(awk "BEGIN { printf \"%.3f\", ${line##* } + $offset - $EPOCHREALTIME }")"
	kill -KILL "${pids[@]}"
	echo "killed ${#pids[@]} nodes at Unix time $EPOCHREALTIME; $line"
}

case ${2:-} in
plan | start | bootstrap | generate | bench | kill | kill-at) "run_${2/-/_}" "${@:3}" ;;
*)
	echo "the command is '${2:-}', expected plan, start, bootstrap, generate, bench, kill or kill-at" >&2
	exit 2
	;;
esac
