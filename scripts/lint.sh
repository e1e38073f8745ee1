#!/usr/bin/env bash
# Vets and lints all code. .ci/run installs the linters.
set -euo pipefail
cd "$(dirname "$0")/.."
export PATH="$PWD/bin/tools:$PATH"

shellcheck .ci/run scripts/*.sh internal/frontend/s3/testdata/*.sh
pyflakes3 internal/frontend/s3/testdata/*.py
cppcheck --quiet --error-exitcode=1 --enable=warning,style,portability internal/test/differential/testdata
pyflakes3 examples/direct/*.py
mypy --strict --cache-dir bin/mypy examples/direct/*.py
bin/javascript/node_modules/.bin/oxlint --deny-warnings examples/direct/*.mjs
bin/javascript/node_modules/.bin/tsc --noEmit --allowJs --checkJs --strict --module nodenext --target es2022 \
	--typeRoots bin/javascript/node_modules/@types examples/direct/*.mjs

for module in . tools/etcdbench; do
	(
		set -x
		cd "$module"
		go vet ./...
		golangci-lint run --allow-parallel-runners ./...
	)
done
