#!/bin/sh
# Builds the release archives of HEAD: the source, and a static Linux binary built
# from that source archive, outside the checkout.
# Usage: scripts/release.sh [OUTPUT_DIRECTORY]    (GOARCH selects the architecture)
set -eu
mkdir -p "${1:-bin/release}"
output_directory=$(cd "${1:-bin/release}" && pwd)
cd "$(dirname "$0")/.."
version=$(git describe --tags --always)
source_name=tierstore-$version
binary_name=$source_name-linux-$(go env GOARCH)
git archive --prefix="$source_name/" --output="$output_directory/$source_name.tar.gz" HEAD

build_directory=$(mktemp -d)
trap 'rm -rf "$build_directory"' EXIT
cd "$build_directory"
tar -xzf "$output_directory/$source_name.tar.gz"
mkdir "$binary_name"
cd "$source_name"
CGO_ENABLED=0 GOOS=linux go build -trimpath -ldflags "-X main.version=$version" -o "../$binary_name/tierstore" ./cmd/tierstore
find . -maxdepth 1 \( -name '*.md' -o -name 'LICENSE*' -o -name docs -o -name deploy -o -name libraries -o -name workloads \) \
	-exec cp -R {} "../$binary_name/" \;
cd ..
tar --owner=0 --group=0 -czf "$output_directory/$binary_name.tar.gz" "$binary_name"
cd "$output_directory"
sha256sum "$source_name.tar.gz" "$binary_name.tar.gz" | tee SHA256SUMS
