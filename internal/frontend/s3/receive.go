package s3

import (
	"encoding/hex"
	"encoding/xml"

	"tierstore.example/tierstore/internal/clientcore"
)

// maxXMLSize fits 10,000 parts with checksums or 1,000 escaped keys.
const maxXMLSize = 8 << 20

// readXML decodes the body into document.
func (r *request) readXML(document any, checksumDescribesBody bool) error {
	b, err := r.openBody(checksumDescribesBody, "")
	if err != nil {
		return err
	}
	if b.expectedSize > maxBufferedSize || b.expectedSize < 0 {
		release, err := r.acquireTransferSlot()
		if err != nil {
			return err
		}
		defer release()
	}
	data, err := b.readAll(maxXMLSize)
	if err != nil {
		return err
	}
	if err := xml.Unmarshal(data, document); err != nil {
		return newError(codeMalformedXML, "decode the body: %v", err)
	}
	return nil
}

// receiveContent makes the verified body ready to commit. It calls
// checkDestination first if the body is large enough to be worth refusing early.
func (r *request) receiveContent(defaultAlgorithmName string, checkDestination func() error) (clientcore.Value, contentRecord, error) {
	b, err := r.openBody(true, defaultAlgorithmName)
	if err != nil {
		return clientcore.Value{}, contentRecord{}, err
	}
	var value clientcore.Value
	switch {
	case r.Header["Content-Length"] == nil && r.TransferEncoding == nil:
		err = newError(codeMissingContentLength, "the header Content-Length is missing")
	case b.expectedSize > clientcore.MaxObjectSize:
		err = newError(codeEntityTooLarge, "the body has %d bytes, limit %d", b.expectedSize, int64(clientcore.MaxObjectSize))
	case b.expectedSize >= 0 && b.expectedSize <= maxBufferedSize:
		var data []byte
		data, err = b.readAll(maxBufferedSize)
		value = clientcore.Bytes(data)
	default:
		err = checkDestination()
		if err == nil {
			value, err = r.uploadBody(b)
		}
	}
	return value, contentRecord{etag: hex.EncodeToString(b.md5Hash.Sum(nil)), checksum: b.checksum}, err
}

func (r *request) uploadBody(b *body) (clientcore.Value, error) {
	release, err := r.acquireTransferSlot()
	if err != nil {
		return clientcore.Value{}, err
	}
	defer release()
	r.uploader = r.store.NewUploader(r.Context())
	if _, err := r.uploader.ReadFrom(b); err != nil {
		return clientcore.Value{}, err
	}
	return r.uploader.Flush()
}
