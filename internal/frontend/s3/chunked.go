package s3

import (
	"bufio"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"hash"
	"io"
	"net/http"
	"strconv"
	"strings"
)

const maxTrailerLineCount = 16

// chunkedReader decodes the aws-chunked content encoding. It returns a chunk's
// bytes before it has verified the chunk's signature, so the caller must
// discard everything unless it reads io.EOF.
type chunkedReader struct {
	source *bufio.Reader
	// signature and chunkHash are nil if the chunks are unsigned.
	signature *signature
	chunkHash hash.Hash
	// previousSignature is the last verified link of the signature chain.
	previousSignature, chunkSignature string
	remainingBytes                    int64
	isInChunk                         bool
	// trailer is complete once Read has returned io.EOF.
	trailer http.Header
	err     error
}

func newChunkedReader(source io.Reader, s *signature) *chunkedReader {
	reader := &chunkedReader{source: bufio.NewReader(source), trailer: http.Header{}}
	if s.payloadHash != payloadUnsignedTrailer {
		reader.signature, reader.chunkHash, reader.previousSignature = s, sha256.New(), s.value
	}
	return reader
}

func (r *chunkedReader) Read(buffer []byte) (int, error) {
	if r.err == nil && r.remainingBytes == 0 {
		r.err = r.startChunk()
	}
	if r.err != nil {
		return 0, r.err
	}
	count, err := r.source.Read(buffer[:min(int64(len(buffer)), r.remainingBytes)])
	r.remainingBytes -= int64(count)
	if r.chunkHash != nil {
		r.chunkHash.Write(buffer[:count])
	}
	if err != nil {
		r.err = newError(codeIncompleteBody, "read aws-chunked data with %d bytes of the chunk remaining: %v", r.remainingBytes, err)
	}
	return count, r.err
}

// readLine returns the next line, whose length the buffer size bounds.
func (r *chunkedReader) readLine() (string, error) {
	line, err := r.source.ReadSlice('\n')
	return strings.TrimRight(string(line), "\r\n"), err
}

// startChunk ends the current chunk and reads the next one's header. After the
// last chunk it reads the trailer and returns io.EOF.
func (r *chunkedReader) startChunk() error {
	if r.isInChunk {
		line, err := r.readLine()
		if err != nil || line != "" {
			return newError(codeIncompleteBody, "aws-chunked data is followed by %.20q, expected CRLF", line)
		}
		if err := r.verifyChunk(); err != nil {
			return err
		}
	}
	line, readErr := r.readLine()
	sizeText, chunkSignature, _ := strings.Cut(line, ";chunk-signature=")
	size, err := strconv.ParseUint(sizeText, 16, 62)
	if readErr != nil || err != nil {
		return newError(codeIncompleteBody, "aws-chunked header is %.40q, expected a hexadecimal size and CRLF", sizeText)
	}
	r.remainingBytes, r.chunkSignature, r.isInChunk = int64(size), chunkSignature, true
	if size > 0 {
		return nil
	}
	if err := r.verifyChunk(); err != nil {
		return err
	}
	return r.readTrailer()
}

func (r *chunkedReader) verifyChunk() error {
	if r.signature == nil {
		return nil
	}
	content := r.previousSignature + "\n" + emptySHA256 + "\n" + hex.EncodeToString(r.chunkHash.Sum(nil))
	if !r.signature.isValid(r.chunkSignature, "-PAYLOAD", content) {
		return newError(codeSignatureDoesNotMatch, "a chunk signature does not match the chunk")
	}
	r.previousSignature = r.chunkSignature
	r.chunkHash.Reset()
	return nil
}

// readTrailer consumes the rest of the body. It skips empty lines, because SDKs
// differ in where they put them.
func (r *chunkedReader) readTrailer() error {
	var signedText, trailerSignature string
	for range maxTrailerLineCount {
		line, err := r.readLine()
		if name, value, _ := strings.Cut(line, ":"); name == "x-amz-trailer-signature" {
			trailerSignature = strings.TrimSpace(value)
		} else if line != "" {
			r.trailer.Set(name, strings.TrimSpace(value))
			signedText += line + "\n"
		}
		if errors.Is(err, io.EOF) {
			return r.verifyTrailer(signedText, trailerSignature)
		}
		if err != nil {
			return newError(codeIncompleteBody, "read aws-chunked trailer: %v", err)
		}
	}
	return newError(codeInvalidRequest, "aws-chunked trailer has more than %d lines", maxTrailerLineCount)
}

func (r *chunkedReader) verifyTrailer(signedText, trailerSignature string) error {
	if r.signature == nil || r.signature.payloadHash == payloadSignedChunks && signedText == "" {
		return io.EOF
	}
	digest := sha256.Sum256([]byte(signedText))
	if !r.signature.isValid(trailerSignature, "-TRAILER", r.previousSignature+"\n"+hex.EncodeToString(digest[:])) {
		return newError(codeSignatureDoesNotMatch, "the trailer signature does not match the trailer")
	}
	return io.EOF
}
