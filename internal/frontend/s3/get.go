package s3

import (
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/s3record"
)

// selection is the part of an object that a GET or HEAD returns.
type selection struct {
	offset, length int64
	isPartial      bool
	// partNumber is set if the selection is a part of a multipart object.
	partNumber int64
}

// readObject is Client.Read of an S3 object, with S3's errors.
func (r *request) readObject(bucket, key string, readRequest clientcore.ReadRequest) (clientcore.Object, error) {
	readRequest.Key = bucket + "/" + key
	stored, err := r.readWithAccessKey(readRequest)
	if err == nil && !isVisibleObject(readRequest.Key, &stored.Info) {
		err = r.explainMissingObject(bucket, key)
	}
	return stored, err
}

// planFirstRead returns the read that fetches a small response in one round trip.
func (r *request) planFirstRead() clientcore.ReadRequest {
	if r.Method == http.MethodHead {
		return clientcore.ReadRequest{}
	}
	plan := clientcore.ReadRequest{Length: maxBufferedSize, Pin: true, IsPinLazy: true}
	if requested, isValid := parseByteRange(r.Header.Get("Range")); isValid {
		plan.Offset, plan.Length = requested.resolve(clientcore.MaxObjectSize)
		plan.Length = min(plan.Length, maxBufferedSize)
	}
	return plan
}

func (r *request) setLastModified(info *clientcore.Info) {
	r.writer.Header().Set("Last-Modified", time.Unix(0, getLastModified(info)).UTC().Format(http.TimeFormat))
}

// evaluateReadPreconditions sets the headers that a 304 shares with a 200 (RFC 9110, section 15.4.5).
func (r *request) evaluateReadPreconditions(info *clientcore.Info, etag string) error {
	r.setETag(etag)
	r.setLastModified(info)
	if r.isCommittedAfterDate(info) {
		r.Header.Del("If-Modified-Since")
	}
	err := checkReadPreconditions(r.Header, "", info, etag, codeNotModified)
	if hasCode(err, codeNotModified) {
		metadata := make(http.Header)
		r.setObjectHeaders(metadata, info.Extended)
		for _, name := range []string{"Cache-Control", "Expires"} {
			r.writer.Header()[name] = metadata[name]
		}
	}
	return err
}

// setObjectHeaders sets the metadata in attributes, and the response-* parameters that replace it.
func (r *request) setObjectHeaders(header http.Header, attributes []clientcore.ExtendedAttribute) {
	setMetadataHeaders(header, attributes)
	for _, name := range storedHeaders {
		if len(r.query) > 0 && r.query.Has("response-"+strings.ToLower(name)) {
			header.Set(name, r.query.Get("response-"+strings.ToLower(name)))
		}
	}
}

func (r *request) getObject() error {
	plan := r.planFirstRead()
	if err := r.reserveBuffer(plan.Length); err != nil {
		return err
	}
	stored, err := r.readObject(r.bucket, r.key, plan)
	if err != nil {
		return err
	}
	record := s3record.GetRecord(&stored.Info)
	if err := r.evaluateReadPreconditions(&stored.Info, record.ETag); err != nil {
		return err
	}
	selected, err := r.selectContent(stored.Size, &record)
	if err != nil {
		return err
	}
	attributes, err := r.readCurrentAttributes(&stored)
	if err != nil {
		return err
	}
	response := &objectResponse{request: r, stored: &stored, record: &record, attributes: addContentType(attributes, &stored), selection: selected}
	switch {
	case r.Method == http.MethodHead || selected.length == 0:
		response.writeHeaders()
		return nil
	case selected.offset == plan.Offset && selected.length <= int64(len(stored.Data)):
		r.setBufferedSize(int64(len(stored.Data)))
		_, err := response.Write(stored.Data[:selected.length])
		return err
	}
	return r.streamRange(response, &stored, selected.offset, selected.length)
}

// selectContent applies Range or partNumber to an object of size bytes.
func (r *request) selectContent(size int64, record *s3record.Record) (selection, error) {
	requested, isValid := parseByteRange(r.Header.Get("Range"))
	if r.query.Has("partNumber") {
		if isValid {
			return selection{}, newError(codeInvalidRequest, "the request has both Range and partNumber")
		}
		return r.selectPart(size, record)
	}
	// A date in If-Range is too coarse to identify a version, so it never matches.
	if validator := r.Header.Get("If-Range"); !isValid || validator != "" && validator != quoteETag(record.ETag) {
		return selection{length: size}, nil
	}
	offset, length := requested.resolve(size)
	if size == 0 && requested.first < 0 && requested.last > 0 {
		// A suffix of an empty object is satisfiable, but Content-Range cannot express it.
		return selection{}, nil
	}
	if length == 0 {
		r.writer.Header().Set("Content-Range", fmt.Sprintf("bytes */%d", size))
		return selection{}, newError(codeInvalidRange, "range %q is outside the object's %d bytes", r.Header.Get("Range"), size)
	}
	return selection{offset: offset, length: length, isPartial: true}, nil
}

