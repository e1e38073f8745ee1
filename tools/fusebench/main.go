// Command fusebench compares a mounted volume with an in-memory FUSE file system,
// alternately and with the same system calls.
//
//	go run ./tools/fusebench cluster/mnt/0
package main

import (
	"bufio"
	"bytes"
	"crypto/rand"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/frontend/mount/fusedevice"
)

const (
	smallFileSize = 4 << 10
	transferSize  = 1 << 20
)

var (
	fileCount      = flag.Int("files", 1, "number of hot files")
	depth          = flag.Int("depth", 1, "number of components in the path of a file below DIR")
	duration       = flag.Duration("duration", time.Second, "length of one run of small reads")
	repeatCount    = flag.Int("repeats", 3, "runs of each measurement")
	isLarge        = flag.Bool("large", true, "also measure a large file")
	largeMiB       = flag.Uint64("large-mib", 256, "size of the large file in MiB")
	isReference    = flag.Bool("serve-reference", false, "serve the in-memory file system on the directory")
	nullConfigPath = flag.String("serve-null", "", "serve the null server on the directory, with this client configuration")
)

func getLargeFileSize() uint64 { return *largeMiB << 20 }

func main() {
	flag.Parse()
	if flag.NArg() != 1 || *fileCount < 1 || *depth < 1 || *largeMiB < 1 {
		log.Fatal("usage: fusebench [flags] DIR")
	}
	run := compare
	if *isReference {
		run = serveReference
	} else if *nullConfigPath != "" {
		run = serveNull
	}
	if err := run(flag.Arg(0)); err != nil {
		log.Fatal(err)
	}
}

func compare(volume string) error {
	reference, err := os.MkdirTemp("", "fusebench-")
	if err != nil {
		return err
	}
	defer os.Remove(reference)
	server := exec.Command("/proc/self/exe", "-serve-reference", "-large-mib", strconv.FormatUint(*largeMiB, 10), reference)
	server.Stderr = os.Stderr
	output, err := server.StdoutPipe()
	err = errors.Join(err, server.Start())
	if err != nil {
		return err
	}
	if _, err := bufio.NewReader(output).ReadString('\n'); err != nil {
		return fmt.Errorf("start the reference: %w", err)
	}
	defer func() { _ = errors.Join(fusedevice.Unmount(reference), server.Wait()) }()
	prefix := fmt.Sprintf("fusebench-%d-", os.Getpid())
	defer func() {
		paths, _ := filepath.Glob(filepath.Join(volume, prefix+"*"))
		for _, path := range paths {
			_ = os.RemoveAll(path)
		}
	}()
	// Every path is a prefix, to which a file's index or name is appended.
	relative := strings.Repeat(prefix+directorySuffix+"/", *depth-1) + prefix
	volumePrefix := filepath.Join(volume, relative)
	if err := os.MkdirAll(filepath.Dir(volumePrefix), 0o755); err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(64)
	for index := range *fileCount {
		group.Go(func() error {
			return writeFile(volumePrefix+strconv.Itoa(index), make([]byte, smallFileSize))
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return runMeasurements(volumePrefix, filepath.Join(reference, relative))
}

func runMeasurements(volumePrefix, referencePrefix string) error {
	type measurement struct {
		name string
		run  func(prefix string) (float64, error)
	}
	measurements := []measurement{
		{"open+read+close/s, 1 thread", func(prefix string) (float64, error) { return measureSmallReads(prefix, 1) }},
		{"open+read+close/s, 16 threads", func(prefix string) (float64, error) { return measureSmallReads(prefix, 16) }},
	}
	if *isLarge {
		content, buffer := make([]byte, getLargeFileSize()), make([]byte, getLargeFileSize())
		_, _ = rand.Read(content)
		measurements = append(measurements, measurement{"write+close MB/s", func(prefix string) (float64, error) {
			return measureBandwidth(func() error { return writeFile(prefix+"large", content) })
		}}, measurement{"read MB/s", func(prefix string) (float64, error) {
			rate, err := measureBandwidth(func() error { return readFile(prefix+"large", buffer) })
			if err == nil && !bytes.Equal(buffer, content) {
				err = fmt.Errorf("%slarge differs from what was written", prefix)
			}
			return rate, err
		}})
	}
	for _, current := range measurements {
		// The first run fills the caches, and has the kernel allocate the buffers' pages.
		for _, prefix := range []string{referencePrefix, volumePrefix} {
			if _, err := current.run(prefix); err != nil {
				return err
			}
		}
		fmt.Printf("%-30s", current.name)
		for range *repeatCount {
			limit, referenceErr := current.run(referencePrefix)
			rate, err := current.run(volumePrefix)
			err = errors.Join(referenceErr, err)
			if err != nil {
				return err
			}
			fmt.Printf("  %6.0f of %6.0f (%3.0f%%)", rate, limit, 100*rate/limit)
		}
		fmt.Println()
	}
	return nil
}

// transferFile opens path and moves all of data in calls of at most transferSize.
func transferFile(path string, flags int, data []byte, transfer func(int, []byte) (int, error)) error {
	descriptor, err := unix.Open(path, flags|unix.O_CLOEXEC, 0o644)
	if err != nil {
		return fmt.Errorf("open %s: %w", path, err)
	}
	for len(data) > 0 && err == nil {
		var length int
		length, err = transfer(descriptor, data[:min(len(data), transferSize)])
		if err == nil && length == 0 {
			err = fmt.Errorf("%s ended %d bytes early", path, len(data))
		}
		data = data[max(length, 0):]
	}
	return errors.Join(err, unix.Close(descriptor))
}

func writeFile(path string, content []byte) error {
	return transferFile(path, unix.O_WRONLY|unix.O_CREAT|unix.O_TRUNC, content, unix.Write)
}

func readFile(path string, buffer []byte) error {
	return transferFile(path, unix.O_RDONLY, buffer, unix.Read)
}

func measureBandwidth(transfer func() error) (float64, error) {
	start := time.Now()
	err := transfer()
	return float64(getLargeFileSize()) / 1e6 / time.Since(start).Seconds(), err
}

func measureSmallReads(prefix string, threadCount int) (float64, error) {
	var group errgroup.Group
	var count atomic.Int64
	start := time.Now()
	for range threadCount {
		group.Go(func() (err error) {
			buffer := make([]byte, smallFileSize)
			for err == nil && time.Since(start) < *duration {
				err = readFile(prefix+strconv.FormatInt(count.Add(1)%int64(*fileCount), 10), buffer)
			}
			return err
		})
	}
	err := group.Wait()
	return float64(count.Load()) / time.Since(start).Seconds(), err
}
