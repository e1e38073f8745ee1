// Command blockfiles fills a block directory with empty blocks, which cost a node as much index and
// as many directory entries as full ones. Equal flags give equal names. See journal/many-blocks.md.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"

	"tierstore.example/tierstore/internal/base/workerpool"
)

const (
	subdirectoryCount = 256
	// firstDeadline is never reached, so no collection deletes the blocks.
	firstDeadline = 1 << 62
)

func main() {
	directory := flag.String("directory", "", "the node's `blocks` directory")
	count := flag.Int("count", 15_000_000, "number of blocks")
	isFlat := flag.Bool("flat", false, "use the layout of cluster version 4")
	flag.Parse()
	if *directory == "" {
		log.Fatal("-directory is required")
	}
	err := workerpool.ForEach(context.Background(), subdirectoryCount, 2, func(_ context.Context, index int) error {
		parent := *directory
		if !*isFlat {
			parent = filepath.Join(parent, fmt.Sprintf("%02x", index))
		}
		return createFiles(parent, index, *count/subdirectoryCount)
	})
	if err != nil {
		log.Fatal(err)
	}
}

func createFiles(parent string, subdirectory, count int) error {
	if err := os.MkdirAll(parent, 0o700); err != nil {
		return err
	}
	random := rand.New(rand.NewPCG(1, uint64(subdirectory)))
	for range count {
		name := fmt.Sprintf("%016x%014x%02x-0.v1", firstDeadline+random.Uint64()>>24, random.Uint64()>>8, subdirectory)
		if err := os.WriteFile(filepath.Join(parent, name), nil, 0o600); err != nil {
			return err
		}
	}
	return nil
}
