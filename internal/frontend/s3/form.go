package s3

import (
	"cmp"
	"encoding/xml"
	"errors"
	"io"
	"mime"
	"mime/multipart"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"golang.org/x/net/http/httpguts"

	"tierstore.example/tierstore/internal/clientcore"
)

// maxFormFieldsSize bounds the bytes of a form before its file, with 4 KiB of read-ahead, and those after it. Amazon's limit is 20 KB.
const maxFormFieldsSize = 32 << 10

// form is a browser's upload. As an io.Reader it is the file.
type form struct {
	// fields are indexed by their names in lower case.
	fields map[string]string
	file   *multipart.Part
	source *io.LimitedReader
	// size counts the bytes that have been read of the file.
	size, minSize, maxSize int64
}

// isFormUpload reports whether the request is a PostObject, whose signature is in its body.
func (r *request) isFormUpload() bool {
	return r.Method == http.MethodPost && r.URL.RawQuery == "" && strings.HasPrefix(strings.ToLower(r.Header.Get("Content-Type")), "multipart/form-data")
}

// readForm reads the fields that precede the file. It runs before the admission, so that a slow sender without an access key holds no slot.
func (r *request) readForm() (*form, error) {
	_, parameters, err := mime.ParseMediaType(r.Header.Get("Content-Type"))
	// This fails only on a closed connection, which the read reports.
	_ = http.NewResponseController(r.writer).SetReadDeadline(time.Now().Add(r.bodyTimeout))
	f := &form{fields: make(map[string]string), source: &io.LimitedReader{R: r.Body, N: maxFormFieldsSize}, maxSize: clientcore.MaxObjectSize}
	for parts := multipart.NewReader(f.source, parameters["boundary"]); err == nil; {
		if f.file, err = parts.NextRawPart(); err != nil {
			break
		}
		name := strings.ToLower(f.file.FormName())
		if _, isRepeated := f.fields[name]; isRepeated {
			return nil, newError(codeInvalidArgument, "the form has the field %q twice", name)
		} else if name == "file" && f.source.N > 0 {
			f.source.N = clientcore.MaxObjectSize + maxFormFieldsSize
			return f, nil
		}
		var value []byte
		value, err = io.ReadAll(f.file)
		f.fields[name] = string(value)
	}
	if f.source.N == 0 {
		return nil, newError(codeMaxPostPreData, "the fields before the file exceed %d bytes", maxFormFieldsSize)
	}
	return nil, newError(codeMalformedPOST, "the body is no multipart/form-data with a field called file: %v", err)
}

// Read returns io.EOF only if the size is within the policy's range, and the request's body has ended.
func (f *form) Read(buffer []byte) (int, error) {
	count, err := f.file.Read(buffer)
	f.size += int64(count)
	switch {
	case f.size > f.maxSize:
		return count, newError(codeEntityTooLarge, "the file exceeds %d bytes", f.maxSize)
	case !errors.Is(err, io.EOF):
		return count, err
	case f.size < f.minSize:
		return count, newError(codeEntityTooSmall, "the file has %d bytes, expected at least %d", f.size, f.minSize)
	}
	// net/http notices a disconnect only after the end of the body. Like Amazon, this ignores the fields after the file.
	_, err = io.CopyN(io.Discard, f.source, maxFormFieldsSize)
	return count, cmp.Or(err, newError(codeMalformedPOST, "the fields after the file exceed %d bytes", maxFormFieldsSize))
}

// buildHeader returns the fields that have the meaning of a header of PutObject.
func (f *form) buildHeader() (http.Header, error) {
	header := make(http.Header)
	for name, value := range f.fields {
		switch name = http.CanonicalHeaderKey(name); {
		case name == "Tagging":
			tags, err := parseFormTags(value)
			if err != nil {
				return nil, err
			}
			name, value = taggingHeader, tags
		case name == "Acl":
			name = "X-Amz-Acl"
		case !hasAnyPrefix(name, optionHeaderPrefixes) && !slices.Contains(storedHeaders, name) && name != "Content-Md5":
			continue
		}
		if !httpguts.ValidHeaderFieldName(name) || !httpguts.ValidHeaderFieldValue(value) || header[name] != nil {
			return nil, newError(codeInvalidArgument, "the field %q with the value %q is repeated, or cannot be a header", name, value)
		}
		header[name] = []string{value}
	}
	return header, nil
}

