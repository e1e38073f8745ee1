package mount

import (
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/fusedevice"
	"tierstore.example/tierstore/internal/frontend/mount/kernelcache"
	"tierstore.example/tierstore/internal/frontend/mount/readpass"
)

func (fs *fileSystem) getTrees() kernelcache.Trees {
	return kernelcache.Trees{
		Volume: fs.volume, Views: fs.transactions,
		Prefix: fs.volume.store.Prefix, ViewsName: TransactionDirectoryName, ViewsFileID: fs.transactions.info.FileID,
		OnDirectoryMove: fs.volume.moveOpenFiles,
		AdaptHandle: func(opened fstree.Descriptor) kernelcache.Handle {
			if h, isHandle := opened.(*handle); isHandle {
				return cachedHandle{h}
			}
			return nil
		},
		IsControlFile: func(opened fstree.Descriptor) bool {
			_, isControl := opened.(*controlFile)
			return isControl
		},
	}
}

// getOpenedFile returns nil unless open, which may be nil, is a descriptor of the volume.
func getOpenedFile(open *kernelcache.OpenFile) *file {
	if open != nil {
		if h, isHandle := open.Descriptor.(*handle); isHandle {
			return h.file.Load()
		}
	}
	return nil
}

// cachedHandle implements kernelcache.Handle.
type cachedHandle struct{ handle *handle }

func (h cachedHandle) GetOpenerThreadID() uint32            { return h.handle.openerThreadID }
func (h cachedHandle) GetPass() *readpass.Pass              { return &h.handle.pass }
func (h cachedHandle) GetPageState() *kernelcache.PageState { return &h.handle.pageState }
func (h cachedHandle) GetContent() kernelcache.Content      { return fileContent{h.handle.file.Load()} }

// fileContent implements kernelcache.Content.
type fileContent struct{ file *file }

func (c fileContent) IsDirty() bool                     { return c.file.isDirty.Load() }
func (c fileContent) HasRewrites() bool                 { return len(c.file.findRewrites()) > 0 }
func (c fileContent) GetLocation() (string, uint64)     { return c.file.getLocation() }
func (c fileContent) GetPublishedInfo() clientcore.Info { return c.file.getPublishedInfo() }
func (c fileContent) FollowRename(w waiter)             { _, _ = c.file.resolve(w, c.file.volume.store.Fetch) }

func (c fileContent) ApplyChanges(committed clientcore.Info) clientcore.Info {
	return c.file.applyWriteBufferSize(committed)
}

// pageSource implements kernelcache.PageSource.
type pageSource struct {
	request *request
	handle  *handle
}

func (s pageSource) FetchCurrent() (*fstree.Record, error) {
	return s.handle.fetchCurrent(s.request, s.handle.file.Load())
}

func (s pageSource) ReadChosen(read *readpass.Read, choose versionChooser) ([]byte, readpass.Source, error) {
	source, err := s.handle.readChosen(s.request, read, choose)
	return s.request.Data, source, err
}

func (s pageSource) ReadVersion(version *fstree.Record, requested readpass.Range) ([]byte, error) {
	return s.handle.readVersion(fstree.LazyContext{Waiter: s.request}, s.request, version, requested)
}

// fillPages serves a request for the page cache.
func (fs *fileSystem) fillPages(r *request, open *kernelcache.OpenFile, h *handle) error {
	read := h.newRead(r)
	read.HasDirectFlag = fusedevice.GetInput[fuse.ReadIn](r).Flags&unix.O_DIRECT != 0
	data, finish, err := fs.cache.ReadPages(caller{r}, open, &read, pageSource{r, h})
	releaseData := r.ReleaseData
	r.Data, r.ReleaseData = data, func() {
		if releaseData != nil {
			releaseData()
		}
		finish()
	}
	return err
}
