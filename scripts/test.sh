#!/usr/bin/env bash
# Runs every test of both modules, and those of the concurrent packages again with the race detector.
set -euo pipefail
cd "$(dirname "$0")/.."

# The fault tests divide the whole machine among their clusters. Other packages run
# side by side only if each gets CPUs of its own, as many as one of those clusters.
readonly cpus_per_package=10
slot_count=$(($(nproc) / cpus_per_package))
((slot_count > 0)) || slot_count=1
lock_directory=$(mktemp -d)
trap 'rm -rf "$lock_directory"' EXIT

run_pinned_tests() {
	go test -p "$slot_count" -timeout 30m -exec "'$PWD/scripts/pin-cpus.sh' '$lock_directory' $slot_count" "$@"
}

# The slowest packages start first. go list prints each package once.
mapfile -t packages < <(
	go list ./internal/frontend/mount ./internal/test/endtoend/storage ./internal/test/simulation ./internal/server/node ./... | grep -v /faulttest$
)
readonly concurrent_packages=(
	./internal/clientcore ./internal/storage/service ./internal/metadata/router ./internal/metadata/service ./internal/base/admission ./internal/storage/blockstore
	./internal/storage/cache ./internal/storage/maintenance ./internal/frontend/mount/filelock ./internal/server/objectserver ./internal/metadata/packing
	./internal/metadata/replica ./internal/rpc/transport ./internal/metadata/wal ./internal/metadata/watermark
	./internal/rpc/attempt ./internal/rpc/peerhealth ./internal/rpc/cachelease ./internal/frontend/sharedcache ./internal/frontend/s3
)
# By default the race detector remaps its shadow memory at each large allocation. The page faults
# that follow stall a test's whole cluster, which is one process, for longer than its leases last.
export GORACE="clear_shadow_mmap_threshold=$((1 << 30)) ${GORACE:-}"
status=0
go test -timeout 30m ./internal/test/faulttest || status=1
run_pinned_tests "${packages[@]}" || status=1
run_pinned_tests -race "${concurrent_packages[@]}" || status=1
go -C tools/etcdbench test -p 1 -timeout 30m ./... || status=1
exit "$status"
