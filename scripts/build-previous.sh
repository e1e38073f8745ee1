#!/usr/bin/env bash
# Builds the previous release from the repository's history, once, and prints the path of its binary.
# The upgrade tests start from it.
set -euo pipefail
cd "$(dirname "$0")/.."
readonly previous_release=df01aae
readonly binary=$PWD/bin/test/tierstore-$previous_release

mkdir -p bin/test
exec 9>"$binary.lock"
flock 9
if [[ ! -x $binary ]]; then
	source_directory=$(mktemp -d)
	trap 'rm -rf "$source_directory"' EXIT
	git archive "$previous_release" | tar -x -C "$source_directory"
	go -C "$source_directory" build -buildvcs=false -o "$binary.partial" ./cmd/tierstore
	mv "$binary.partial" "$binary"
fi
echo "$binary"