func parseFormTags(text string) (encoded string, _ error) {
	var document tagging
	if err := xml.Unmarshal([]byte(text), &document); err != nil {
		return "", newError(codeMalformedXML, "decode the field tagging: %v", err)
	}
	tags, err := document.getValues()
	return tags.Encode(), err
}

// getRedirect returns nil if the form asks for none.
func (f *form) getRedirect() (*url.URL, error) {
	text := cmp.Or(f.fields["success_action_redirect"], f.fields["redirect"])
	if text == "" {
		return nil, nil
	}
	target, err := url.Parse(text)
	if err != nil || target.Scheme != "http" && target.Scheme != "https" {
		return nil, newError(codeInvalidArgument, "success_action_redirect is %q, expected an HTTP URL", text)
	}
	return target, nil
}

// adoptForm authenticates the form, and replaces the request's key, headers and body with those that it describes.
func (r *request) adoptForm(now time.Time) error {
	f := r.form
	for name := range r.Header {
		if hasAnyPrefix(name, optionHeaderPrefixes) && !slices.Contains(informationalHeaders, name) || name == "Content-Md5" {
			return newError(codeInvalidRequest, "the policy of a form does not cover the header %s; send it as a field", strings.ToLower(name))
		}
	}
	key := strings.ReplaceAll(f.fields["key"], "${filename}", f.file.FileName())
	if r.bucket == "" || r.key != "" || key == "" {
		return newError(codeInvalidArgument, "a form must be sent to a bucket, and have the field key before its file")
	}
	if bucket, hasBucket := f.fields["bucket"]; hasBucket && bucket != escapeKey(r.bucket) {
		return newError(codeAccessDenied, "the form names the bucket %q, and was sent to %q", bucket, r.bucket)
	}
	f.fields["key"], f.fields["bucket"], r.key = key, escapeKey(r.bucket), unescapeKey(key)
	if err := r.authenticateForm(); err != nil {
		return err
	}
	if err := f.checkPolicy(now); err != nil {
		return err
	}
	header, err := f.buildHeader()
	if err != nil {
		return err
	}
	r.signature.payloadHash = cmp.Or(header.Get("X-Amz-Content-Sha256"), payloadUnsigned)
	if strings.HasPrefix(r.signature.payloadHash, "STREAMING-") {
		return newError(codeInvalidArgument, "x-amz-content-sha256 is %q, but the file of a form has no chunks", r.signature.payloadHash)
	}
	r.Header, r.URL = header, &url.URL{Path: "/" + escapeKey(r.bucket) + "/" + key}
	r.Body, r.ContentLength, r.TransferEncoding = io.NopCloser(f), -1, []string{"chunked"}
	return nil
}

func (r *request) postObject(now time.Time) error {
	r.operationName = "PostObject"
	if r.formErr != nil {
		return r.formErr
	}
	if err := r.adoptForm(now); err != nil {
		return err
	}
	redirect, err := r.form.getRedirect()
	if err := cmp.Or(r.confirmAccessKey(), r.authorize(r.getStoreKey(), true), r.rejectIgnoredOptions(), err); err != nil {
		return err
	}
	metadata, err := r.parseNewObject()
	if err != nil {
		return err
	}
	record, err := r.storeBody(metadata)
	r.ContentLength = r.form.size
	if err != nil {
		return err
	}
	location := escapePath(r.URL.Path)
	r.setETag(record.ETag)
	setChecksumHeaders(r.writer.Header(), record.Checksum)
	r.writer.Header().Set("Location", location)
	switch status := r.form.fields["success_action_status"]; {
	case redirect != nil:
		result := "bucket=" + escapeComponent(escapeKey(r.bucket)) + "&key=" + escapeComponent(escapeKey(r.key)) + "&etag=" + escapeComponent(quoteETag(record.ETag))
		redirect.RawQuery = strings.TrimPrefix(redirect.RawQuery+"&"+result, "&")
		r.writer.Header().Set("Location", redirect.String())
		r.writeHeader(http.StatusSeeOther)
	case status == "201":
		return r.writeXML(http.StatusCreated, xml.Name{Local: "PostResponse"}, struct{ Location, Bucket, Key, ETag string }{
			location, echoKey(r.bucket), echoKey(r.key), quoteETag(record.ETag),
		})
	case status == "200":
		r.writeHeader(http.StatusOK)
	default:
		r.writeHeader(http.StatusNoContent)
	}
	return nil
}
