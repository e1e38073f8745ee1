package main

import "runtime/debug"

// version is set by scripts/release.sh.
var version string

func getVersion() string {
	info, ok := debug.ReadBuildInfo()
	if ok && version == "" {
		return info.Main.Version
	}
	return version
}
