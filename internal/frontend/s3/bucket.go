package s3

import (
	"cmp"
	"encoding/xml"
	"errors"
	"net/http"
	"net/netip"
	"net/url"
	"regexp"
	"slices"
	"strings"

	"tierstore.example/tierstore/internal/base/conflict"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/namespace"
)

const (
	maxBucketsPerPage = 10000
	// maxBucketMode is the mode of a new bucket, unless the root directory grants less.
	maxBucketMode = 0o040755
)

var bucketNamePattern = regexp.MustCompile(`^[a-z0-9]([a-z0-9-]*[a-z0-9])?(\.[a-z0-9]([a-z0-9-]*[a-z0-9])?)*$`)

// owner is the only owner: access keys restrict prefixes and own nothing.
type owner struct{ ID, DisplayName string }

const ownerName = "tierstore"

var clusterOwner = &owner{ID: ownerName, DisplayName: ownerName}

func newMissingBucketError(bucket string) error {
	return newError(codeNoSuchBucket, "bucket %q does not exist", bucket)
}

// getBucketID returns the FileID that distinguishes a bucket from earlier ones of its name.
func (r *request) getBucketID(bucket string) (uint64, error) {
	info, err := r.store.Stat(r.Context(), bucket+"/")
	if errors.Is(err, clientcore.ErrNotFound) {
		return 0, newMissingBucketError(bucket)
	}
	return info.FileID, err
}

func (r *request) checkBucketExists(bucket string) error {
	_, err := r.getBucketID(bucket)
	return err
}

// explainMissingObject returns NoSuchBucket or NoSuchKey.
func (r *request) explainMissingObject(bucket, key string) error {
	if err := r.checkBucketExists(bucket); err != nil {
		return err
	}
	return newError(codeNoSuchKey, "key %q does not exist in bucket %q", key, bucket)
}

func (r *request) listBuckets() error {
	limit, err := r.parseCount("max-buckets", maxBucketsPerPage, maxBucketsPerPage)
	if err != nil {
		return err
	}
	if limit == 0 {
		return newError(codeInvalidArgument, "max-buckets is 0, expected 1 to %d", maxBucketsPerPage)
	}
	listRequest := clientcore.ListRequest{Prefix: r.getKeyParameter("prefix"), Delimiter: "/", Limit: limit}
	if token := r.query.Get("continuation-token"); token != "" {
		name, err := url.PathUnescape(token)
		if err != nil {
			return newError(codeInvalidArgument, "continuation-token %q is not from a listing", token)
		}
		listRequest.After = unescapeKey(name) + "/"
	}
	var entries []clientcore.ListEntry
	var isTruncated bool
	if !strings.Contains(listRequest.Prefix, "/") {
		entries, isTruncated, err = r.listVisibleEntries(listRequest, func(page *clientcore.ListPage) ([]clientcore.ListEntry, error) {
			return slices.DeleteFunc(page.Entries, func(entry clientcore.ListEntry) bool {
				return !entry.IsPrefix || !isBucketKey(entry.Key) || !r.isBucketVisible(entry.Key) || echoKey(entry.Key) == ""
			}), nil
		})
	}
	if err != nil {
		return err
	}
	type bucketElement struct{ Name, CreationDate string }
	result := struct {
		Owner             *owner
		Buckets           struct{ Bucket []bucketElement }
		ContinuationToken string `xml:",omitempty"`
		Prefix            string `xml:",omitempty"`
	}{Owner: clusterOwner, Prefix: echoKey(listRequest.Prefix)}
	for _, entry := range entries {
		name := escapeKey(strings.TrimSuffix(entry.Key, "/"))
		result.Buckets.Bucket = append(result.Buckets.Bucket, bucketElement{name, formatXMLTime(entry.ModifyTime)})
		if isTruncated {
			result.ContinuationToken = escapeComponent(name)
		}
	}
	return r.writeResult("ListAllMyBucketsResult", result)
}

// createBucket succeeds without a change if the bucket exists, as in us-east-1.
// Tools such as rclone call it before they upload, even with a restricted key.
func (r *request) createBucket() error {
	marker, err := r.store.Stat(r.Context(), r.getBucketKey())
	isMissing := errors.Is(err, clientcore.ErrNotFound)
	if isMissing {
		err = r.authorize(r.getBucketKey(), true)
	}
	if err == nil {
		err = r.checkBucketConfiguration()
	}
	if err == nil && (isMissing || namespace.IsMarkedDeleted(r.getBucketKey(), &marker) && r.authorize(r.getBucketKey(), true) == nil) {
		err = conflict.Retry(r.Context(), r.commitBucket)
	}
	if err != nil {
		return err
	}
	r.writer.Header().Set("Location", "/"+escapePath(r.bucket))
	r.writeHeader(http.StatusOK)
	return nil
}

