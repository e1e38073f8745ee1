package kernelcache

// The kernel forgets an unused inode only when the host is short of memory, so a walk of many files would
// fill the table. Pruning makes it do the same for chosen nodes. See journal/bug-inodes-exceed-memory-limit.md.
const (
	// NodeSize is the heap memory of an idle node with a short key, in bytes.
	NodeSize = 512
	// Above the limit, every pruneInterval new nodes cause the pruning of up to pruneBatchSize. A round
	// that frees nothing is therefore not repeated in an idle mount.
	pruneInterval, pruneBatchSize = 256, 2048
)

// nodeLimit bounds the nodes that nobody uses. Table.mutex guards addedCount.
type nodeLimit struct {
	maxCount, addedCount int
	// exceeded holds at most one wakeup for RunPruning. It is nil without a limit.
	exceeded chan struct{}
}

// noteAddition takes the size of the table after a new node.
func (l *nodeLimit) noteAddition(nodeCount int) {
	l.addedCount++
	if nodeCount > l.maxCount && l.addedCount%pruneInterval == 0 {
		select {
		case l.exceeded <- struct{}{}:
		default:
		}
	}
}

// CountNodes returns the number of inodes that the kernel has.
func (t *Table) CountNodes() int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.nodes)
}

// listIdleNodes returns a random sample of the nodes without descriptors and entries.
func (t *Table) listIdleNodes() []uint64 {
	ids, visitedCount := make([]uint64, 0, pruneBatchSize), 0
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for id, n := range t.nodes {
		if id > ViewsNodeID && len(n.openFiles) == 0 && len(n.children) == 0 {
			ids = append(ids, id)
		}
		visitedCount++
		if visitedCount == pruneBatchSize {
			break
		}
	}
	return ids
}

// LimitNodes must precede the first request. RunPruning then keeps the table near maxCount nodes.
func (t *Table) LimitNodes(maxCount int) {
	t.limit = nodeLimit{maxCount: maxCount, exceeded: make(chan struct{}, 1)}
}

// GetExcessMemory returns the bytes of the nodes above the limit, which are in use or which the kernel cannot prune.
func (t *Table) GetExcessMemory() int64 {
	return int64(max(t.CountNodes()-t.limit.maxCount, 0)) * NodeSize
}

// RunPruning returns when the mount ends. The kernel skips a node that is in use in any way.
func (c *Cache) RunPruning() {
	for {
		select {
		case <-c.nodes.limit.exceeded:
			c.config.Kernel.PruneNodes(c.nodes.listIdleNodes())
		case <-c.config.Context.Done():
			return
		}
	}
}
