package load

import (
	"sync"

	"tierstore.example/tierstore/internal/dev/bench/report"
)

// progressCounter covers the samples since the last call of TakeProgress.
type progressCounter struct {
	mutex    sync.Mutex
	progress report.Progress
}

func (c *progressCounter) add(sample *report.Sample) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.progress.Add(sample)
}

// TakeProgress returns what has ended since the last call, if Config.ReportsProgress is set.
func (g *Generator) TakeProgress(_ None, progress *report.Progress) error {
	g.progress.mutex.Lock()
	*progress, g.progress.progress = g.progress.progress, report.Progress{}
	g.progress.mutex.Unlock()
	g.log("%.0f s: %s", g.getTime().Seconds(), progress)
	return nil
}