// objectHeaderPrefixes start the headers that a CreateBucket without a body never has.
var objectHeaderPrefixes = []string{
	"Content-Disposition", "Content-Encoding", "Content-Language", "Content-Md5", "X-Amz-Checksum-",
	"X-Amz-Meta-", storageClassHeader, "X-Amz-Trailer",
}

// checkBucketConfiguration refuses a PutObject that was routed to CreateBucket, which happens
// if its host name has the bucket and does not end in the endpoint's domain.
func (r *request) checkBucketConfiguration() error {
	const advice = "to store an object, use path-style addressing or set the endpoint's domain"
	const maxConfigurationSize = 64 << 10
	b, err := r.openBody(true, "")
	if err != nil {
		return err
	}
	data, err := b.readAll(maxConfigurationSize)
	if err != nil && !hasCode(err, codeEntityTooLarge) {
		return err
	}
	if err == nil && len(data) == 0 {
		for name := range r.Header {
			if hasAnyPrefix(name, objectHeaderPrefixes) {
				return newError(codeInvalidRequest, "CreateBucket of %q has the header %s; %s", r.bucket, strings.ToLower(name), advice)
			}
		}
		return nil
	}
	var configuration struct {
		XMLName xml.Name  `xml:"CreateBucketConfiguration"`
		Tag     *struct{} `xml:"Tags>Tag"`
		// Every bucket is in every region.
		LocationConstraint string
		Unknown            []xmlElement `xml:",any"`
	}
	switch {
	case xml.Unmarshal(data, &configuration) != nil:
		return newError(codeMalformedXML, "the body for bucket %q is no CreateBucketConfiguration; %s", r.bucket, advice)
	case configuration.Tag != nil:
		return newError(codeNotImplemented, "bucket tags are not supported")
	case len(configuration.Unknown) > 0:
		return newError(codeNotImplemented, "the element %s of CreateBucketConfiguration is not supported", configuration.Unknown[0].XMLName.Local)
	}
	return nil
}

// commitBucket creates the bucket. One that another interface has marked as deleted loses the mark, or its last key would take it along.
func (r *request) commitBucket() error {
	bucketKey := r.getBucketKey()
	marker, err := r.store.Stat(r.Context(), bucketKey)
	var mutation clientcore.Mutation
	switch {
	case errors.Is(err, clientcore.ErrNotFound):
		mutation, err = r.planNewBucket()
	case namespace.IsMarkedDeleted(bucketKey, &marker):
		removal := clientcore.ExtendedAttribute{Name: namespace.DeletedAttribute, Remove: true}
		mutation = clientcore.SetAttributes(bucketKey, clientcore.Attributes{Extended: []clientcore.ExtendedAttribute{removal}}, 0)
	default:
		return err
	}
	if err == nil {
		_, err = r.commitWithReceipt(clientcore.Transaction{
			Conditions: []clientcore.Condition{clientcore.IfVersion(bucketKey, marker.Version)}, Mutations: []clientcore.Mutation{mutation},
		})
	}
	if errors.Is(err, errHasReceipt) {
		return nil
	}
	return err
}

func (r *request) planNewBucket() (clientcore.Mutation, error) {
	if _, err := netip.ParseAddr(r.bucket); err == nil || len(r.bucket) < 3 || len(r.bucket) > maxBucketNameLength || !bucketNamePattern.MatchString(r.bucket) {
		return clientcore.Mutation{}, newError(codeInvalidBucketName, "bucket name %q must be a DNS name of 3 to 63 lower-case characters", r.bucket)
	}
	var attributes clientcore.Attributes
	err := r.store.InheritAccess(r.Context(), r.getBucketKey(), &attributes)
	attributes.Mode = cmp.Or(attributes.Mode, maxBucketMode) & maxBucketMode
	return clientcore.Put(r.getBucketKey(), clientcore.Value{}).WithAttributes(attributes, 0), err
}

func (r *request) headBucket() error {
	if err := r.checkBucketExists(r.bucket); err != nil {
		return err
	}
	r.writeHeader(http.StatusOK)
	return nil
}
