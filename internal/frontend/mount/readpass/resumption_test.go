package readpass

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/frontend/mount/handoverformat"
)

func (d *descriptor) beginCopy(call Range, destination Destination) {
	getDestination := func() (Destination, error) { return destination, nil }
	d.call, d.transfer = call, &Transfer{Output: Output{Inode: 1}, Length: call.GetLength(), GetDestination: getDestination}
}

// copyToFile is read for a transfer to a regular file.
func (d *descriptor) copyToFile(start, end int64, destination Destination) int {
	d.beginCopy(Range{start, end}, destination)
	return d.read(start, end)
}

func TestStepBackOfCopyDependsOnItsDestination(t *testing.T) {
	const refused = 0
	for destination, expected := range map[Destination]int{
		{Offset: 37}: 1, {Offset: 37, IsOverwrite: true}: refused, {Offset: 0}: 2, {Offset: 97}: 2,
	} {
		d := openDescriptor(100)
		d.template.HasDirectFlag = true
		d.copyToFile(3, 100, Destination{})
		d.rewrite(100)
		require.Equal(t, expected, d.copyToFile(40, 60, destination), "destination=%+v", destination)
	}
}

func TestRepeatedAlignedRangeOfCopyIsCurrent(t *testing.T) {
	d := openDescriptor(2 * pageSize)
	d.template.HasDirectFlag = true
	d.copyToFile(0, 2*pageSize, Destination{})
	d.rewrite(2 * pageSize)
	require.Equal(t, 2, d.copyToFile(pageSize, 2*pageSize, Destination{Offset: 2 * pageSize}))
}

func TestShorterStepBackOnSocketIsRefused(t *testing.T) {
	d := openDescriptor(100)
	d.template.HasDirectFlag = true
	d.send(1, 0, 100, 100)
	d.rewrite(100)
	require.Zero(t, d.send(1, 40, 60, 60))
}

func TestCopyContinuesPagesOfOtherDescriptor(t *testing.T) {
	d := openDescriptor(100)
	d.template.HasDirectFlag = true
	d.NoteSharedPages(d.current, 100, true)
	d.rewrite(100)
	require.Equal(t, 1, d.copyToFile(60, 100, Destination{Offset: 60}))
}

func TestCallThatBeganOnMappedPagesKeepsTheirVersion(t *testing.T) {
	const refused = 0
	// The first 64 bytes of the call have come from pages. A mapping pads a shorter content with zeros.
	for size, expected := range map[int64]int{100: 1, 64: 1, 50: refused} {
		d := openDescriptor(size)
		d.template.HasDirectFlag = true
		d.NoteMappedPages(d.current, 100, false)
		d.rewrite(200)
		d.beginCopy(Range{0, 1000}, Destination{})
		version, err := d.request(64, 1000)
		require.Equal(t, expected == 1, err == nil && version.Generation == 1, "size=%d", size)
		// A signal has discarded that read.
		require.Equal(t, expected, d.copyToFile(64, 1000, Destination{Offset: 64}), "size=%d", size)
	}
}

func TestFirstSeenTransferResumesMappedPagesOnlyIfOneWasRunning(t *testing.T) {
	for mayBeTransferring, expected := range map[bool]int{true: 1, false: 2} {
		d := openDescriptor(100)
		d.template.HasDirectFlag = true
		d.NoteMappedPages(d.current, 100, mayBeTransferring)
		d.rewrite(100)
		require.Equal(t, expected, d.send(1, 60, 100, 100))
	}
}

func TestCopyIsRefusedIfItsPagesMayHaveHadTwoContents(t *testing.T) {
	for _, hasOwnRequest := range []bool{false, true} {
		d := openDescriptor(100)
		mapped := d.current
		d.rewrite(100)
		d.beginCopy(Range{0, 1000}, Destination{})
		if hasOwnRequest {
			d.template.IsPageRead = true
			_, _ = d.request(0, pageSize)
		}
		d.NoteSharedPages(d.current, 100, true)
		// A mapping that keeps the old content replaces the pages before the call uses them.
		d.NoteMappedPages(mapped, 100, false)
		d.template = Read{HasDirectFlag: true}
		_, err := d.request(100, 1000)
		require.ErrorIs(t, err, unix.ESTALE, "hasOwnRequest=%t", hasOwnRequest)
		require.Zero(t, d.copyToFile(100, 1000, Destination{Offset: 100}), "hasOwnRequest=%t", hasOwnRequest)
		require.Equal(t, 2, d.copyToFile(0, 1000, Destination{}))
	}
}

func TestCopyThatHasSentPaddingIsRefused(t *testing.T) {
	d := openDescriptor(50)
	d.template.HasDirectFlag = true
	d.NoteSharedPages(d.current, 50, true)
	d.beginCopy(Range{0, 1000}, Destination{})
	_, err := d.request(64, 1000)
	require.ErrorIs(t, err, unix.ESTALE)
	require.Zero(t, d.copyToFile(64, 1000, Destination{Offset: 64}))
}

// copyWithSignals copies from start to the end of the file. A signal discards the last read of a call. It returns nil after ESTALE.
func (d *descriptor) copyWithSignals(random *rand.Rand, start int64, interfere func()) (content []byte) {
	readLength := 2 * minSplitLength
	for {
		offset := start + int64(len(content))
		d.beginCopy(Range{offset, offset + 1 + random.Int64N(4*readLength)}, Destination{Offset: int64(len(content))})
		for ; offset < d.call.End; offset = start + int64(len(content)) {
			interfere()
			end := min(offset+readLength, d.call.End)
			version, err := d.request(offset, end)
			switch {
			case err != nil:
				return nil
			case offset >= version.Size && offset == d.call.Start:
				return content
			case offset >= version.Size || random.IntN(3) == 0:
				d.call.End = offset
			default:
				content = append(content, version.Data[offset:min(end, version.Size)]...)
			}
		}
	}
}

func TestSeededCopiesWithSignalsGetOneWholeContentOrAnError(t *testing.T) {
	successCount := 0
	const seedCount = 10_000
	for seed := range uint64(seedCount) {
		random := rand.New(rand.NewPCG(seed, 0))
		getSize := func() int64 { return 100 + random.Int64N(10*minSplitLength) }
		d, start := openDescriptor(getSize()), random.Int64N(2)*random.Int64N(100)
		d.template.HasDirectFlag = random.IntN(2) == 0
		contents := map[string]bool{string(d.current.Data[start:]): true}
		content := d.copyWithSignals(random, start, func() {
			switch random.IntN(8) {
			case 0:
				d.rewrite(getSize())
				contents[string(d.current.Data[start:])] = true
			case 1:
				d.handOver(t, handoverformat.Newest)
			}
		})
		if content != nil {
			successCount++
			require.True(t, contents[string(content)], "seed %d has copied %d bytes, expected one whole content", seed, len(content))
		}
	}
	require.Greater(t, successCount, seedCount*3/4)
}
