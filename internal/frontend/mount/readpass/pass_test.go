package readpass

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/clock"
	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/handoverformat"
)

// fakeCaller implements Caller and Locks.
type fakeCaller struct {
	threadID        uint32
	call            Range
	transfer        *Transfer
	grantedAt       time.Duration
	inspectionCount int
}

func (c *fakeCaller) GetThreadID() uint32 { return c.threadID }

func (c *fakeCaller) GetReadOffset() (int64, error) {
	c.inspectionCount++
	return c.call.Start, nil
}

func (c *fakeCaller) GetReadLength() (int64, error) {
	c.inspectionCount++
	return c.call.GetLength(), nil
}

func (c *fakeCaller) GetTransfer() (*Transfer, error) {
	c.inspectionCount++
	return c.transfer, nil
}

func (c *fakeCaller) HasGrantAfter(_ Caller, since time.Duration) bool { return c.grantedAt > since }

// descriptor is an open file, the file and its caller. Each byte of a version is its generation.
type descriptor struct {
	Pass
	fakeCaller
	current *clientcore.Object
	// template has the flags of the next requests.
	template Read
}

func openDescriptor(size int64) *descriptor {
	d := &descriptor{current: &clientcore.Object{Info: clientcore.Info{FileID: 1}}}
	d.threadID = 1
	d.rewrite(size)
	d.Start(d.current, size, 1)
	return d
}

func (d *descriptor) change(size int64, isRewrite bool) {
	info := d.current.Info
	info.Version, info.Size = info.Version+1, size
	if isRewrite {
		info.Generation = info.Version
	}
	d.current = &clientcore.Object{Info: info, Data: bytes.Repeat([]byte{byte(info.Generation)}, int(size))}
}

func (d *descriptor) rewrite(size int64) { d.change(size, true) }

func (d *descriptor) stat(relation Relation) {
	if relation == Own {
		d.MoveTo(d.current)
	}
	d.NoteStat(Stat{Info: &d.current.Info, ThreadID: d.threadID}, relation)
}

// request sends one request of d.call, and returns the version that has served it.
func (d *descriptor) request(start, end int64) (*clientcore.Object, error) {
	read := d.template
	read.Range, read.Caller, read.Locks = Range{start, end}, &d.fakeCaller, &d.fakeCaller
	if err := read.Begin(&d.Pass); err != nil {
		return nil, err
	}
	if read.IsPageRead {
		read.SetTransfer(d.transfer)
	}
	version, err := read.GetLikelyCallVersion(), error(nil)
	if version == nil {
		version, err = read.Choose(d.current)
	}
	if err != nil {
		read.Fail()
		return nil, err
	}
	read.Finish(Source{Version: version}, max(0, min(end, version.Size)-start))
	return version, nil
}

// read makes a system call of one request, and returns the generation that has served it, or zero after ESTALE.
func (d *descriptor) read(start, end int64) int {
	d.call = Range{start, end}
	version, err := d.request(start, end)
	if errors.Is(err, unix.ESTALE) {
		return 0
	}
	return int(version.Generation)
}

// send is read for a transfer to a socket.
func (d *descriptor) send(socket uint64, start, end, callEnd int64) int {
	d.transfer = &Transfer{Output: Output{Inode: socket, IsSocket: true}, Length: callEnd - start}
	defer func() { d.transfer = nil }()
	return d.read(start, end)
}

