#!/usr/bin/env bash
# Runs every test of both modules, and those of the concurrent packages again with the race detector.
# Usage: test.sh [-quick] [-checks] [-max-cpus N] [PACKAGE...]
set -euo pipefail
cd "$(dirname "$0")/.."
exec go run ./tools/testrunner "$@"
