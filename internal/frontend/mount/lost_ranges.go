package mount

import (
	"cmp"
	"fmt"
	"math"

	"github.com/hanwen/go-fuse/v2/fuse"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/callers"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/fusedevice"
	"tierstore.example/tierstore/internal/frontend/mount/lostranges"
	"tierstore.example/tierstore/internal/frontend/mount/volume"
)

var errLostRange = fmt.Errorf("a write in place to the file was dropped: %w", clientcore.ErrUnknownOutcome)

// enableLostRanges makes reads and fsync consult the ranges of dropped writes. It follows all other changes of fs.operations.
func (fs *fileSystem) enableLostRanges(pathPrefix string) {
	store := fs.volume.Store
	tableConfig := lostranges.Config{PathPrefix: pathPrefix, MountID: store.HolderID, NewHandleID: fs.nodes.NewHandleID, Logger: store.Logger}
	if store.HasWriteBehind() {
		tableConfig.GetDropCount = store.Client.Queue.GetDropCount
	}
	fs.volume.SetLostRanges(lostranges.New(tableConfig))
	read, sync := fs.operations[fusedevice.OpRead].run, fs.operations[fusedevice.OpFsync].run
	fs.operations[fusedevice.OpRead].run = func(r *request) error {
		// An overwrite, or a drop, may overlap the read.
		if err := fs.checkReadRange(r); err != nil {
			return err
		} else if err := read(r); err != nil {
			return err
		}
		return fs.checkReadRange(r)
	}
	fs.operations[fusedevice.OpFsync].run = func(r *request) error {
		err := sync(r)
		return cmp.Or(err, fs.reportLostRanges(r))
	}
}

func (fs *fileSystem) checkReadRange(r *request) error {
	table, input := fs.volume.GetLostRanges(), fusedevice.GetInput[fuse.ReadIn](r)
	if table.IsEmpty() {
		return nil
	}
	open, _ := fs.nodes.GetFile(input.Fh)
	f := volume.GetOpenedFile(open)
	if f == nil || f.HasReplacement() {
		return nil
	}
	_, fileID := f.GetLocation()
	if start := int64(input.Offset); table.IsRefused(fileID, start, start+int64(input.Size), lostranges.Reader{HandleID: input.Fh, ThreadID: r.Pid}) {
		return errLostRange
	}
	return nil
}

func (fs *fileSystem) reportLostRanges(r *request) error {
	table := fs.volume.GetLostRanges()
	if table.IsEmpty() {
		return nil
	}
	open, _ := fs.nodes.GetFile(fusedevice.GetInput[fuse.FsyncIn](r).Fh)
	_, at, _ := fs.nodes.GetNode(r.Pid, r.NodeId)
	if f := volume.GetOpenedFile(open); f != nil {
		_, at.FileID = f.GetLocation()
	}
	if table.Report(at.FileID, r.Pid) {
		return errLostRange
	}
	return nil
}

// checkShownSize refuses a seek from the end or an fstat if a dropped write had extended the file beyond found. A database
// would take the lost pages for absent, and allocate them again.
func (t *target) checkShownSize(r *request, found *fstree.Entry) error {
	table := t.fs.volume.GetLostRanges()
	if table.IsEmpty() || r.Opcode != fusedevice.OpGetAttr || t.node.Tree != fstree.Tree(t.fs.volume) ||
		found.WriteBuffer != nil && volume.GetOpenedFile(t.open) != nil && volume.GetOpenedFile(t.open).HasReplacement() {
		return nil
	}
	reader, input := lostranges.Reader{ThreadID: r.Pid}, fusedevice.GetInput[fuse.GetAttrIn](r)
	isSeek := input.Flags()&fuse.FUSE_GETATTR_FH != 0
	if isSeek {
		reader.HandleID = input.Fh()
	}
	if !table.IsRefused(found.FileID, found.Size, math.MaxInt64, reader) {
		return nil
	}
	if !isSeek {
		if call, err := callers.Inspect(r); err != nil || !call.StatsDescriptor() {
			return nil //nolint:nilerr // The call may be a stat of the path, which keeps working.
		}
	}
	return errLostRange
}
