package kernelcache

// overlayfs keeps the kernel's entry of each file that it has looked up in a layer. Once a lookup has given that name
// another node, every call on the overlay's file gets ESTALE (ovl_revalidate_real in fs/overlayfs/super.c).

// overlayLookup is added to Node.unopenedLookupCount for the lookup of an overlay, which no open ends. A handover passes it on.
const overlayLookup = 1 << 62

// NoteAttributeRead takes the name of an extended attribute that a caller reads of the node with id.
func (t *Table) NoteAttributeRead(id uint64, name string) {
	// overlayfs reads one of these at its lookup of each regular file.
	if name != "trusted.overlay.metacopy" && name != "user.overlay.metacopy" {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if n := t.nodes[id]; n != nil && !n.isInOverlay() {
		n.unopenedLookupCount += overlayLookup
	}
}

// isInOverlay reports whether the readers of an unchanged file must share n. overlayfs forbids changes of a layer. It requires Table.mutex.
func (n *Node) isInOverlay() bool { return n.unopenedLookupCount >= overlayLookup/2 }
