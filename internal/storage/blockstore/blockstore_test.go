package blockstore

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/codec/codectest"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/rpc/transport"
)

var testBlock = BlockInfo{ID: object.BlockID{Deadline: 7, Random: 9}, Length: 5000}

func FuzzWriteRequest(f *testing.F) {
	codectest.FuzzMessage(f, writeRequest{testBlock, []byte("x"), OriginDestage})
}
func FuzzReadRequest(f *testing.F) {
	codectest.FuzzMessage(f, readRequest{testBlock.getRange(), PriorityBulk})
}
func FuzzFramesReply(f *testing.F) { codectest.FuzzMessage(f, framesReply{[]byte("x")}) }
func FuzzCheckRequest(f *testing.F) {
	codectest.FuzzMessage(f, checkRequest{blocks: []BlockInfo{testBlock}, ranges: []blockRange{{digest: 1}}, urgency: urgencyMove})
}
func FuzzCheckReply(f *testing.F) {
	codectest.FuzzMessage(f, checkReply{mapVersion: 3, isHeld: []bool{true}, matches: []rangeMatch{matchAll}, isRefused: []bool{true}})
}
func FuzzSizeReply(f *testing.F)        { codectest.FuzzMessage(f, Size{1, 2, true, true}) }
func FuzzReservationReply(f *testing.F) { codectest.FuzzMessage(f, reservationReply{1}) }
func FuzzBlockList(f *testing.F)        { codectest.FuzzMessage(f, blockList{[]BlockInfo{testBlock}}) }

func FuzzFileName(f *testing.F) {
	f.Add(formatFileName(localBlock{ID: testBlock.ID, Length: 5000, generation: 2}))
	f.Fuzz(func(t *testing.T, name string) {
		if info, version, isBlock := parseFileName(name); isBlock && string(appendFileName(nil, info, version)) != name {
			t.Errorf("parseFileName(%q) = %+v, version %d, which has another name", name, info, version)
		}
	})
}

func FuzzFrames(f *testing.F) {
	f.Add([]byte("content"), uint16(2), uint16(3), uint16(1))
	f.Add(bytes.Repeat([]byte("0123456789"), 500), uint16(1000), uint16(2047), uint16(1025))
	f.Fuzz(func(t *testing.T, data []byte, offset, length, flippedIndex uint16) {
		r := Range{Block: testBlock.ID, Offset: uint32(offset), Length: uint32(length) + 1}
		if int(r.Offset+r.Length) > len(data) {
			return
		}
		first, count := r.getFrameSpan()
		frames := encodeFrames(nil, r.Block, data)[first*frameSize : (first+count)*frameSize]
		if len(frames) > int(r.Length)*frameSize/chunkSize+2*frameSize {
			t.Errorf("%v needs %d encoded bytes, expected at most two frames more than its length", r, len(frames))
		}
		if actual, err := decodeFrames(r, frames); err != nil || !bytes.Equal(actual, data[r.Offset:r.Offset+r.Length]) {
			t.Errorf("decodeFrames(%v) = %x, %v", r, actual, err)
		}
		otherBlock, otherOffset := r, r
		otherBlock.Block.Random++
		otherOffset.Offset += chunkSize
		for _, other := range []Range{otherBlock, otherOffset} {
			if _, err := decodeFrames(other, frames); !errors.Is(err, object.ErrCorrupt) {
				t.Errorf("decodeFrames(%v) of the frames of %v = %v, expected ErrCorrupt", other, r, err)
			}
		}
		frames[int(flippedIndex)%len(frames)] ^= 1
		if _, err := decodeFrames(r, frames); !errors.Is(err, object.ErrCorrupt) {
			t.Errorf("decodeFrames(%v) with a flipped bit = %v, expected ErrCorrupt", r, err)
		}
	})
}

func buildMap(nodesPerSite int) *cluster.Map {
	m := new(cluster.Map)
	for index := range cluster.SiteCount * nodesPerSite {
		m.Nodes = append(m.Nodes, cluster.Node{ID: cluster.NodeID(index + 1), Site: index % cluster.SiteCount})
	}
	return m
}

func TestTargetsSatisfyI1WheneverTheMapAllows(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 2000 {
		m := buildMap(3)
		var placeable []*cluster.Node
		for index := range m.Nodes {
			node := &m.Nodes[index]
			node.State, node.Draining = cluster.NodeState(random.IntN(3)), random.IntN(5) == 0
			if isPlaceable(node) {
				placeable = append(placeable, node)
			}
		}
		targets := GetTargets(m, object.BlockID{Random: random.Uint64()})
		if IsDurable(targets) != IsDurable(placeable) || len(targets) > 4 || slices.ContainsFunc(targets, func(node *cluster.Node) bool { return !isPlaceable(node) }) {
			t.Fatalf("GetTargets(%+v) has %d nodes and IsDurable = %t", m.Nodes, len(targets), IsDurable(targets))
		}
	}
}

func TestPlacementIsBalancedAndAnAddedNodeTakesOnlyItsShare(t *testing.T) {
	for _, nodesPerSite := range []int{3, 30, 300} {
		before, after := buildMap(nodesPerSite), buildMap(nodesPerSite+1)
		groupCounts := make(map[cluster.NodeID]int)
		movedCount := 0
		for group := range uint64(cluster.GroupCount) {
			hash := GetGroupHash(object.BlockID{Random: group})
			previous, current := SelectNode(before, 0, hash, isPlaceable), SelectNode(after, 0, hash, isPlaceable)
			groupCounts[previous.ID]++
			if current.ID != previous.ID {
				movedCount++
				if before.GetNode(current.ID) != nil {
					t.Fatalf("group %d moved between the old nodes %d and %d", group, previous.ID, current.ID)
				}
			}
		}
		fullest := 0
		for _, count := range groupCounts {
			fullest = max(fullest, count)
		}
		imbalance, movedShare := float64(fullest*nodesPerSite)/cluster.GroupCount, float64(movedCount*(nodesPerSite+1))/cluster.GroupCount
		t.Logf("%d nodes per site: the fullest holds %.3f shares, and an added node takes %.3f", nodesPerSite, imbalance, movedShare)
		if imbalance > 1.25 || movedShare > 1.25 {
			t.Errorf("%d nodes per site: expected at most 1.25 shares", nodesPerSite)
		}
	}
}

