package kernelcache

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/readpass"
)

// transferCaller is a thread in a transfer that has started at offset 0.
type transferCaller struct{ readpass.Caller }

func (transferCaller) GetThreadID() uint32 { return 1 }

func (transferCaller) GetReadOffset() (int64, error) { return 0, nil }

// The first read has its reply, but its goroutine has yet to call finish.
func TestUnfinishedReadAffectsOnlyEarlierDescriptors(t *testing.T) {
	for name, isOpenedLater := range map[string]bool{"opened after the first read": true, "opened before it": false} {
		t.Run(name, func(t *testing.T) {
			cache, n := New(new(Table), Config{}), new(Node)
			openFile := func() *OpenFile {
				cache.nodes.lastID++
				return &OpenFile{ID: cache.nodes.lastID, Node: n, pass: new(readpass.Pass)}
			}
			servePages := func(open *OpenFile, version clientcore.Version) *clientcore.Object {
				content := &clientcore.Object{Info: clientcore.Info{FileID: 1, Version: version, Generation: version, Size: 4 * pageSize}, Data: make([]byte, 4*pageSize)}
				read := cache.beginPageRead(open, &readpass.Read{Range: readpass.Range{End: 2 * pageSize}, Caller: transferCaller{}, IsPageRead: true}, nil)
				require.NoError(t, read.read.Begin(open.pass))
				read.read.SetTransfer(&readpass.Transfer{Length: content.Size})
				read.data = content.Data[:read.End]
				read.read.Finish(readpass.Source{Version: content}, read.End)
				read.noteSharedPages(content, map[*OpenFile]bool{open: true})
				return content
			}
			first, second := openFile(), openFile()
			servePages(first, 2)
			if isOpenedLater {
				second = openFile()
			}
			content := servePages(second, 3)
			next := readpass.Read{Range: readpass.Range{Start: pageSize, End: 2 * pageSize}, Caller: transferCaller{}}
			require.NoError(t, next.Begin(second.pass))
			require.Equal(t, isOpenedLater, next.GetCallVersion() == content, "whether the next request continues on the version of the pages")
		})
	}
}
