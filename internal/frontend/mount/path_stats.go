package mount

import (
	"slices"

	"tierstore.example/tierstore/internal/base/codec"
)

// After a stat by path, the user of a descriptor may read exactly that size, or the one that it saw before (H28).

// maxOtherSizeCount bounds readPass.otherSizes, which keeps its first entry and the latest ones.
const maxOtherSizeCount = 8

// seenSize is a size that a caller has seen of content.
type seenSize struct {
	content contentID
	size    int64
}

func codeSeenSize(c *codec.Coder, seen *seenSize) {
	codec.Fixed64(c, &seen.content.fileID)
	codec.Uint(c, &seen.content.generation)
	codec.Int(c, &seen.size)
}

func (s seenSize) isOutdatedBy(current *cachedRecord) bool {
	return getContentID(&current.Info) != s.content && current.Size > s.size
}

func (p *readPass) getReportedSize() seenSize { return seenSize{p.reportedContent, p.reportedSize} }

// findOutdatedSize returns the size at which a pass over current must not end, or zero. Its first read asks for length bytes.
func (p *readPass) findOutdatedSize(current *cachedRecord, length int64) (outdatedSize int64) {
	if p.getReportedSize().isOutdatedBy(current) {
		outdatedSize = p.reportedSize
	}
	for _, seen := range p.otherSizes {
		if seen.isOutdatedBy(current) && (outdatedSize == 0 || seen.size == length) {
			outdatedSize = seen.size
		}
	}
	return outdatedSize
}

func (p *readPass) addOtherSize(seen seenSize) {
	if slices.Contains(p.otherSizes, seen) {
		return
	}
	if len(p.otherSizes) == maxOtherSizeCount {
		p.otherSizes = slices.Delete(p.otherSizes, 1, 2)
	}
	p.otherSizes = append(p.otherSizes, seen)
}

func (h *handle) clearOtherSizes() {
	h.passMutex.Lock()
	defer h.passMutex.Unlock()
	h.pass.otherSizes = nil
}

// notePathStat gives both sizes to each descriptor that has not read yet, if r is a stat by path that shows it a change.
// An fstat of the file's only descriptor replaces them.
func (v *volume) notePathStat(r *request, found *entry) {
	shown := seenSize{getContentID(&found.Info), found.Size}
	var readers []*handle
	handleCount := 0
	v.mutex.Lock()
	for _, f := range v.files[found.FileID] {
		handleCount += len(f.handles)
		for _, h := range f.handles {
			h.passMutex.Lock()
			if p := &h.pass; isReadable(h.flags) && !p.hasRead && (p.getReportedSize() != shown || len(p.otherSizes) > 0) {
				readers = append(readers, h)
			}
			h.passMutex.Unlock()
		}
	}
	v.mutex.Unlock()
	// The size of an uncommitted rewrite belongs to no content yet.
	if len(readers) == 0 || found.writeBuffer != nil {
		return
	}
	call, err := getCall(r)
	if err == nil && call.StatsDescriptor() && handleCount == 1 {
		readers[0].clearOtherSizes()
	}
	if err != nil || !call.StatsPath() {
		return
	}
	for _, h := range readers {
		h.passMutex.Lock()
		h.pass.addOtherSize(h.pass.getReportedSize())
		h.pass.addOtherSize(shown)
		h.passMutex.Unlock()
	}
}
