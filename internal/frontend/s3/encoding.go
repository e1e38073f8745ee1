package s3

import (
	"bytes"
	"compress/flate"
	"compress/zlib"
	"context"
	"crypto/md5"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/andybalholm/brotli"
	"github.com/maypok86/otter/v2"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/s3record"
)

// With a content record of format 1, a touch and a write leave the same attributes.
// Only the bytes then tell whether Content-Encoding still describes them.

const (
	maxCachedEncodingChecks = 4096
	maxDecoderWindowSize    = 16 << 20
	maxDecodedSize          = 64 << 20
)

// encodingSignatures has the first bytes of each encoding that defines them.
var encodingSignatures = map[string]string{"gzip": "\x1f\x8b\x08", "x-gzip": "\x1f\x8b\x08", "zstd": "\x28\xb5\x2f\xfd"}

type decoderConstructor func(io.Reader) (io.Reader, error)

// encodingDecoders covers the other encodings that HTTP clients decode. They accept deflate with and without a zlib header.
var encodingDecoders = map[string][]decoderConstructor{
	"br": {func(source io.Reader) (io.Reader, error) { return brotli.NewReader(source), nil }},
	"deflate": {
		func(source io.Reader) (io.Reader, error) { return zlib.NewReader(source) },
		func(source io.Reader) (io.Reader, error) { return flate.NewReader(source), nil },
	},
}

type objectVersion struct {
	key     string
	version clientcore.Version
}

// readCurrentAttributes is s3record.GetCurrentAttributes, which also omits an encoding that the bytes of stored no longer have.
func (r *request) readCurrentAttributes(stored *clientcore.Object) ([]clientcore.ExtendedAttribute, error) {
	attributes := s3record.GetCurrentAttributes(&stored.Info)
	encodings, isLabeled := stored.GetExtended(s3record.EncodingAttributeName)
	if !isLabeled {
		return attributes, nil
	}
	record, found := s3record.DecodeRecord(&stored.Info)
	if !found || !record.IsFormat1 || record.AppliesTo(&stored.Info) || stored.ModifyTime == record.ChangeTime {
		return attributes, nil
	}
	isEncoded, err := r.hasEncodingSignature(stored, encodings)
	if err == nil && !isEncoded {
		isEncoded, err = r.awaitEncodingCheck(*stored, &record, getOutermostEncoding(encodings))
	}
	if err != nil || isEncoded {
		return attributes, err
	}
	return slices.DeleteFunc(slices.Clone(attributes), func(attribute clientcore.ExtendedAttribute) bool {
		return attribute.Name == s3record.EncodingAttributeName
	}), nil
}

// hasEncodingSignature reports whether stored starts with the signature of the last of encodings, which is the outermost.
func (r *request) hasEncodingSignature(stored *clientcore.Object, encodings string) (bool, error) {
	expected, isKnown := encodingSignatures[getOutermostEncoding(encodings)]
	if !isKnown {
		return false, nil
	}
	var actual bytes.Buffer
	err := r.streamRange(&actual, stored, 0, int64(len(expected)))
	return actual.String() == expected, err
}

func getOutermostEncoding(encodings string) string {
	return strings.ToLower(strings.TrimSpace(encodings[strings.LastIndexByte(encodings, ',')+1:]))
}

// awaitEncodingCheck is hasEncoding once for each version. The comparison outlasts the request, so that
// the retry of a client whose timeout is too short for a large object finds the result.
func (r *request) awaitEncodingCheck(stored clientcore.Object, record *s3record.Record, encoding string) (bool, error) {
	defer r.excludeFromAge(time.Now())
	detached := &request{Request: r.WithContext(r.tasksCtx), Server: r.Server}
	compare := func(context.Context, objectVersion) (bool, error) {
		return detached.hasEncoding(&stored, record, encoding)
	}
	return r.encodingChecks.Get(r.tasksCtx, objectVersion{stored.Key, stored.Version}, otter.LoaderFunc[objectVersion, bool](compare))
}

// hasEncoding reports whether the bytes of stored, which lack a signature of encoding, have that encoding.
func (r *request) hasEncoding(stored *clientcore.Object, record *s3record.Record, encoding string) (bool, error) {
	isMatch, err := r.matchesETag(stored, record)
	// The ETag of a copied part was no digest of its bytes, so the mismatch of a multipart ETag proves nothing.
	if isMatch || err != nil || !strings.Contains(record.ETag, "-") || encodingSignatures[encoding] != "" {
		return isMatch, err
	}
	decoders, canDecode := encodingDecoders[encoding]
	if !canDecode {
		return true, nil
	}
	for _, newDecoder := range decoders {
		if isValid, err := r.canDecode(stored, newDecoder); isValid || err != nil {
			return isValid, err
		}
	}
	return false, nil
}

// canDecode reports whether a decoder accepts stored up to its end, or up to maxDecodedSize bytes of output.
func (r *request) canDecode(stored *clientcore.Object, newDecoder decoderConstructor) (bool, error) {
	release, err := r.acquireTransferSlot(streamCost + maxDecoderWindowSize)
	if err != nil {
		return false, err
	}
	defer release()
	reader := r.store.NewReader(r.Context(), *stored)
	defer reader.Close()
	reader.LimitReadAhead(0)
	source := &errorRecordingReader{Reader: reader}
	decoder, err := newDecoder(source)
	if err == nil {
		_, err = io.Copy(io.Discard, io.LimitReader(decoder, maxDecodedSize))
	}
	return err == nil, source.err
}

// errorRecordingReader separates a failure to read from the failure of a decoder that follows it.
type errorRecordingReader struct {
	io.Reader
	err error
}

func (r *errorRecordingReader) Read(buffer []byte) (int, error) {
	count, err := r.Reader.Read(buffer)
	if err != nil && !errors.Is(err, io.EOF) {
		r.err = err
	}
	return count, err
}

// matchesETag reports whether the bytes of stored have the ETag of record.
func (r *request) matchesETag(stored *clientcore.Object, record *s3record.Record) (bool, error) {
	parts := slices.Collect(record.IterateParts(0))
	if len(parts) == 0 {
		parts = []s3record.Part{{Size: stored.Size}}
	}
	if last := parts[len(parts)-1]; last.Offset+last.Size != stored.Size {
		return false, nil
	}
	digested := make([]completedPart, len(parts))
	for index, part := range parts {
		hash := md5.New()
		if err := r.streamRange(hash, stored, part.Offset, part.Size); err != nil {
			return false, fmt.Errorf("compare key %q with its ETag %s: %w", stored.Key, record.ETag, err)
		}
		digested[index].ETag = hex.EncodeToString(hash.Sum(nil))
	}
	if len(record.PartRuns) == 0 {
		return digested[0].ETag == record.ETag, nil
	}
	return computeMultipartETag(digested) == record.ETag, nil
}