func TestScripts(t *testing.T) {
	const refused = 0
	for name, script := range map[string]func(d *descriptor, expect func(expected, actual int)){
		"a pass finishes on its content": func(d *descriptor, expect func(int, int)) {
			expect(1, d.read(0, 40))
			d.rewrite(200)
			expect(1, d.read(40, 140))
			expect(2, d.read(0, 40))
		},
		"an idle pass is refused": func(d *descriptor, expect func(int, int)) {
			d.read(0, 40)
			d.rewrite(200)
			d.lastReadAt -= MaxIdleTime
			expect(refused, d.read(40, 80))
		},
		"a grant ends a pass": func(d *descriptor, expect func(int, int)) {
			d.read(0, 40)
			d.rewrite(100)
			d.grantedAt = clock.Now() + 1
			expect(refused, d.read(40, 80))
			d.grantedAt = 0
			expect(refused, d.read(40, 80))
		},
		"a grant before the rewrite keeps a pass": func(d *descriptor, expect func(int, int)) {
			d.read(0, 40)
			d.grantedAt = clock.Now()
			d.ConfirmContent(&d.current.Info, d.grantedAt)
			d.rewrite(100)
			expect(1, d.read(40, 80))
		},
		"a grant does not refuse the end of both contents": func(d *descriptor, expect func(int, int)) {
			d.read(0, 500)
			d.rewrite(100)
			d.grantedAt = clock.Now() + 1
			expect(2, d.read(100, 500))
		},
		"a failed attempt keeps the size check": func(d *descriptor, expect func(int, int)) {
			d.rewrite(200)
			read := Read{Range: Range{0, 50}, Caller: &d.fakeCaller}
			_ = read.Begin(&d.Pass)
			_, _ = read.Choose(d.current)
			read.Fail()
			expect(2, d.read(0, 50))
			expect(refused, d.read(50, 100))
			expect(refused, d.read(50, 100))
			expect(2, d.read(0, 100))
		},
		"the size at the open counts only for the first pass": func(d *descriptor, expect func(int, int)) {
			d.read(0, 100)
			d.rewrite(200)
			expect(2, d.read(0, 100))
		},
		"a reader of records that has read on is not refused": func(d *descriptor, expect func(int, int)) {
			d.stat(Own)
			d.read(0, 100)
			d.read(100, 200)
			d.rewrite(200)
			expect(2, d.read(0, 100))
		},
		"only the descriptor's own stat replaces a size": func(d *descriptor, expect func(int, int)) {
			d.rewrite(200)
			d.stat(Possible)
			expect(refused, d.read(0, 100))
			d.rewrite(300)
			d.stat(Own)
			expect(3, d.read(0, 200))
		},
		"a stat of the new content does not move a reader that has not found the end": func(d *descriptor, expect func(int, int)) {
			d.read(0, 500)
			d.rewrite(200)
			d.stat(Own)
			expect(1, d.read(100, 500))
		},
		"a second read of the end gets no tail of a rewrite": func(d *descriptor, expect func(int, int)) {
			d.read(0, 500)
			d.read(100, 500)
			d.rewrite(200)
			expect(refused, d.read(100, 500))
		},
		"a hidden transfer steps back": func(d *descriptor, expect func(int, int)) {
			d.send(1, 0, 100, 100)
			d.send(1, 30, 100, 100)
			d.rewrite(100)
			expect(1, d.send(1, 60, 100, 100))
		},
		"one of several hidden transfers is refused": func(d *descriptor, expect func(int, int)) {
			d.send(1, 0, 100, 100)
			d.send(2, 0, 100, 100)
			d.rewrite(100)
			expect(refused, d.send(1, 60, 100, 100))
			expect(2, d.send(3, 0, 100, 100))
		},
		"a read that steps back gets the current content": func(d *descriptor, expect func(int, int)) {
			d.read(0, 80)
			d.rewrite(100)
			expect(2, d.read(60, 90))
		},
		"a transfer continues the pages of another": func(d *descriptor, expect func(int, int)) {
			d.template.HasDirectFlag = true
			d.NoteSharedPages(d.current, 100, true)
			d.rewrite(100)
			expect(1, d.send(1, 60, 100, 100))
		},
		"a transfer that may have used two versions is refused": func(d *descriptor, expect func(int, int)) {
			d.template.HasDirectFlag = true
			d.NoteSharedPages(d.current, 100, true)
			d.rewrite(100)
			d.NoteSharedPages(d.current, 100, true)
			expect(refused, d.send(1, 60, 100, 100))
		},
	} {
		t.Run(name, func(t *testing.T) {
			script(openDescriptor(100), func(expected, actual int) {
				t.Helper()
				require.Equal(t, expected, actual, "generation that has served the read")
			})
		})
	}
}

func TestGetOfUnchangedFileInspectsNoCaller(t *testing.T) {
	d := openDescriptor(5000)
	require.False(t, d.NeedsRelation(&d.current.Info, Own))
	d.stat(Possible)
	d.read(0, 4096)
	d.read(4096, 8192)
	d.read(5000, 9096)
	d.read(0, 8192)
	require.Zero(t, d.inspectionCount)
}

func TestTransferResumesAtFormerKernelSize(t *testing.T) {
	position := cursor{end: 90_000, kernelSize: 90_000, isFromPages: true}
	for _, isAtFormerSize := range []bool{false, true} {
		requested := Range{700, 1 << 20}
		require.Equal(t, isAtFormerSize, position.getResumption(&transferRead{Range: requested, call: requested, isAtFormerSize: isAtFormerSize}) == resumed)
	}
}

