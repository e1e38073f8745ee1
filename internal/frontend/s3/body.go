package s3

import (
	"bytes"
	"cmp"
	"crypto/md5"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"hash"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"tierstore.example/tierstore/internal/frontend/s3record"
)

// body is a decoded request body. Read returns io.EOF only after the length,
// signatures and digests have all matched.
type body struct {
	request    *request
	source     io.Reader
	chunks     *chunkedReader
	controller *http.ResponseController
	timeout    time.Duration
	// expectedSize is -1 if the request does not declare it.
	size, expectedSize          int64
	md5Hash, sha256Hash         hash.Hash
	expectedMD5, expectedSHA256 []byte
	checksumHash                hash.Hash
	// checksum has the declared value until io.EOF, and then the computed one.
	checksum     s3record.Checksum
	isInTrailer  bool
	hashesWriter io.Writer
	err          error
}

// openBody prepares to verify the body. If checksumDescribesBody, it computes the
// checksum that the request declares, or else that of defaultAlgorithmName.
func (r *request) openBody(checksumDescribesBody bool, defaultAlgorithmName string) (*body, error) {
	b := &body{request: r, source: r.Body, controller: http.NewResponseController(r.writer), expectedSize: r.ContentLength, md5Hash: md5.New()}
	b.timeout = r.bodyTimeout
	if err := b.prepareDecoding(r.Header, r.signature); err != nil {
		return nil, err
	}
	if size := r.Header.Get("X-Amz-Decoded-Content-Length"); b.chunks == nil && size != "" && size != strconv.FormatInt(r.ContentLength, 10) {
		return nil, newError(codeInvalidRequest, "x-amz-decoded-content-length=%s needs a STREAMING mode in x-amz-content-sha256", size)
	}
	if values, found := r.Header["Content-Md5"]; found {
		var err error
		b.expectedMD5, err = base64.StdEncoding.DecodeString(values[0])
		if err != nil || len(b.expectedMD5) != md5.Size {
			return nil, newError(codeInvalidDigest, "Content-MD5 is %q, expected %d bytes in base64", values[0], md5.Size)
		}
	}
	if checksumDescribesBody {
		if err := b.prepareChecksum(r.Header, defaultAlgorithmName); err != nil {
			return nil, err
		}
	}
	writers := []io.Writer{b.md5Hash}
	for _, optionalHash := range []hash.Hash{b.sha256Hash, b.checksumHash} {
		if optionalHash != nil {
			writers = append(writers, optionalHash)
		}
	}
	b.hashesWriter = io.MultiWriter(writers...)
	return b, nil
}

func (b *body) prepareDecoding(header http.Header, s *signature) (err error) {
	switch s.payloadHash {
	case payloadUnsigned:
	case payloadUnsignedTrailer, payloadSignedChunks, payloadSignedTrailer:
		b.chunks = newChunkedReader(b.source, s)
		b.source, b.expectedSize = b.chunks, -1
		if text := header.Get("X-Amz-Decoded-Content-Length"); text != "" {
			b.expectedSize, err = strconv.ParseInt(text, 10, 64)
			if err != nil || b.expectedSize < 0 {
				return newError(codeInvalidArgument, "x-amz-decoded-content-length is %q, expected a non-negative integer", text)
			}
		}
	default:
		b.expectedSHA256, err = hex.DecodeString(s.payloadHash)
		if err != nil || len(b.expectedSHA256) != sha256.Size {
			return newError(codeInvalidArgument, "x-amz-content-sha256 is %q, expected a SHA-256 digest or a payload mode", s.payloadHash)
		}
		b.sha256Hash = sha256.New()
	}
	return nil
}

func (b *body) prepareChecksum(header http.Header, defaultAlgorithmName string) (err error) {
	b.checksum, err = parseChecksumHeader(header)
	if err != nil {
		return err
	}
	if trailerName := header.Get("X-Amz-Trailer"); trailerName != "" {
		if b.chunks == nil || b.checksum.Value != "" {
			return newError(codeInvalidRequest, "x-amz-trailer=%q needs a STREAMING payload and no checksum header", trailerName)
		}
		b.checksum.AlgorithmName, b.isInTrailer = strings.TrimPrefix(http.CanonicalHeaderKey(trailerName), checksumHeaderPrefix), true
	}
	if name := header.Get(sdkChecksumAlgorithmHeader); name != "" && b.checksum.AlgorithmName == "" {
		return newError(codeInvalidRequest, "x-amz-sdk-checksum-algorithm is %q, but no x-amz-checksum-* header or x-amz-trailer has the checksum", name)
	}
	b.checksum.AlgorithmName = cmp.Or(b.checksum.AlgorithmName, header.Get(checksumAlgorithmHeader), defaultAlgorithmName)
	if b.checksum.AlgorithmName == "" {
		return nil
	}
	for _, name := range []string{sdkChecksumAlgorithmHeader, checksumAlgorithmHeader} {
		if value := header.Get(name); value != "" && !strings.EqualFold(value, b.checksum.AlgorithmName) {
			return newError(codeInvalidRequest, "%s is %q, but the checksum is a %s", strings.ToLower(name), value, strings.ToUpper(b.checksum.AlgorithmName))
		}
	}
	algorithm, err := findChecksumAlgorithm(b.checksum.AlgorithmName)
	if err == nil {
		b.checksum.AlgorithmName, b.checksumHash = algorithm.name, algorithm.newHash()
	}
	return err
}

