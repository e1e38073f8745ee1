package kernelcache

import "tierstore.example/tierstore/internal/frontend/mount/fstree"

// NameNode follows the link of the file of n, which has had no name, to at. A lookup of at can then return n.
func (t *Table) NameNode(n *Node, at *Location, linked *fstree.Entry) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	n.detach()
	n.attach(at.Parent, at.Name)
	t.updateAddress(n, linked)
	t.journal.recordNode(t, n)
}
