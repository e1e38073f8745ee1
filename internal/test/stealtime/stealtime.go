// Package stealtime measures the CPU time that the host of a virtual machine withholds. Tests of
// clusters miss their timeouts when that is high, so fewer of them start. See journal/test-runner.md.
package stealtime

import (
	"sync"
	"time"

	"github.com/prometheus/procfs"
)

const (
	// SampleInterval is the least time between two changes of IsHigh.
	SampleInterval = time.Second
	// decay is the weight that the earlier samples keep at each new one.
	decay = 0.9
	// maxShare is well above the 6% that the fault tests cause on a quiet host.
	maxShare = 0.15
)

// average is the exponentially weighted CPU time, in seconds.
type average struct {
	previous       procfs.CPUStat
	stolen, served float64
}

func sumServedTime(c *procfs.CPUStat) float64 { return c.User + c.Nice + c.System + c.IRQ + c.SoftIRQ }

// addSample takes the machine's totals since its start.
func (a *average) addSample(total procfs.CPUStat) {
	if a.previous != (procfs.CPUStat{}) {
		a.stolen = decay*a.stolen + total.Steal - a.previous.Steal
		a.served = decay*a.served + sumServedTime(&total) - sumServedTime(&a.previous)
	}
	a.previous = total
}

func (a *average) isHigh() bool { return a.stolen > maxShare*(a.stolen+a.served) }

var (
	mutex  sync.Mutex
	recent average
)

var startSampling = sync.OnceFunc(func() {
	go func() {
		for ; ; time.Sleep(SampleInterval) {
			files, err := procfs.NewDefaultFS()
			if err != nil {
				return
			}
			if stat, err := files.Stat(); err == nil {
				mutex.Lock()
				recent.addSample(stat.CPUTotal)
				mutex.Unlock()
			}
		}
	}()
})

// IsHigh reports whether the host has withheld much of the time for which the CPUs had work, over about
// the last ten seconds. The first call starts the measurement, and returns false.
func IsHigh() bool {
	startSampling()
	mutex.Lock()
	defer mutex.Unlock()
	return recent.isHigh()
}