// Read fills buffer, so that a client which sends a few bytes at a time counts as slow.
func (b *body) Read(buffer []byte) (count int, _ error) {
	if b.err != nil {
		return 0, b.err
	}
	b.request.waitForClient(func() {
		for count < len(buffer) && b.err == nil {
			count += b.readOnce(buffer[count:])
		}
	})
	isComplete := errors.Is(b.err, io.EOF)
	if b.err != nil && !isComplete {
		// A failed read ends the request's context, so a write of the bytes would hide the cause.
		return 0, b.err
	}
	if isComplete {
		b.err = cmp.Or(b.request.resumeAfterBody(), b.err)
	} else {
		b.err = b.request.resume()
	}
	return count, b.err
}

// readOnce sets b.err.
func (b *body) readOnce(buffer []byte) int {
	deadline := time.Now().Add(b.timeout)
	// This fails only on a closed connection, which the read reports.
	_ = b.controller.SetReadDeadline(deadline)
	count, err := b.source.Read(buffer)
	b.size += int64(count)
	_, _ = b.hashesWriter.Write(buffer[:count]) // Hashes never fail.
	_, isAPIError := errors.AsType[*apiError](err)
	switch {
	case b.expectedSize >= 0 && (b.size > b.expectedSize || errors.Is(err, io.EOF) && b.size < b.expectedSize):
		b.err = newError(codeIncompleteBody, "the body does not have the declared %d bytes", b.expectedSize)
	case errors.Is(err, io.EOF):
		b.err = b.verifyDigests()
	case err != nil && !time.Now().Before(deadline):
		b.err = newError(codeRequestTimeout, "the body stalled for %v after %d bytes", b.timeout, b.size)
	case err == nil || isAPIError:
		b.err = err
	default:
		b.err = newError(codeIncompleteBody, "read body after %d bytes: %v", b.size, err)
	}
	if errors.Is(err, io.EOF) {
		// net/http now watches for a disconnect, and a deadline would look like one. After
		// another error it reads the rest of the body before it responds, which needs the deadline.
		_ = b.controller.SetReadDeadline(time.Time{})
	}
	return count
}

// verifyDigests returns io.EOF if every declared digest matches.
func (b *body) verifyDigests() error {
	if b.sha256Hash != nil && !bytes.Equal(b.sha256Hash.Sum(nil), b.expectedSHA256) {
		return newError(codeContentSHA256Mismatch, "the body has SHA-256 %x, expected %x", b.sha256Hash.Sum(nil), b.expectedSHA256)
	}
	if b.expectedMD5 != nil && !bytes.Equal(b.md5Hash.Sum(nil), b.expectedMD5) {
		return newError(codeBadDigest, "the body has MD5 %x, expected %x", b.md5Hash.Sum(nil), b.expectedMD5)
	}
	if b.chunks != nil {
		for name := range b.chunks.trailer {
			if !b.isInTrailer || !strings.EqualFold(name, checksumHeaderPrefix+b.checksum.AlgorithmName) {
				return newError(codeInvalidRequest, "x-amz-trailer does not declare the trailer %.40q", strings.ToLower(name))
			}
		}
	}
	if b.checksumHash == nil {
		return io.EOF
	}
	expected := b.checksum.Value
	if b.isInTrailer {
		expected = b.chunks.trailer.Get(checksumHeaderPrefix + b.checksum.AlgorithmName)
	}
	b.checksum.Value = base64.StdEncoding.EncodeToString(b.checksumHash.Sum(nil))
	if (b.isInTrailer || expected != "") && expected != b.checksum.Value {
		return newError(codeBadDigest, "the body has %s %q, expected %q", b.checksum.AlgorithmName, b.checksum.Value, expected)
	}
	return io.EOF
}

// readAll returns a verified body of at most limit bytes.
func (b *body) readAll(limit int64) ([]byte, error) {
	if b.expectedSize <= limit {
		buffer := bytes.NewBuffer(make([]byte, 0, min(max(b.expectedSize, 0), maxBufferedSize)+bytes.MinRead))
		defer b.request.setShrink(func() (int64, error) { return int64(buffer.Cap()), nil })()
		if count, err := buffer.ReadFrom(io.LimitReader(b, limit+1)); count <= limit {
			return buffer.Bytes(), err
		}
	}
	return nil, newError(codeEntityTooLarge, "the body exceeds %d bytes", limit)
}

// copyTo writes the body through a small buffer, so that shrink can free the memory of writer during a read.
func (b *body) copyTo(writer io.Writer, shrink func() (int64, error)) error {
	defer b.request.setShrink(func() (int64, error) {
		size, err := shrink()
		return pieceSize + size, err
	})()
	piece, _ := pieces.Get().(*[pieceSize]byte)
	defer pieces.Put(piece)
	// The wrapper hides a ReadFrom of writer.
	_, err := io.CopyBuffer(struct{ io.Writer }{writer}, b, piece[:])
	return err
}
