package volume

import (
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/mount/fstree"
	"tierstore.example/tierstore/internal/frontend/mount/fusedevice"
	"tierstore.example/tierstore/internal/frontend/mount/kernelcache"
	"tierstore.example/tierstore/internal/frontend/mount/readpass"
)

// GetOpenedFile returns nil unless open, which may be nil, is a descriptor of the volume.
func GetOpenedFile(open *kernelcache.OpenFile) *File {
	if open != nil {
		if h, isHandle := open.Descriptor.(*Handle); isHandle {
			return h.File.Load()
		}
	}
	return nil
}

// AdaptHandle implements kernelcache.Trees.AdaptHandle.
func AdaptHandle(opened fstree.Descriptor) kernelcache.Handle {
	if h, isHandle := opened.(*Handle); isHandle {
		return cachedHandle{h}
	}
	return nil
}

// cachedHandle implements kernelcache.Handle.
type cachedHandle struct{ handle *Handle }

func (h cachedHandle) GetOpenerThreadID() uint32            { return h.handle.OpenerThreadID }
func (h cachedHandle) GetPass() *readpass.Pass              { return &h.handle.Pass }
func (h cachedHandle) GetPageState() *kernelcache.PageState { return &h.handle.pageState }
func (h cachedHandle) GetContent() kernelcache.Content      { return fileContent{h.handle.File.Load()} }

// fileContent implements kernelcache.Content.
type fileContent struct{ file *File }

func (c fileContent) IsDirty() bool                     { return c.file.isDirty.Load() }
func (c fileContent) HasRewrites() bool                 { return len(c.file.FindRewrites()) > 0 }
func (c fileContent) GetLocation() (string, uint64)     { return c.file.GetLocation() }
func (c fileContent) GetPublishedInfo() clientcore.Info { return c.file.GetPublishedInfo() }
func (c fileContent) FollowRename(w waiter)             { _, _ = c.file.resolve(w, c.file.volume.Store.Fetch) }

func (c fileContent) ApplyChanges(committed clientcore.Info) clientcore.Info {
	return c.file.applyWriteBufferSize(committed)
}

// pageSource implements kernelcache.PageSource.
type pageSource struct {
	request *request
	handle  *Handle
}

func (s pageSource) FetchCurrent() (*fstree.Record, error) {
	return s.handle.fetchCurrent(s.request, s.handle.File.Load())
}

func (s pageSource) ReadChosen(read *readpass.Read, choose versionChooser) ([]byte, readpass.Source, error) {
	source, err := s.handle.readChosen(s.request, read, choose)
	return s.request.Data, source, err
}

func (s pageSource) ReadVersion(version *fstree.Record, requested readpass.Range) ([]byte, error) {
	return s.handle.readVersion(fstree.LazyContext{Waiter: s.request}, s.request, version, requested)
}

// FillPages serves a request for the page cache.
func (h *Handle) FillPages(r *request, cache *kernelcache.Cache, open *kernelcache.OpenFile) error {
	read := h.newRead(r)
	read.HasDirectFlag = fusedevice.GetInput[fuse.ReadIn](r).Flags&unix.O_DIRECT != 0
	data, finish, err := cache.ReadPages(Caller{r}, open, &read, pageSource{r, h})
	releaseData := r.ReleaseData
	r.Data, r.ReleaseData = data, func() {
		if releaseData != nil {
			releaseData()
		}
		finish()
	}
	return err
}
