package mount

import (
	"errors"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/client"
)

// maxConditionBytes bounds a transaction's byte-range conditions. Further reads
// are conditioned on the version.
const maxConditionBytes = 256 << 10

// bufferedDescriptor has the methods of a descriptor whose close commits nothing.
type bufferedDescriptor struct {
	view *view
	key  string
}

func (d *bufferedDescriptor) stat(r *request) (entry, error) { return d.view.stat(r, d.key) }
func (d *bufferedDescriptor) update(r *request, edit editor) (entry, error) {
	return d.view.update(r, d.key, edit)
}
func (*bufferedDescriptor) flush(*request, uint64) error { return nil }
func (*bufferedDescriptor) sync(*request) error          { return nil }
func (*bufferedDescriptor) release()                     {}

// viewFile is a file in a transaction. It is stale once its name is removed.
type viewFile struct {
	bufferedDescriptor
	object *viewObject
	// created tells the file from a later one under the same name.
	created *client.Info
}

func (t *view) open(r *request, key string, flags uint32) (descriptor, entry, error) {
	if t.isControlKey(key) {
		return &controlFile{bufferedDescriptor{t, key}}, t.getControlEntry(), nil
	}
	observed, err := t.lockExistingObject(r, key)
	if err != nil {
		return nil, entry{}, err
	}
	defer t.mutex.unlock()
	current := t.newEntry(observed)
	if err := checkOpen(&r.Caller, key, &current.Info, flags); err != nil {
		return nil, entry{}, err
	}
	if flags&unix.O_TRUNC != 0 {
		changes, err := t.prepareDraft(r, observed, true)
		if err == nil {
			err = t.checkWrite(changes.truncate(r, 0))
		}
		if err != nil {
			return nil, entry{}, err
		}
	}
	return &viewFile{bufferedDescriptor{t, key}, observed, observed.created}, current, nil
}

func (t *view) create(r *request, key string, attributes client.Attributes, _ uint32) (descriptor, entry, error) {
	created, err := t.add(r, key, attributes, nil)
	if err == nil {
		err = t.lockUnfinished(r)
	}
	if err != nil {
		return nil, entry{}, err
	}
	defer t.mutex.unlock()
	observed := t.objects[key]
	return &viewFile{bufferedDescriptor{t, key}, observed, observed.created}, created, nil
}

func (t *view) readLink(r *request, key string) ([]byte, error) {
	observed, err := t.lockExistingObject(r, key)
	if err != nil {
		return nil, err
	}
	defer t.mutex.unlock()
	return t.readObject(r, observed, 0, unix.PathMax)
}

// readCommitted takes the bytes from the file's lookup while that is fresh.
func (t *view) readCommitted(r *request, key string, offset, length int64, isRangeCondition bool) (client.Object, error) {
	if recent := t.volume.getRecent(key); recent.isFresh() && recent.Exists() && recent.isComplete() {
		result := recent.Object
		if result.Data = getRange(recent.Data, offset, length); isRangeCondition && length > 0 && int64(len(result.Data)) == length {
			t.tx.Require(client.IfBytes(key, offset, result.Data))
			return result, nil
		}
		if isUsed, err := t.tx.UseIfFresh(lazyContext{r}, &recent.Object); isUsed || err != nil {
			return result, err
		}
	}
	t.volume.readCount.Add(1)
	if isRangeCondition {
		return t.tx.GetRange(r.GetContext(), key, offset, length)
	}
	return t.tx.Read(r.GetContext(), client.ReadRequest{Key: key, Offset: offset, Length: length})
}

// readBase reads committed bytes and conditions the transaction on them: on the
// range if it lies inside the file, and otherwise on the version.
func (t *view) readBase(r *request, observed *viewObject, offset, length int64) ([]byte, error) {
	if observed.content != nil {
		return getRange(observed.content, offset, length), nil
	}
	isInside := offset+length <= observed.base.Size && t.conditionBytes+length <= maxConditionBytes
	if isInside {
		t.conditionBytes += length
	}
	result, err := t.readCommitted(r, observed.key, offset, length, isInside)
	isChanged := observed.isVersionObserved && result.Version != observed.base.Version ||
		observed.isSizeObserved && result.Size != observed.base.Size
	if errors.Is(err, client.ErrNotFound) || errors.Is(err, client.ErrConflict) || err == nil && isChanged {
		return nil, t.checkWrite(client.ErrConflict)
	} else if err != nil {
		return nil, err
	}
	observed.base = result.Info
	if !isInside && offset == 0 && int64(len(result.Data)) == result.Size && result.Size <= smallFileSize {
		observed.content, observed.isVersionObserved = append([]byte{}, result.Data...), true
	}
	return result.Data, nil
}

func (t *view) readObject(r *request, observed *viewObject, offset, length int64) ([]byte, error) {
	changes := observed.draft
	if changes == nil {
		return t.readBase(r, observed, offset, length)
	}
	var base []byte
	if offset < changes.keptSize {
		var err error
		if base, err = t.readBase(r, observed, offset, min(length, changes.keptSize-offset)); err != nil {
			return nil, err
		}
	}
	return changes.read(r, offset, length, observed.base.Size, func(buffer []byte) error {
		copy(buffer, base)
		return nil
	})
}

func (f *viewFile) lock(r *request) error {
	err := f.view.lockUnfinished(r)
	if err == nil && (!f.object.exists() || f.object.created != f.created) {
		f.view.mutex.unlock()
		return unix.ESTALE
	}
	return err
}

// adaptConflict keeps EAGAIN from a non-blocking descriptor. A poller such as
// the Go runtime's would take it for "not ready" and wait forever.
func adaptConflict(err error, flags uint32) error {
	if flags&unix.O_NONBLOCK != 0 && errors.Is(err, client.ErrConflict) {
		return unix.ECANCELED
	}
	return err
}

func (f *viewFile) read(r *request, input *fuse.ReadIn) (err error) {
	if err := f.lock(r); err != nil {
		return err
	}
	defer f.view.mutex.unlock()
	r.Data, err = f.view.readObject(r, f.object, int64(input.Offset), int64(input.Size))
	return adaptConflict(err, input.Flags)
}

func (f *viewFile) write(r *request, input *fuse.WriteIn, data []byte) error {
	if err := f.lock(r); err != nil {
		return err
	}
	defer f.view.mutex.unlock()
	isAppend := input.Flags&unix.O_APPEND != 0
	changes, err := f.view.prepareDraft(r, f.object, !isAppend)
	if err != nil {
		// A transaction that lacks one of its writes must not commit.
		return f.view.checkWrite(err)
	}
	if isAppend {
		return f.view.checkWrite(changes.append(r, data))
	}
	return f.view.checkWrite(changes.write(r, int64(input.Offset), data))
}
