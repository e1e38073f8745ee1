package main

import (
	"context"
	"errors"
	"fmt"
	"os/signal"
	"sync"
	"sync/atomic"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/base/runtimeconfig"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/fusedevice"
)

// nullServer is the roofline of tierstore bench: it gets the kernel requests of a mount through the same
// request loop, and does nothing else. It reads each object once, so the workload must not write.
// Every name that is not an object is a directory.
type nullServer struct {
	client *clientcore.Client
	// nodes maps both the ID and the key of each nullNode to it.
	nodes  sync.Map
	lastID atomic.Uint64
}

type nullNode struct {
	attributes fuse.Attr
	// prefix is the key of a directory.
	prefix  string
	content []byte
}

func (s *nullServer) addNode(key, prefix string, mode uint32, content []byte) *nullNode {
	n := &nullNode{fuse.Attr{Ino: s.lastID.Add(1), Mode: mode, Nlink: 1, Size: uint64(len(content))}, prefix, content}
	s.nodes.Store(n.attributes.Ino, n)
	stored, _ := s.nodes.LoadOrStore(key, n)
	return stored.(*nullNode)
}

func (s *nullServer) findNode(r *fusedevice.Request, key string) (*nullNode, error) {
	if known, isKnown := s.nodes.Load(key); isKnown {
		return known.(*nullNode), nil
	}
	result, err := s.client.Read(r.GetContext(), clientcore.ReadRequest{Key: key, Length: transferSize})
	if errors.Is(err, clientcore.ErrNotFound) {
		return s.addNode(key, key+"/", unix.S_IFDIR|0o555, nil), nil
	} else if err != nil {
		return nil, err
	}
	return s.addNode(key, "", unix.S_IFREG|0o444, result.Data), nil
}

func (s *nullServer) handleRequest(r *fusedevice.Request) unix.Errno {
	stored, _ := s.nodes.Load(r.NodeId)
	n, _ := stored.(*nullNode)
	switch r.Opcode {
	case fusedevice.OpLookup:
		name, _ := fusedevice.CutName(fusedevice.GetPayload[fuse.InHeader](r))
		found, err := s.findNode(r, n.prefix+name)
		if err != nil {
			return fstree.ToErrno(err)
		}
		*fusedevice.AddOutput[fuse.EntryOut](r) = fuse.EntryOut{NodeId: found.attributes.Ino, Attr: found.attributes}
	case fusedevice.OpGetAttr:
		fusedevice.AddOutput[fuse.AttrOut](r).Attr = n.attributes
	case fusedevice.OpOpen:
		fusedevice.AddOutput[fuse.OpenOut](r).OpenFlags = fuse.FOPEN_DIRECT_IO | fuse.FOPEN_NOFLUSH
	case fusedevice.OpRead:
		input := fusedevice.GetInput[fuse.ReadIn](r)
		r.Data = fstree.GetRange(n.content, int64(input.Offset), int64(input.Size))
	case fusedevice.OpRelease:
	default:
		return unix.ENOSYS
	}
	return 0
}

// serveNull runs until SIGTERM or SIGINT.
func serveNull(directory string) error {
	config, err := clientcore.LoadConfig(*nullConfigPath)
	if err != nil {
		return err
	}
	null := new(nullServer)
	null.client, err = clientcore.New(config)
	if err != nil {
		return err
	}
	null.addNode("", "", unix.S_IFDIR|0o555, nil)
	connection, err := fusedevice.Mount(directory, true)
	if err != nil {
		return err
	}
	runtimeconfig.LimitMountProcessors()
	server, err := fusedevice.NewServer(connection.Device, clientcore.DefaultTimeout, null.handleRequest)
	if err == nil {
		runtimeconfig.AddMountProcessors()
		ctx, stop := signal.NotifyContext(context.Background(), unix.SIGTERM, unix.SIGINT)
		defer stop()
		context.AfterFunc(ctx, server.Stop)
		fmt.Println("mounted")
		err = server.Serve()
	}
	return errors.Join(err, fusedevice.Unmount(directory))
}