func TestAdmissionServesClientsBeforeRepair(t *testing.T) {
	admission := NewAdmission("test", 1, 10)
	release, served := make(chan struct{}), make(chan Priority, 10)
	admission.Submit(PriorityClient, new(transport.Request), func() { <-release })
	submitted := []Priority{PriorityBackground, PriorityBulk, PriorityClient, PriorityBackground, PriorityClient}
	for _, priority := range submitted {
		admission.Submit(priority, new(transport.Request), func() { served <- priority })
	}
	close(release)
	for index, expected := range slices.Sorted(slices.Values(submitted)) {
		if actual := <-served; actual != expected {
			t.Errorf("request %d has priority %d, expected %d", index, actual, expected)
		}
	}
	admission.Close()
}

func TestAdmissionKeepsASlotForClients(t *testing.T) {
	admission := NewAdmission("test", 3, 10)
	clientServed := make(chan struct{})
	for range 5 {
		admission.Submit(PriorityBackground, new(transport.Request), func() { <-clientServed })
		admission.Submit(PriorityBulk, new(transport.Request), func() { <-clientServed })
	}
	admission.Submit(PriorityClient, new(transport.Request), func() { close(clientServed) })
	select {
	case <-clientServed:
	case <-time.After(30 * time.Second):
		t.Fatal("a client request waits behind blocked bulk and background requests")
	}
}

func TestFileCacheBoundsItsDescriptors(t *testing.T) {
	fs := vfs.NewMem()
	files := NewFileCache(fs, 2, func(name string) (vfs.File, error) { return fs.Open(name) })
	defer files.Close()
	for _, name := range []string{"a", "b", "c", "d"} {
		file, _ := fs.Create(name, vfs.WriteCategoryUnspecified)
		_, _ = file.Write([]byte(name))
		_ = file.Close()
		buffer := make([]byte, 1)
		if err := files.ReadAt(name, buffer, 0); err != nil || string(buffer) != name || len(files.files) > 2 {
			t.Errorf("ReadAt(%q) = %q, %v with %d open files, limit 2", name, buffer, err, len(files.files))
		}
	}
}

// The released version wrote files without padding.
func TestLargeBlocksAreReadFromPaddedAndUnpaddedFiles(t *testing.T) {
	d, err := openDevice(vfs.Default, t.TempDir(), permitSubdirectories)
	if err != nil {
		t.Fatal(err)
	}
	defer d.files.Close()
	random := rand.NewChaCha8([32]byte{})
	for index, length := range []uint32{minDirectLength - 1, minDirectLength + 1, MaxBlockSize - 1500, MaxBlockSize} {
		block, data := BlockInfo{object.BlockID{Deadline: 1, Random: uint64(index)}, length}, make([]byte, length)
		_, _ = random.Read(data)
		frames := encodeFrames(nil, block.ID, data)
		err := d.storeBlock(block, frames, OriginUpload)
		for range 2 {
			for _, r := range []Range{block.getRange(), {block.ID, 1, length - 1}, {block.ID, 70001, 65536}, {block.ID, length - 1, 1}} {
				var actual []byte
				err = errors.Join(err, d.readFrames(r, func(frames []byte) { actual, _ = decodeFrames(r, frames) }))
				if err != nil || !bytes.Equal(actual, data[r.Offset:][:r.Length]) {
					t.Fatalf("read of %v = %d bytes, %v; expected the bytes written", r, len(actual), err)
				}
			}
			err = os.Truncate(d.getIndexedPath(block.ID), int64(len(frames)))
		}
		if err := os.Truncate(d.getIndexedPath(block.ID), int64(len(frames)-1)); err != nil || d.verifyBlock(block.ID) || d.index.hasIntactBlock(block.ID) {
			t.Errorf("a block of %d bytes counts as intact after Truncate = %v removed a byte", length, err)
		}
	}
}

type delayedFS struct {
	vfs.FS
	isDelayed bool
}

func (f *delayedFS) IsDelayed() bool { return f.isDelayed }

func TestReadFromThePageCacheDeclinesDamageAndInjectedDelays(t *testing.T) {
	fileSystem := &delayedFS{FS: vfs.Default}
	d, err := openDevice(fileSystem, t.TempDir(), permitSubdirectories)
	frames := encodeFrames(nil, testBlock.ID, make([]byte, testBlock.Length))
	if err != nil || d.storeBlock(testBlock, frames, OriginDestage) != nil || d.readFrames(testBlock.getRange(), func([]byte) {}) != nil {
		t.Fatalf("storing a block failed; openDisk = %v", err)
	}
	defer d.files.Close()
	tryRead := func() bool { return d.tryReadFrames(testBlock.getRange(), func([]byte) {}) }
	if !tryRead() {
		t.Skip("the file system does not support RWF_NOWAIT")
	}
	fileSystem.isDelayed = true
	if tryRead() {
		t.Error("tryReadFrames bypassed the injected delay")
	}
	fileSystem.isDelayed, frames[10] = false, 1
	if err := os.WriteFile(d.getIndexedPath(testBlock.ID), frames, 0o600); err != nil || tryRead() {
		t.Errorf("tryReadFrames accepted a damaged copy; WriteFile = %v", err)
	}
}
