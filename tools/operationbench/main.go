// Command operationbench times each operation through the client, the mount and S3,
// one call at a time, checks the results, and prints the medians in milliseconds.
//
//	tierstore dev up --dir cluster --mount --detach
//	go run ./tools/operationbench cluster
package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"flag"
	"fmt"
	"log"
	"slices"
	"strconv"
	"strings"
	"time"

	"tierstore.example/tierstore/client"
)

const (
	// bucket starts every key.
	bucket = "operationbench"
	// partSize is the length of a range read and of an append.
	partSize = 100
	// An object above largeSize is measured once.
	largeSize = 256 << 20
	// pageLength is the number of keys in a transaction and in a first page.
	pageLength = 100
)

var (
	sizes          = flag.String("sizes", "100,65536,1048576,67108864,1073741824", "object sizes in bytes, each at least 100")
	keyCounts      = flag.String("keys", "10000,100000", "numbers of keys in a directory, each at least 100")
	interfaceNames = flag.String("interfaces", "client,mount,s3", "interfaces to measure")
	repeatCount    = flag.Int("repeats", 3, "calls of each operation")
)

// store is one interface in one site. An operation that it lacks returns errors.ErrUnsupported.
type store interface {
	putObject(ctx context.Context, key string, data []byte) error
	// readObject fills buffer from offset.
	readObject(ctx context.Context, key string, offset int64, buffer []byte) error
	appendObject(ctx context.Context, key string, data []byte) error
	renameObject(ctx context.Context, key, newKey string) error
	deleteObject(ctx context.Context, key string) error
	// countKeys lists up to limit keys of directory.
	countKeys(ctx context.Context, directory string, limit int) (int, error)
	// updateObjects reads keys and replaces them with data, atomically.
	updateObjects(ctx context.Context, keys []string, data []byte) error
}

// operation is one column. check, which may be nil, is not timed.
type operation struct {
	name       string
	run, check func() error
}

func main() {
	flag.Parse()
	if flag.NArg() != 1 || *repeatCount < 1 {
		log.Fatal("usage: operationbench [flags] CLUSTER_DIRECTORY")
	}
	if err := measureAll(context.Background(), flag.Arg(0)); err != nil {
		log.Fatal(err)
	}
}

func parseNumbers(list string) (numbers []int) {
	for field := range strings.FieldsFuncSeq(list, func(r rune) bool { return r == ',' }) {
		number, err := strconv.Atoi(field)
		if err != nil || number < max(partSize, pageLength) {
			log.Fatalf("%q is not a number of at least %d", field, max(partSize, pageLength))
		}
		numbers = append(numbers, number)
	}
	return numbers
}

func measureAll(ctx context.Context, directory string) error {
	loader, err := openClient(directory, 0)
	if err != nil {
		return err
	}
	if _, err := loader.PutBytes(ctx, bucket+"/", nil); err != nil {
		return err
	}
	names := strings.Split(*interfaceNames, ",")
	stores := make([][2]store, len(names))
	for index, name := range names {
		for site := range stores[index] {
			stores[index][site], err = openStore(name, directory, site)
			if err != nil {
				return err
			}
		}
	}
	for _, size := range parseNumbers(*sizes) {
		data, buffer, count := make([]byte, size+partSize), make([]byte, size), *repeatCount
		rand.Read(data)
		// The first write to a page is not part of any operation.
		copy(buffer, data)
		if size > largeSize {
			count = 1
		}
		for index, name := range names {
			operations := getObjectOperations(ctx, stores[index][0], stores[index][1], data, buffer)
			err = errors.Join(err, printMedians(fmt.Sprint(size, " B ", name), count, operations))
		}
	}
	for _, keyCount := range parseNumbers(*keyCounts) {
		prefix := fmt.Sprintf("%s/%d-keys/", bucket, keyCount)
		keys, loadErr := loadKeys(ctx, loader.Client, prefix, keyCount)
		if loadErr != nil {
			return loadErr
		}
		for index, name := range names {
			err = errors.Join(err, printMedians(fmt.Sprint(keyCount, " keys ", name), *repeatCount, getDirectoryOperations(ctx, stores[index][0], prefix, keys)))
		}
	}
	return err
}

