#!/usr/bin/env bash
# Times common tools on a new local cluster with 20-40 ms between its sites, and on the local disk.
# Each time on the mount includes a final fsync, and a mount in another site must then have the same files.
#
# Usage: scripts/everyday-tools.sh TIERSTORE [MOUNT_FLAG...]
# CASES selects the cases, and TIMEOUT_SECONDS (default 120) limits each.
# shellcheck disable=SC2317,SC2329 # The functions run_CASE are called by name.
set -euo pipefail

tierstore=$(realpath "$1")
shift
work=$(mktemp -d)
export fixtures=$work/fixtures
mount_pids=()

clean_up() {
	cd /
	[ ${#mount_pids[@]} = 0 ] || kill "${mount_pids[@]}" || true
	wait
	"$tierstore" dev down --dir "$work/cluster" >/dev/null
	rm -rf --one-file-system "$work"
}

# Writes 100 directories of 20 files, with 100 to 4,000 bytes each, and their archives.
create_fixtures() {
	local directory file
	RANDOM=1
	for directory in $(seq 100); do
		mkdir -p "tree/group$((directory % 10))/$directory"
		for file in $(seq 20); do
			head -c $((75 + RANDOM % 2900)) /dev/urandom | base64 >"tree/group$((directory % 10))/$directory/$file.txt"
		done
	done
	tar -cf tree.tar tree
	cp -r tree repository
	git -C repository init -q
	git -C repository add .
	git -C repository -c user.name=test -c user.email=test@example.invalid -c gc.auto=0 commit -qm initial
	git -C repository gc -q
	cp -r tree package
	echo '{"name": "fixture", "version": "1.0.0"}' >package/package.json
	tar -czf package.tgz package
}

run_untar() { tar -xf "$fixtures/tree.tar"; }
run_copy() { cp -r "$fixtures/tree" .; }
run_remove() { rm -r tree; }
run_rsync() { rsync -a "$fixtures/tree" .; }
run_git_clone() { git clone -q --no-hardlinks "$fixtures/repository" .; }
run_venv() { python3 -m venv .; }
run_npm_install() {
	echo '{}' >package.json
	npm install --offline --no-audit --no-fund --no-update-notifier --cache "$(mktemp -d -p "$fixtures")" "$fixtures/package.tgz"
}
export -f run_untar run_copy run_remove run_rsync run_git_clone run_venv run_npm_install

# Prints the seconds that case $1 takes in the new directory $2. $3 is the final command.
measure_case() {
	mkdir "$2"
	cd "$2"
	[ "$1" != remove ] || run_untar
	$3
	local start=$EPOCHREALTIME
	timeout "${TIMEOUT_SECONDS:-120}" bash -ec "run_$1; $3" >/dev/null || return
	awk -v start="$start" -v end="$EPOCHREALTIME" 'BEGIN {printf "%.2f", end - start}'
}

hash_sources() { (cd "$1" && find . \( -name '*.txt' -o -name '*.py' \) -type f -print0 | sort -z | xargs -0r sha256sum | sha256sum); }

trap clean_up EXIT
mkdir "$fixtures" "$work/local" "$work/writer" "$work/reader"
(cd "$fixtures" && create_fixtures)
"$tierstore" dev up --dir "$work/cluster" --detach >/dev/null
"$tierstore" mount --config "$work/cluster/client-0.yaml" "$@" "$work/writer" >/dev/null &
mount_pids+=($!)
"$tierstore" mount --config "$work/cluster/client-1.yaml" "$work/reader" >/dev/null &
mount_pids+=($!)
timeout 30 bash -c "until mountpoint -q '$work/writer' && mountpoint -q '$work/reader'; do sleep 0.1; done"
for name in ${CASES:-untar copy remove rsync git_clone venv npm_install}; do
	local_seconds=$(measure_case "$name" "$work/local/$name" true)
	mount_seconds=$(measure_case "$name" "$work/writer/$name" "sync .")
	if [ "$(hash_sources "$work/reader/$name")" != "$(hash_sources "$work/local/$name")" ]; then
		echo "$name: the other site has other files than the local disk" >&2
		exit 1
	fi
	printf '%-12s mount %6s s, local disk %6s s\n' "$name" "$mount_seconds" "$local_seconds"
done
