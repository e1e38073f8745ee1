#!/usr/bin/env bash
# Installs HEAD outside the checkout in each documented way, and uses each result:
# the binary archive, the source archive, a git URL, and a module that imports the client.
set -euo pipefail
repository=$(cd "$(dirname "$0")/.." && pwd)
# Release archives are made from a commit, which a source archive does not have.
git -C "$repository" rev-parse --quiet --verify HEAD >/dev/null 2>&1 || exit 0
directory=$(mktemp -d)
trap '[[ ! -d $directory/cluster ]] || tierstore dev down --dir "$directory/cluster"; rm -rf "$directory"' EXIT
cd "$directory"
set -x

"$repository/scripts/release.sh" release
(cd release && sha256sum --check SHA256SUMS)
mkdir binary source application
tar -xzf release/tierstore-*-linux-*.tar.gz -C binary --strip-components=1
rm release/tierstore-*-linux-*.tar.gz
tar -xzf release/tierstore-*.tar.gz -C source --strip-components=1
git clone --quiet "file://$repository" clone

for tree in source clone; do
	(cd "$tree" && go run ./examples/booking/demo)
done

export PATH="$directory/binary:$PATH"
[[ $(tierstore --version) == *"$(git -C "$repository" describe --tags --always)"* ]]
tierstore init binary/deploy/topology.yaml --dir deployment
tierstore dev up --dir cluster --detach
tierstore bench binary/workloads/all-operations.yaml --dir cluster --interface sdk --no-faults --rate 200 --warmup 1s --duration 3s

cd application
cat >main.go <<'END'
package main

import (
	"context"
	"log"

	"tierstore.example/tierstore/client"
)

func main() {
	store, err := client.Open("")
	if err != nil {
		log.Fatal(err)
	}
	defer store.Close()
	if _, err := store.PutBytes(context.Background(), "greeting", []byte("hello")); err != nil {
		log.Fatal(err)
	}
}
END
go mod init application
go mod edit -replace tierstore.example/tierstore=../source
go mod tidy
TIERSTORE_CONFIG=../cluster/client-0.yaml go run .
[[ $(tierstore get --config ../cluster/client-2.yaml greeting) == hello ]]
