//go:build !linux

package clientcore

import "os"

func createSpoolFile() (_ *os.File, sizeLimit int64) { return nil, 0 }
