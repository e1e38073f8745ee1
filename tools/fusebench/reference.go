package main

import (
	"fmt"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// referenceFileSystem is the roofline: an in-memory file system on go-fuse with
// direct I/O, long entry timeouts, no attribute caching and no flush messages.
// A name that ends in a number is a small file, one that ends in directorySuffix
// is a directory, and any other is a large file.
type referenceFileSystem struct {
	fuse.RawFileSystem
	content []byte
}

const (
	directorySuffix = "directory"
	// A directory's node ID is its depth plus that of the root.
	largeNodeID, firstSmallNodeID = 4096, 4097
)

func getReferenceAttributes(nodeID uint64) fuse.Attr {
	switch {
	case nodeID < largeNodeID:
		return fuse.Attr{Ino: nodeID, Mode: syscall.S_IFDIR | 0o777}
	case nodeID == largeNodeID:
		return fuse.Attr{Ino: nodeID, Mode: syscall.S_IFREG | 0o666, Size: getLargeFileSize()}
	}
	return fuse.Attr{Ino: nodeID, Mode: syscall.S_IFREG | 0o666, Size: smallFileSize}
}

func (*referenceFileSystem) Lookup(_ <-chan struct{}, header *fuse.InHeader, name string, output *fuse.EntryOut) fuse.Status {
	output.NodeId = largeNodeID
	if index, err := strconv.ParseUint(name[strings.LastIndexByte(name, '-')+1:], 10, 32); err == nil {
		output.NodeId = firstSmallNodeID + index
	} else if strings.HasSuffix(name, directorySuffix) {
		output.NodeId = header.NodeId + 1
	}
	output.Attr = getReferenceAttributes(output.NodeId)
	output.SetEntryTimeout(time.Hour)
	return fuse.OK
}

func (*referenceFileSystem) GetAttr(_ <-chan struct{}, input *fuse.GetAttrIn, output *fuse.AttrOut) fuse.Status {
	output.Attr = getReferenceAttributes(input.NodeId)
	return fuse.OK
}

func (*referenceFileSystem) Open(_ <-chan struct{}, _ *fuse.OpenIn, output *fuse.OpenOut) fuse.Status {
	output.OpenFlags = fuse.FOPEN_DIRECT_IO | fuse.FOPEN_NOFLUSH
	return fuse.OK
}

func (fs *referenceFileSystem) Read(_ <-chan struct{}, input *fuse.ReadIn, _ []byte) (fuse.ReadResult, fuse.Status) {
	size := getReferenceAttributes(input.NodeId).Size
	return fuse.ReadResultData(fs.content[min(input.Offset, size):min(input.Offset+uint64(input.Size), size)]), fuse.OK
}

func (fs *referenceFileSystem) Write(_ <-chan struct{}, input *fuse.WriteIn, data []byte) (uint32, fuse.Status) {
	return uint32(copy(fs.content[input.Offset:], data)), fuse.OK
}

func serveReference(directory string) error {
	fs := &referenceFileSystem{fuse.NewDefaultRawFileSystem(), make([]byte, getLargeFileSize())}
	server, err := fuse.NewServer(fs, directory, &fuse.MountOptions{
		DirectMount: true, MaxWrite: transferSize, MaxBackground: 1024, DisableSplice: true, ExtraCapabilities: fuse.CAP_ATOMIC_O_TRUNC,
	})
	if err != nil {
		return err
	}
	fmt.Println("mounted")
	server.Serve()
	return nil
}
