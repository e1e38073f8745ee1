package s3

import (
	"bytes"
	"encoding/xml"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"tierstore.example/tierstore/internal/clientcore"
)

const xmlNamespace = "http://s3.amazonaws.com/doc/2006-03-01/"

// request is the state of one S3 request.
type request struct {
	*http.Request
	*Server
	writer        http.ResponseWriter
	query         url.Values
	bucket, key   string
	operationName string
	signature     *signature
	access        clientcore.Access
	// clientName and accessKeyID are those of the access key, once the signature is verified.
	clientName, accessKeyID string
	// unconfirmedKey is set while the access key may have been revoked.
	unconfirmedKey *cachedAccessKey
	// uncheckedHostKeys has the result of getVirtualHostedKeys until readAndConfirm has found them absent.
	uncheckedHostKeys []string
	// uploader, if set, must stay open until the commit.
	uploader *clientcore.Uploader
	// One of form and formErr is set in a PostObject.
	form    *form
	formErr error
	// receipt is the result of a write.
	receipt receipt
	// bodyDigest identifies an XML body.
	bodyDigest []byte
	// bufferedSize is the request's share of bufferMemory.
	bufferedSize   int64
	hasRequestSlot bool
	// transfer is set during a streamed body.
	transfer   *transfer
	suspension suspension
	// encodingErr is set if the response has a key that it cannot carry.
	encodingErr error
	// excludedAge is subtracted from the result of getAge.
	excludedAge time.Duration
	// status is zero until the response has started.
	status int
}

// getBucketKey returns the store's key for the bucket's directory marker.
func (r *request) getBucketKey() string { return r.bucket + "/" }

// getStoreKey returns the store's key for the object.
func (r *request) getStoreKey() string { return r.bucket + "/" + r.key }

// parseTarget sets the query, bucket and key. The path is never normalized.
func (r *request) parseTarget() (err error) {
	if r.URL.RawQuery != "" {
		r.query, err = url.ParseQuery(r.URL.RawQuery)
		if err != nil {
			return newError(codeInvalidURI, "parse query: %v", err)
		}
	}
	for name, values := range r.query {
		// Signatures do not cover the order of the values.
		if len(values) > 1 {
			return newError(codeInvalidArgument, "the parameter %q has %d values, expected one", name, len(values))
		}
	}
	path := strings.TrimPrefix(r.URL.Path, "/")
	if domain := r.settings.Domain; domain != "" {
		if bucket, found := strings.CutSuffix(r.getHostname(), "."+normalizeHostname(domain)); found {
			path = bucket + "/" + path
		}
	}
	if path == "" {
		return nil
	}
	r.bucket, r.key, err = splitPath(path)
	return err
}

func splitPath(path string) (bucket, key string, err error) {
	bucket, key, _ = strings.Cut(unescapeKey(path), "/")
	if !isBucketKey(bucket + "/") {
		return "", "", newError(codeInvalidBucketName, "%q is not a bucket name", bucket)
	}
	return bucket, key, nil
}

// isBucketKey reports whether S3 exposes the top-level directory key.
func isBucketKey(key string) bool { return key != "/" && key != clientcore.ReservedPrefix }

// parseCount returns the non-negative integer parameter name, at most maximum.
func (r *request) parseCount(name string, defaultValue, maximum int) (int, error) {
	text := r.query.Get(name)
	if text == "" {
		return defaultValue, nil
	}
	count, err := strconv.Atoi(text)
	if err != nil || count < 0 {
		return 0, newError(codeInvalidArgument, "%s is %q, expected a non-negative integer", name, text)
	}
	return min(count, maximum), nil
}

// extendWriteDeadline gives the S3 client stallTimeout to accept the next write.
func (r *request) extendWriteDeadline() {
	// This fails only on a closed connection, which the write reports.
	_ = http.NewResponseController(r.writer).SetWriteDeadline(time.Now().Add(stallTimeout))
}

func (r *request) writeHeader(status int) {
	r.status = status
	r.setRequestID()
	r.extendWriteDeadline()
	r.writer.WriteHeader(status)
}

func (r *request) setRequestID() string {
	const name = "X-Amz-Request-Id"
	header := r.writer.Header()
	if header[name] == nil {
		header[name] = []string{strconv.FormatUint(rand.Uint64(), 16)}
	}
	return header[name][0]
}

// setETag bypasses Header.Set, which would spell the name "Etag".
func (r *request) setETag(etag string) { r.writer.Header()["ETag"] = []string{quoteETag(etag)} }

func quoteETag(etag string) string { return `"` + etag + `"` }

func formatXMLTime(unixNanoseconds int64) string {
	// Last-Modified has whole seconds, and clients compare the two.
	return strings.TrimSuffix(time.Unix(0, unixNanoseconds).UTC().Format(time.RFC3339), "Z") + ".000Z"
}

// writeResult sends document as the root element name with status 200.
func (r *request) writeResult(name string, document any) error {
	if r.encodingErr != nil {
		return r.encodingErr
	}
	return r.writeXML(http.StatusOK, xml.Name{Space: xmlNamespace, Local: name}, document)
}

func (r *request) writeXML(status int, name xml.Name, document any) error {
	body := bytes.NewBufferString(xml.Header)
	if err := xml.NewEncoder(body).EncodeElement(document, xml.StartElement{Name: name}); err != nil {
		return fmt.Errorf("encode %s: %w", name.Local, err)
	}
	r.setBufferedSize(2 * int64(body.Len()))
	r.writer.Header().Set("Content-Type", "application/xml")
	r.writer.Header().Set("Content-Length", strconv.Itoa(body.Len()))
	r.writeHeader(status)
	_, err := r.writeBody(body.Bytes())
	return err
}

func (r *request) writeBody(data []byte) (count int, err error) {
	r.waitForClient(func() { count, err = r.writer.Write(data) })
	return count, err
}

func (r *request) writeError(err error) {
	if r.status != 0 {
		// Only closing the connection tells the client that the body is incomplete.
		r.logger.Debug("S3 response aborted", "operation", r.operationName, "bucket", r.bucket, "key", r.key, "error", err)
		panic(http.ErrAbortHandler)
	}
	converted, requestID := convertError(err), r.setRequestID()
	switch converted.code {
	case codeNotModified:
		r.writeHeader(converted.code.status)
		return
	case codeInternalError:
		r.logger.Warn("S3 request failed", "request_id", requestID, "operation", r.operationName, "bucket", r.bucket, "key", r.key, "error", err)
	case codeSlowDown:
		r.writer.Header().Set("Retry-After", "1")
	}
	// A failure here means that the client has disconnected.
	_ = r.writeXML(converted.code.status, xml.Name{Local: "Error"}, struct {
		Code, Message, Resource string
		RequestID               string `xml:"RequestId"`
	}{converted.code.name, converted.message, r.URL.Path, requestID})
}