func (r *request) selectPart(size int64, record *s3record.Record) (selected selection, err error) {
	partNumber, err := r.parsePartNumber()
	if err != nil {
		return selected, err
	}
	if len(record.PartRuns) == 0 && partNumber == 1 {
		return selection{length: size, isPartial: size > 0}, nil
	}
	for part := range record.IterateParts(int64(partNumber) - 1) {
		return selection{offset: part.Offset, length: part.Size, isPartial: part.Size > 0, partNumber: part.Number}, nil
	}
	return selected, newError(codeInvalidPartNumber, "partNumber is %d, but the object has %d parts", partNumber, max(record.CountParts(), 1))
}

// objectResponse sends its headers with the first bytes, so that a failure to
// fetch those bytes still gets an error status.
type objectResponse struct {
	*request
	stored     *clientcore.Object
	record     *s3record.Record
	attributes []clientcore.ExtendedAttribute
	selection
}

func (o *objectResponse) writeHeaders() {
	header, status := o.writer.Header(), http.StatusOK
	o.setObjectHeaders(header, o.attributes)
	if tags := decodeTags(o.attributes); len(tags) > 0 {
		header.Set("X-Amz-Tagging-Count", strconv.Itoa(len(tags)))
	}
	needsChecksum := o.Header.Get(checksumModeHeader) != ""
	header.Set("Accept-Ranges", "bytes")
	header.Set("Content-Length", strconv.FormatInt(o.length, 10))
	header.Set(TierHeader, o.stored.Tier.String())
	if o.partNumber > 0 {
		header.Set("X-Amz-Mp-Parts-Count", strconv.FormatInt(o.record.CountParts(), 10))
		if part := getPartChecksum(&o.stored.Info, o.record, o.partNumber); part.Value != "" && needsChecksum {
			setChecksumHeaders(header, part)
			header.Set(checksumTypeHeader, o.record.Checksum.GetType())
		}
	}
	if o.isPartial {
		status = http.StatusPartialContent
		header.Set("Content-Range", fmt.Sprintf("bytes %d-%d/%d", o.offset, o.offset+o.length-1, o.stored.Size))
	}
	if needsChecksum && o.partNumber == 0 && o.length == o.stored.Size {
		setChecksumHeaders(header, o.record.Checksum)
	}
	o.writeHeader(status)
}

// TierHeader names the farthest tier that served the first bytes of a GET.
const TierHeader = "X-Tierstore-Tier"

func (o *objectResponse) Write(data []byte) (int, error) {
	if o.status == 0 {
		o.writeHeaders()
	} else {
		o.extendWriteDeadline()
	}
	return o.writeBody(data)
}

// streamRange writes a range of the version in stored.
func (r *request) streamRange(writer io.Writer, stored *clientcore.Object, offset, length int64) error {
	length = min(length, stored.Size-offset)
	windowSize := int64(maxBufferedSize)
	if length > maxBufferedSize {
		cost := int64(streamCost)
		// Slow clients that read ahead must leave memory for the other transfers.
		if limit, inUse := r.transferMemory.GetUsage(); inUse < limit/4 {
			cost, windowSize = cost+min(length, readAheadCost), length
		}
		release, err := r.acquireTransferSlot(cost)
		if err != nil {
			return err
		}
		defer release()
		r.setBufferedSize(0)
	}
	reader := r.store.NewReader(r.Context(), *stored)
	defer reader.Close()
	if length > windowSize {
		// The version may leave the nodes' history while the client takes the first window.
		if err := reader.HoldLayout(r.Context()); err != nil {
			return err
		}
	}
	defer r.setShrink(func() (int64, error) {
		if err := reader.HoldLayout(r.Context()); err != nil {
			return 0, err
		}
		reader.DropBuffers()
		// A read-ahead would be fetched again after each suspension.
		stored.Data, windowSize = nil, maxBufferedSize
		if r.transfer != nil {
			r.transfer.cost = streamCost
		}
		return pieceSize + reader.GetLayoutSize(), nil
	})()
	piece, _ := pieces.Get().(*[pieceSize]byte)
	defer pieces.Put(piece)
	for end, windowEnd := offset+length, offset; offset < end; {
		if err := r.resume(); err != nil {
			return err
		}
		if offset == windowEnd || windowEnd-offset > windowSize {
			windowEnd = min(end, offset+windowSize)
		}
		count, err := reader.ReadInRange(piece[:], offset, windowEnd-offset)
		if err == nil {
			_, err = writer.Write(piece[:count])
		}
		if err != nil {
			return err
		}
		offset += int64(count)
	}
	return nil
}
