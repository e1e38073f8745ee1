package clientcore

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"tierstore.example/tierstore/internal/base/codec"
	"tierstore.example/tierstore/internal/rpc/clientwire"
)

// The methods of this file pass a mount's work in progress to another process on the same host.
// Their encodings are part of the mount's handover format, whose version must change with them.

// CodeState is for the handover of a mount.
func (v *Value) CodeState(c *codec.Coder) { v.segments.Code(c) }

// CodeState is for the handover of a mount. A decoded object has no validity.
func (o *Object) CodeState(c *codec.Coder) {
	codec.String(c, &o.Key)
	o.Code(c)
	codec.Bytes(c, &o.Data)
	codec.Int(c, &o.offset)
	o.layout.Code(c)
	codec.Bool(c, &o.isPinned)
	if c.IsDecoding() {
		o.Data = bytes.Clone(o.Data)
	}
}

// CodeState is for the handover of a mount. It omits the mutations and the advisory lock.
func (t *Tx) CodeState(c *codec.Coder) {
	codec.Messages(c, &t.transaction.Conditions)
	codec.Map(c, &t.versions, func(key *string, version *Version) {
		codec.String(c, key)
		codec.Uint(c, version)
	})
	codec.Bool(c, &t.isFinished)
}

// TryFreeze keeps the upload unchanged for CodeState until thaw is called. It returns nil
// while a request is in flight.
func (u *Uploader) TryFreeze() (thaw func()) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	isInFlight := func(block *clientwire.Segment) bool { return block.Length == 0 }
	switch {
	case u.staging == nil || u.getError() != nil:
		return func() {}
	case slices.ContainsFunc(u.blocks, isInFlight) || !u.staging.mutex.TryLock():
		return nil
	}
	return u.staging.mutex.Unlock
}

// CodeState is for the handover of a mount. It decodes into a new Uploader, which continues the upload.
func (u *Uploader) CodeState(c *codec.Coder) {
	failure, hasStaging := "", u.staging != nil
	if u.getError() != nil {
		failure = u.getError().Error()
	}
	codec.String(c, &failure)
	if failure != "" {
		u.cancel(fmt.Errorf("%s: %w", failure, ErrUnavailable))
		return
	}
	codec.Bytes(c, &u.buffer)
	codec.Int(c, &u.size)
	codec.Slice(c, &u.blocks, codec.Optional[clientwire.Segment])
	codec.Bool(c, &hasStaging)
	if !hasStaging {
		return
	}
	if c.IsDecoding() {
		u.staging = new(staging)
		defer func() { go u.runStaging() }()
	}
	codec.String(c, &u.staging.key)
	u.staging.info.Code(c)
	codec.Each(c, codeWallTime, &u.staging.frozenUntil, &u.staging.stagedAt)
}

func codeWallTime(c *codec.Coder, value *time.Time) {
	milliseconds := value.UnixMilli()
	codec.Int(c, &milliseconds)
	if c.IsDecoding() {
		*value = time.UnixMilli(milliseconds)
	}
}
