package main

import (
	"os"

	"tierstore.example/tierstore/internal/base/runtimeconfig"
)

func init() {
	if len(os.Args) > 1 && os.Args[1] == "node" || len(os.Args) > 2 && os.Args[1] == "dev" && os.Args[2] == "node" {
		runtimeconfig.RaiseTimerSlack(runtimeconfig.NodeTimerSlack)
	}
}
