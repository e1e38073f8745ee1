package readpass

// The kernel discards what it has read for a transfer and cannot write: the part that a full socket or pipe does not
// take, and the whole last read if a signal precedes its write. The call returns the count so far, so the next one
// steps back into the pass. Its request equals that of a caller that sends a range again, and needs the current content.

// maxUnsentLength is the most that the kernel reads for one write.
var maxUnsentLength = 16 * pageSize

// resumption says whether a transfer continues a pass.
type resumption int

const (
	notResumed resumption = iota
	// possiblyResumed gives ESTALE if the content of the pass has been replaced.
	possiblyResumed
	resumed
)

// Destination is the position in a regular file at which a system call writes its first byte.
type Destination struct {
	Offset int64
	// IsOverwrite says that the file already has a byte at Offset.
	IsOverwrite bool
}

// getDisplacement returns the offset in the output minus that in the input, which is constant during one copy.
func (t *transferRead) getDisplacement() int64 { return t.Destination.Offset - t.callStart }

// continuesCopy reports whether t writes where a copy with displacement would.
func (t *transferRead) continuesCopy(displacement int64) bool {
	return t.Destination != nil && t.Destination.Offset+t.Start > t.callStart && t.getDisplacement() == displacement
}

// getResumption relates read to c, the pass of its output.
func (c *cursor) getResumption(read *transferRead) resumption {
	if read.Start <= c.firstOffset || read.Start > c.end {
		return notResumed
	}
	if read.Start == c.end {
		return resumed
	}
	if read.continuesCopy(c.displacement) {
		// Unless the output lacks these bytes, the caller may be copying them a second time.
		return getResumptionByCertainty(!read.Destination.IsOverwrite)
	}
	isAtLimit := read.Start == c.kernelSize || c.isFromPages && (read.Start%pageSize == 0 || read.isAtFormerSize)
	if isAtLimit || read.Output.IsSocket && (c.isFromPages || c.end-read.Start <= maxUnsentLength) {
		// A caller that continues rarely asks for less than it has asked for before.
		return getResumptionByCertainty(read.call.End >= c.end)
	}
	if read.Start == c.lastStart && read.Start > c.callStart {
		return possiblyResumed
	}
	return notResumed
}

func getResumptionByCertainty(isCertain bool) resumption {
	if isCertain {
		return resumed
	}
	return possiblyResumed
}
