package mount

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"
	"testing"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/clientcore"
)

func TestBlockedWritersStayUnderMemoryLimit(t *testing.T) {
	for _, shape := range []struct {
		name                          string
		flags, writeSize, writerCount int
	}{
		{"whole requests", unix.O_TRUNC, 1 << 20, 600},
		{"split appends", unix.O_APPEND, 12 << 20, 60},
	} {
		t.Run(shape.name, func(t *testing.T) {
			m, setServing := startMountWithOutages(t, "-memory-limit", fmt.Sprint(MinMemoryLimit))
			descriptors := make([]*os.File, shape.writerCount)
			for index := range descriptors {
				descriptors[index] = m.open(fmt.Sprint(index), unix.O_WRONLY|unix.O_CREAT|shape.flags)
			}
			setServing(false)
			data := make([]byte, shape.writeSize)
			var writers sync.WaitGroup
			for index, opened := range descriptors {
				writers.Go(func() {
					_, err := opened.Write(data)
					err = errors.Join(err, opened.Close())
					if err == nil {
						t.Errorf("writer %d succeeded during the outage", index)
					}
				})
			}
			writers.Wait()
			setServing(true)
			waitUntil(t, "a write succeeds", func() bool { return os.WriteFile(m.directory+"/f", data, 0o644) == nil })
			waitUntil(t, "the memory is released", func() bool { return m.getStatistics().DirtyBytes == 0 })
			peak := must(must(procfs.NewProc(m.process.Pid)).NewStatus()).VmHWM
			t.Logf("peak memory is %d MiB", peak>>20)
			if peak > MinMemoryLimit {
				t.Errorf("peak memory is %d bytes, expected at most %d", peak, MinMemoryLimit)
			}
		})
	}
}

func TestTooSmallMemoryLimitIsRejected(t *testing.T) {
	err := Run(t.Context(), Config{MemoryLimit: 100 << 20}, t.TempDir(), nil, nil)
	if !errors.Is(err, clientcore.ErrInvalid) || !strings.Contains(err.Error(), "100MiB") {
		t.Errorf("Run with a memory limit of 100MiB returned %v, expected ErrInvalid with that value", err)
	}
}