// getObjectOperations follows one object of len(buffer) bytes from its creation to its
// deletion. data also has the bytes to append. A cold read is the first one in remote's site.
func getObjectOperations(ctx context.Context, local, remote store, data, buffer []byte) []operation {
	key, newKey, size := bucket+"/object", bucket+"/renamed", len(buffer)
	newRead := func(name string, s store, offset, length int) operation {
		return operation{name, func() error { return s.readObject(ctx, key, int64(offset), buffer[:length]) }, func() error {
			defer clear(buffer[:length])
			return checkEqual("content matches", bytes.Equal(buffer[:length], data[offset:][:length]), true)
		}}
	}
	return []operation{
		{name: "put", run: func() error { return local.putObject(ctx, key, data[:size]) }},
		newRead("cold", remote, 0, size),
		newRead("warm", remote, 0, size),
		newRead("range", remote, (size-partSize)/2, partSize),
		{"append", func() error { return local.appendObject(ctx, key, data[size:]) }, func() error {
			read := newRead("", remote, size, partSize)
			return errors.Join(read.run(), read.check())
		}},
		{name: "rename", run: func() error { return local.renameObject(ctx, key, newKey) }},
		{name: "delete", run: func() error { return local.deleteObject(ctx, newKey) }},
	}
}

func getDirectoryOperations(ctx context.Context, s store, prefix string, keys []string) []operation {
	newListing := func(name string, limit int) operation {
		return operation{name: name, run: func() error {
			count, err := s.countKeys(ctx, prefix, limit)
			return errors.Join(err, checkEqual("number of keys", count, limit))
		}}
	}
	var spread []string
	for index := range pageLength {
		spread = append(spread, keys[index*len(keys)/pageLength])
	}
	key, data := prefix+"new", make([]byte, partSize)
	return []operation{
		newListing("page", pageLength),
		newListing("list", len(keys)),
		{name: "transaction", run: func() error { return s.updateObjects(ctx, spread, data) }},
		{name: "put", run: func() error { return s.putObject(ctx, key, data) }},
		{name: "rename", run: func() error { return s.renameObject(ctx, key, key+"2") }},
		{name: "delete", run: func() error { return s.deleteObject(ctx, key+"2") }},
	}
}

func checkEqual[T comparable](name string, actual, expected T) error {
	if actual != expected {
		return fmt.Errorf("%s: %v, expected %v", name, actual, expected)
	}
	return nil
}

func loadKeys(ctx context.Context, loader *client.Client, prefix string, count int) (keys []string, _ error) {
	const batchLength = 5000
	var puts []client.Mutation
	for index := range count {
		keys = append(keys, fmt.Sprintf("%s%08d", prefix, index))
		puts = append(puts, client.Put(keys[index], client.Bytes(make([]byte, partSize))))
	}
	for batch := range slices.Chunk(puts, batchLength) {
		if _, err := loader.Apply(ctx, batch...); err != nil {
			return nil, err
		}
	}
	return keys, nil
}

// printMedians runs all operations in order, count times.
func printMedians(row string, count int, operations []operation) error {
	durations := make([][]time.Duration, len(operations))
	for range count {
		for index, o := range operations {
			start := time.Now()
			err := o.run()
			if errors.Is(err, errors.ErrUnsupported) {
				continue
			}
			durations[index] = append(durations[index], time.Since(start))
			if err == nil && o.check != nil {
				err = o.check()
			}
			if err != nil {
				return fmt.Errorf("%s, %s: %w", row, o.name, err)
			}
		}
	}
	fmt.Print(row, ":")
	for index, o := range operations {
		slices.Sort(durations[index])
		if len(durations[index]) > 0 {
			fmt.Printf(" %s %.1f", o.name, durations[index][count/2].Seconds()*1000)
		}
	}
	fmt.Println()
	return nil
}
