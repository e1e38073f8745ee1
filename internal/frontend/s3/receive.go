package s3

import (
	"bytes"
	"encoding/hex"
	"encoding/xml"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/s3record"
)

const (
	// maxXMLSize fits 10,000 parts with checksums or 1,000 escaped keys.
	maxXMLSize = 8 << 20
	// maxXMLTagSize includes the text after the tag, and fits the longest key in character references.
	maxXMLTagSize      = 64 << 10
	maxXMLTagsPerEntry = 20
	// xmlCostFactor is about the most memory that decoding takes for each byte.
	xmlCostFactor = 32
)

// xmlElement is an element with any name and text.
type xmlElement struct {
	XMLName xml.Name
	Value   string `xml:",chardata"`
}

// checkXMLComplexity bounds what decoding data allocates.
func checkXMLComplexity(data []byte, maxEntryCount int) error {
	if count := bytes.Count(data, []byte("<")); count > maxEntryCount*maxXMLTagsPerEntry {
		return newError(codeMalformedXML, "the body has %d tags, too many for %d entries", count, maxEntryCount)
	}
	for tag := range bytes.SplitSeq(data, []byte("<")) {
		if len(tag) > maxXMLTagSize {
			return newError(codeMalformedXML, "an element of the body has %d bytes, limit %d", len(tag), maxXMLTagSize)
		}
	}
	return nil
}

// readXML decodes the body, a list of up to about maxEntryCount entries, into document.
func (r *request) readXML(document any, maxEntryCount int, checksumDescribesBody bool) error {
	b, err := r.openBody(checksumDescribesBody, "")
	if err != nil {
		return err
	}
	if b.expectedSize > maxBufferedSize || b.expectedSize < 0 {
		release, err := r.acquireTransferSlot(8 * maxXMLSize)
		if err != nil {
			return err
		}
		defer release()
	} else if err := r.reserveBuffer(xmlCostFactor * b.expectedSize); err != nil {
		return err
	}
	data, err := b.readAll(maxXMLSize)
	if err == nil {
		err = checkXMLComplexity(data, maxEntryCount)
	}
	if err != nil {
		return err
	}
	r.bodyDigest = b.md5Hash.Sum(nil)
	defer r.setBufferedSize(4 * int64(len(data)))
	if err := xml.Unmarshal(data, document); err != nil {
		return newError(codeMalformedXML, "decode the body: %v", err)
	}
	return nil
}

// receiveContent makes the verified body ready to commit. It calls
// checkDestination first if the body is large enough to be worth refusing early.
func (r *request) receiveContent(defaultAlgorithmName string, checkDestination func() error) (clientcore.Value, s3record.Record, error) {
	b, err := r.openBody(true, defaultAlgorithmName)
	if err != nil {
		return clientcore.Value{}, s3record.Record{}, err
	}
	var value clientcore.Value
	switch {
	case r.Header["Content-Length"] == nil && r.TransferEncoding == nil:
		err = newError(codeMissingContentLength, "the header Content-Length is missing")
	case b.expectedSize > clientcore.MaxObjectSize:
		err = newError(codeEntityTooLarge, "the body has %d bytes, limit %d", b.expectedSize, int64(clientcore.MaxObjectSize))
	case b.expectedSize >= 0 && b.expectedSize <= maxBufferedSize:
		value, err = r.bufferBody(b)
	default:
		err = checkDestination()
		if err == nil {
			value, err = r.uploadBody(b)
		}
	}
	return value, b.getRecord(), err
}

// getRecord describes a body that has been read to its end.
func (b *body) getRecord() s3record.Record {
	return s3record.Record{ETag: hex.EncodeToString(b.md5Hash.Sum(nil)), Checksum: b.checksum}
}

// bufferBody reads a body of at most maxBufferedSize.
func (r *request) bufferBody(b *body) (clientcore.Value, error) {
	if err := r.reserveBuffer(b.expectedSize); err != nil {
		return clientcore.Value{}, err
	}
	if b.expectedSize <= pieceSize {
		data, err := b.readAll(maxBufferedSize)
		return clientcore.Bytes(data), err
	}
	buffer := bytes.NewBuffer(make([]byte, 0, b.expectedSize))
	err := b.copyTo(buffer, func() (_ int64, err error) {
		data := buffer.Bytes()
		if len(data) > maxSuspendedUploadSize {
			if r.uploader == nil {
				r.uploader = r.store.NewUploader(r.Context())
			}
			// Flush returns an error again.
			data, err = nil, r.uploader.WriteBlock(data)
		} else if cap(data) > maxSuspendedUploadSize {
			data = bytes.Clone(data)
		}
		*buffer = *bytes.NewBuffer(data)
		return int64(cap(data)), err
	})
	if err != nil || r.uploader == nil {
		return clientcore.Bytes(buffer.Bytes()), err
	}
	stored, err := r.uploader.Flush()
	return clientcore.Concat(stored, clientcore.Bytes(buffer.Bytes())), err
}

func (r *request) uploadBody(b *body) (clientcore.Value, error) {
	release, err := r.acquireTransferSlot(uploadCost)
	if err != nil {
		return clientcore.Value{}, err
	}
	defer release()
	r.uploader = r.store.NewUploader(r.Context())
	if err := b.copyTo(r.uploader, func() (int64, error) { return r.uploader.ShrinkBuffer(maxSuspendedUploadSize) }); err != nil {
		return clientcore.Value{}, err
	}
	return r.uploader.Flush()
}
