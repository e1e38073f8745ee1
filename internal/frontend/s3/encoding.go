package s3

import (
	"bytes"
	"context"
	"crypto/md5"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/maypok86/otter/v2"

	"tierstore.example/tierstore/internal/clientcore"
)

// With a content record of format 1, a touch and a write leave the same attributes.
// Only the bytes then tell whether Content-Encoding still describes them.

const maxCachedETagMatches = 4096

// encodingSignatures has the first bytes of each encoding that defines them.
var encodingSignatures = map[string]string{"gzip": "\x1f\x8b\x08", "x-gzip": "\x1f\x8b\x08", "zstd": "\x28\xb5\x2f\xfd"}

type objectVersion struct {
	key     string
	version clientcore.Version
}

// readCurrentAttributes is getCurrentAttributes, which also omits an encoding that the bytes of stored no longer have.
func (r *request) readCurrentAttributes(stored *clientcore.Object) ([]clientcore.ExtendedAttribute, error) {
	attributes := getCurrentAttributes(&stored.Info)
	encodings, hasEncoding := stored.GetExtended(encodingAttributeName)
	if !hasEncoding {
		return attributes, nil
	}
	record, found := decodeContentRecord(&stored.Info)
	if !found || !record.isFormat1 || record.appliesTo(&stored.Info) || stored.ModifyTime == record.changeTime {
		return attributes, nil
	}
	isEncoded, err := r.hasEncodingSignature(stored, encodings)
	if err == nil && !isEncoded {
		isEncoded, err = r.awaitETagMatch(*stored, &record)
	}
	if err != nil || isEncoded {
		return attributes, err
	}
	return slices.DeleteFunc(slices.Clone(attributes), func(attribute clientcore.ExtendedAttribute) bool {
		return attribute.Name == encodingAttributeName
	}), nil
}

// hasEncodingSignature reports whether stored starts with the signature of the last of encodings, which is the outermost.
func (r *request) hasEncodingSignature(stored *clientcore.Object, encodings string) (bool, error) {
	expected, isKnown := encodingSignatures[strings.ToLower(strings.TrimSpace(encodings[strings.LastIndexByte(encodings, ',')+1:]))]
	if !isKnown {
		return false, nil
	}
	var actual bytes.Buffer
	err := r.streamRange(&actual, stored, 0, int64(len(expected)))
	return actual.String() == expected, err
}

// awaitETagMatch is matchesETag once for each version. The comparison outlasts the request, so that
// the retry of a client whose timeout is too short for a large object finds the result.
func (r *request) awaitETagMatch(stored clientcore.Object, record *contentRecord) (bool, error) {
	defer r.excludeFromAge(time.Now())
	detached := &request{Request: r.WithContext(r.tasksCtx), Server: r.Server}
	compare := func(context.Context, objectVersion) (bool, error) { return detached.matchesETag(&stored, record) }
	return r.etagMatches.Get(r.tasksCtx, objectVersion{stored.Key, stored.Version}, otter.LoaderFunc[objectVersion, bool](compare))
}

// matchesETag reports whether the bytes of stored have the ETag of record.
func (r *request) matchesETag(stored *clientcore.Object, record *contentRecord) (bool, error) {
	parts := slices.Collect(record.iterateParts(0))
	if len(parts) == 0 {
		parts = []objectPart{{size: stored.Size}}
	}
	if last := parts[len(parts)-1]; last.offset+last.size != stored.Size {
		return false, nil
	}
	digested := make([]completedPart, len(parts))
	for index, part := range parts {
		hash := md5.New()
		if err := r.streamRange(hash, stored, part.offset, part.size); err != nil {
			return false, fmt.Errorf("compare key %q with its ETag %s: %w", stored.Key, record.etag, err)
		}
		digested[index].ETag = hex.EncodeToString(hash.Sum(nil))
	}
	if len(record.partRuns) == 0 {
		return digested[0].ETag == record.etag, nil
	}
	return computeMultipartETag(digested) == record.etag, nil
}