func TestRepeatedPageReadKeepsVersionOnlyWithinOneCall(t *testing.T) {
	for hasDirectFlag, expected := range map[bool]int{true: 1, false: 2} {
		d := openDescriptor(9)
		d.template.IsPageRead = true
		d.send(1, 0, pageSize, pageSize)
		d.rewrite(6)
		d.template.HasDirectFlag = hasDirectFlag
		require.Equal(t, expected, d.send(1, 0, pageSize, pageSize), "hasDirectFlag=%t", hasDirectFlag)
	}
}

// handOver replaces the pass of d by its decoded encoding.
func (d *descriptor) handOver(t testing.TB, format handoverformat.Version) []byte {
	code := codec.Func(func(c *codec.Coder) { d.Code(codec.NewGraph(c), format) })
	encoded := codec.Append(nil, code)
	d.Pass = Pass{}
	require.NoError(t, codec.Decode(encoded, code))
	return encoded
}

// readFile reads as one of three kinds of program, and calls interfere before each call. It returns nil after ESTALE.
func (d *descriptor) readFile(random *rand.Rand, interfere func()) (content []byte) {
	isExact, isTransfer := random.IntN(2) == 0, random.IntN(2) == 0
	end, socket := int64(1<<20), random.Uint64()
	if isExact {
		d.stat([]Relation{Own, Possible}[random.IntN(2)])
		end = d.current.Size
	}
	for offset := int64(0); offset < end; offset = int64(len(content)) {
		interfere()
		d.call, d.transfer = Range{offset, min(end, offset+1+random.Int64N(60))}, nil
		if isTransfer {
			d.call.End, d.transfer = end, &Transfer{Output: Output{Inode: socket, IsSocket: true}, Length: end - offset}
		}
		version, err := d.request(offset, d.call.End)
		if err != nil {
			return nil
		}
		data := version.Data[min(offset, version.Size):min(d.call.End, version.Size)]
		if len(data) == 0 {
			break
		} else if isTransfer {
			// The socket takes a part.
			data = data[:1+random.IntN(len(data))]
		}
		content = append(content, data...)
	}
	return content
}

func TestSeededReadersGetOneWholeContentOrAnError(t *testing.T) {
	successCount := 0
	const seedCount = 20_000
	for seed := range uint64(seedCount) {
		random := rand.New(rand.NewPCG(seed, 0))
		d := openDescriptor(1 + random.Int64N(100))
		d.template.HasDirectFlag = random.IntN(2) == 0
		contents := map[string]bool{string(d.current.Data): true}
		content := d.readFile(random, func() {
			switch random.IntN(8) {
			case 0, 1:
				d.rewrite(1 + random.Int64N(100))
				contents[string(d.current.Data)] = true
			case 2:
				d.stat([]Relation{Unrelated, ByPath}[random.IntN(2)])
			case 3:
				d.handOver(t, handoverformat.Newest)
			}
		})
		if content != nil {
			successCount++
			require.True(t, contents[string(content)], "seed %d has read %v, expected one whole content", seed, content)
		}
	}
	require.Greater(t, successCount, seedCount*3/4)
}

func TestPreviousFormatHasTheOutdatedSizeOfAPass(t *testing.T) {
	d := openDescriptor(100)
	d.rewrite(200)
	d.read(0, 40)
	d.handOver(t, handoverformat.V1)
	require.EqualValues(t, 100, d.outdatedSize)
}

func TestRestoredPassRefusesReplacedContent(t *testing.T) {
	var record Record
	d := openDescriptor(100)
	d.SetRecord(&record)
	d.read(0, 40)
	d.Pass = Pass{}
	d.Restore(&record, "f")
	d.rewrite(200)
	require.Zero(t, d.read(40, 80))
	require.Zero(t, d.read(0, 100))
	require.Equal(t, 2, d.read(0, 200))
}

func FuzzDecodePass(f *testing.F) {
	d := openDescriptor(100)
	d.send(1, 0, 50, 100)
	d.NoteSharedPages(d.current, 100, true)
	d.rewrite(200)
	d.send(1, 20, 50, 100)
	for format := handoverformat.Newest; format >= handoverformat.V1; format-- {
		f.Add(d.handOver(f, format), uint8(format))
	}
	f.Fuzz(func(_ *testing.T, encoded []byte, format uint8) {
		var p Pass
		if codec.Decode(encoded, codec.Func(func(c *codec.Coder) { p.Code(codec.NewGraph(c), handoverformat.Version(format)) })) == nil {
			p.SetRecord(new(Record))
			new(Memory).Charge(&p)
		}
	})
}
