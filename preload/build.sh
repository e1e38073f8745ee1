#!/bin/sh
# Builds the preload library for glibc on x86-64 or arm64.
# Usage: preload/build.sh [OUTPUT_FILE]    (CC selects the compiler, and CFLAGS adds flags)
set -eu
# shellcheck disable=SC2086 # CFLAGS is a list of words.
exec "${CC:-cc}" -std=gnu11 -O2 -Wall -Wextra -D_GNU_SOURCE -U_FORTIFY_SOURCE -fPIC -fvisibility=hidden ${CFLAGS:-} \
	-shared -pthread -o "${1:-libtierstore-preload.so}" "$(dirname "$0")"/*.c -ldl
