package s3

import (
	"cmp"
	"encoding/base64"
	"iter"
	"slices"
	"strconv"
	"strings"

	"tierstore.example/tierstore/internal/clientcore"
)

const (
	// partDigestsAttributeName holds the checksums of a multipart object's parts, end
	// to end. It is written with the contentRecord, and applies only while that does.
	partDigestsAttributeName = "s3.part-digests"
	// maxPartDigestsSize is small because every lookup and listing carries the attributes.
	maxPartDigestsSize = 4 << 10
)

// objectPart is a part of a completed multipart object.
type objectPart struct {
	number, offset, size int64
}

func (record *contentRecord) countParts() (count int64) {
	for _, run := range record.partRuns {
		count += run.count
	}
	return count
}

// iterateParts yields the parts that follow the part with number after.
func (record *contentRecord) iterateParts(after int64) iter.Seq[objectPart] {
	return func(yield func(objectPart) bool) {
		var number, offset int64
		for _, run := range record.partRuns {
			for index := max(0, after-number); index < run.count; index++ {
				if !yield(objectPart{number + index + 1, offset + index*run.size, run.size}) {
					return
				}
			}
			number, offset = number+run.count, offset+run.count*run.size
		}
	}
}

// appendPartDigests adds the attribute with the checksums of parts, if the object
// has a checksum and they fit.
func appendPartDigests(metadata []clientcore.ExtendedAttribute, record *contentRecord, parts []storedPart) []clientcore.ExtendedAttribute {
	var digests []byte
	for _, part := range parts {
		digests, _ = base64.StdEncoding.AppendDecode(digests, []byte(part.checksum.value)) // combineChecksums has decoded them.
	}
	if record.checksum.value == "" || len(digests) > maxPartDigestsSize {
		return metadata
	}
	return append(slices.Clip(metadata), clientcore.ExtendedAttribute{Name: partDigestsAttributeName, Value: string(digests)})
}

// getPartChecksum returns the checksum of the part with number, or none.
func getPartChecksum(info *clientcore.Info, record *contentRecord, number int64) checksum {
	digests, _ := info.GetExtended(partDigestsAttributeName)
	size := int64(len(digests)) / max(1, record.countParts())
	if size == 0 || record.checksum.value == "" || number > record.countParts() {
		return checksum{}
	}
	return checksum{record.checksum.algorithmName, base64.StdEncoding.EncodeToString([]byte(digests[(number-1)*size:][:size]))}
}

type objectPartElement struct {
	PartNumber, Size int64
	Checksum         *xmlElement
}

type objectPartsElement struct {
	PartsCount, PartNumberMarker, NextPartNumberMarker, MaxParts int64
	IsTruncated                                                  bool
	Part                                                         []objectPartElement
}

func (r *request) describeParts(info *clientcore.Info, record *contentRecord) (*objectPartsElement, error) {
	marker, markerErr := strconv.ParseUint(cmp.Or(r.Header.Get("X-Amz-Part-Number-Marker"), "0"), 10, 31)
	limit, limitErr := strconv.ParseUint(cmp.Or(r.Header.Get("X-Amz-Max-Parts"), strconv.Itoa(maxKeysPerPage)), 10, 31)
	if err := cmp.Or(markerErr, limitErr); err != nil {
		return nil, newError(codeInvalidArgument, "x-amz-part-number-marker and x-amz-max-parts must be non-negative integers: %v", err)
	}
	element := &objectPartsElement{PartsCount: record.countParts(), PartNumberMarker: int64(marker), MaxParts: int64(min(limit, maxKeysPerPage))}
	for part := range record.iterateParts(element.PartNumberMarker) {
		element.IsTruncated = int64(len(element.Part)) == element.MaxParts
		if element.IsTruncated {
			break
		}
		element.NextPartNumberMarker = part.number
		element.Part = append(element.Part, objectPartElement{part.number, part.size, getPartChecksum(info, record, part.number).getElement()})
	}
	return element, nil
}

func (r *request) getObjectAttributes() error {
	stored, err := r.readObject(r.bucket, r.key, clientcore.ReadRequest{})
	if err != nil {
		return err
	}
	type objectChecksumElement struct {
		Checksum     *xmlElement
		ChecksumType string
	}
	var result struct {
		ETag, StorageClass string `xml:",omitempty"`
		Checksum           *objectChecksumElement
		ObjectParts        *objectPartsElement
		ObjectSize         *int64
	}
	record := getContentRecord(&stored.Info)
	if err := r.evaluateReadPreconditions(&stored.Info, record.etag); err != nil {
		return err
	}
	for name := range strings.SplitSeq(strings.Join(r.Header.Values("X-Amz-Object-Attributes"), ","), ",") {
		switch strings.TrimSpace(name) {
		case "ETag":
			result.ETag = record.etag
		case "StorageClass":
			result.StorageClass = storageClass
		case "ObjectSize":
			result.ObjectSize = &stored.Size
		case "Checksum":
			if record.checksum.value != "" {
				result.Checksum = &objectChecksumElement{record.checksum.getElement(), record.checksum.getType()}
			}
		case "ObjectParts":
			if len(record.partRuns) > 0 {
				result.ObjectParts, err = r.describeParts(&stored.Info, &record)
			}
		default:
			return newError(codeInvalidArgument, "x-amz-object-attributes names %q, expected ETag, Checksum, ObjectParts, StorageClass or ObjectSize", name)
		}
	}
	if err != nil {
		return err
	}
	return r.writeResult("GetObjectAttributesResponse", result)
}
