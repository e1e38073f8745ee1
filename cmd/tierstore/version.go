package main

import "runtime/debug"

// version is set by scripts/release.sh.
var version string

func getVersion() string {
	if info, ok := debug.ReadBuildInfo(); ok && version == "" {
		return info.Main.Version
	}
	return version
}
