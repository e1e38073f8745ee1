package s3

import (
	"net/http"
	"slices"
	"strings"
	"time"
)

// resourceLevel is what the path of a request names.
type resourceLevel uint8

const (
	levelService resourceLevel = iota
	levelBucket
	levelObject
)

type route struct {
	method string
	level  resourceLevel
	// subresource is the query parameter that selects the operation, if any.
	subresource string
}

type operation struct {
	name   string
	handle func(*request) error
}

var operations = map[route]operation{
	{http.MethodGet, levelService, ""}: {"ListBuckets", (*request).listBuckets},

	{http.MethodPut, levelBucket, ""}:           {"CreateBucket", (*request).createBucket},
	{http.MethodHead, levelBucket, ""}:          {"HeadBucket", (*request).headBucket},
	{http.MethodDelete, levelBucket, ""}:        {"DeleteBucket", (*request).deleteBucket},
	{http.MethodGet, levelBucket, "location"}:   {"GetBucketLocation", (*request).getBucketLocation},
	{http.MethodGet, levelBucket, "versioning"}: {"GetBucketVersioning", (*request).getBucketVersioning},
	{http.MethodGet, levelBucket, ""}:           {"ListObjects", (*request).listObjects},
	{http.MethodGet, levelBucket, "list-type"}:  {"ListObjectsV2", (*request).listObjectsV2},
	{http.MethodGet, levelBucket, "versions"}:   {"ListObjectVersions", (*request).listObjectVersions},
	{http.MethodGet, levelBucket, "uploads"}:    {"ListMultipartUploads", (*request).listMultipartUploads},
	{http.MethodPost, levelBucket, "delete"}:    {"DeleteObjects", (*request).deleteObjects},

	{http.MethodGet, levelObject, ""}:            {"GetObject", (*request).getObject},
	{http.MethodHead, levelObject, ""}:           {"HeadObject", (*request).getObject},
	{http.MethodGet, levelObject, "tagging"}:     {"GetObjectTagging", (*request).getObjectTagging},
	{http.MethodGet, levelObject, "attributes"}:  {"GetObjectAttributes", (*request).getObjectAttributes},
	{http.MethodPut, levelObject, ""}:            {"PutObject", (*request).putObject},
	{http.MethodDelete, levelObject, ""}:         {"DeleteObject", (*request).deleteObject},
	{http.MethodPost, levelObject, "uploads"}:    {"CreateMultipartUpload", (*request).createMultipartUpload},
	{http.MethodPut, levelObject, "uploadId"}:    {"UploadPart", (*request).uploadPart},
	{http.MethodGet, levelObject, "uploadId"}:    {"ListParts", (*request).listParts},
	{http.MethodPost, levelObject, "uploadId"}:   {"CompleteMultipartUpload", (*request).completeMultipartUpload},
	{http.MethodDelete, levelObject, "uploadId"}: {"AbortMultipartUpload", (*request).abortMultipartUpload},
}

// ordinaryParameters are the query parameters that select no operation. Every
// other one is a subresource, so that PUT ?acl can never run as PutObject.
var ordinaryParameters = []string{
	"AWSAccessKeyId", "Expires", "Signature", "bucket-region", "content-md5", "content-type", "continuation-token",
	"delimiter", "encoding-type", "fetch-owner", "key-marker", "marker", "max-buckets", "max-keys", "max-parts",
	"max-uploads", "part-number-marker", "partNumber", "prefix", "start-after", "upload-id-marker",
	"version-id-marker", "versionId",
}

// unsupportedHeaderPrefixes start the headers that request a feature that does
// not exist. Ignoring one would, for example, store plaintext for an encrypted PUT.
var unsupportedHeaderPrefixes = []string{
	"X-Amz-Server-Side-Encryption", "X-Amz-Copy-Source-Server-Side-Encryption", "X-Amz-Object-Lock-",
	"X-Amz-Bucket-Object-Lock-", "X-Amz-Grant-", "X-Amz-Write-Offset-Bytes", "X-Amz-Website-Redirect-Location",
}

func (r *request) getRoute() route {
	result := route{method: r.Method, level: levelService}
	if r.key != "" {
		result.level = levelObject
	} else if r.bucket != "" {
		result.level = levelBucket
	}
	var subresources []string
	for name := range r.query {
		if !slices.Contains(ordinaryParameters, name) && !strings.HasPrefix(name, "response-") && !strings.HasPrefix(strings.ToLower(name), "x-") {
			subresources = append(subresources, name)
		}
	}
	slices.Sort(subresources)
	result.subresource = strings.Join(subresources, "&")
	return result
}

func (r *request) rejectUnsupportedFeatures() error {
	for name, values := range r.Header {
		value := values[0]
		if !strings.HasPrefix(name, "X-Amz-") || value == "" || strings.EqualFold(value, "false") {
			continue
		}
		if name == "X-Amz-Tagging" || name == "X-Amz-Acl" && value != "private" && value != "bucket-owner-full-control" ||
			hasAnyPrefix(name, unsupportedHeaderPrefixes) {
			return newError(codeNotImplemented, "the header %s requests an unsupported feature", strings.ToLower(name))
		}
	}
	return validateVersionID(r.query.Get("versionId"))
}

func hasAnyPrefix(name string, prefixes []string) bool {
	return slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(name, prefix) })
}

// validateVersionID accepts the only version that an unversioned bucket has.
func validateVersionID(versionID string) error {
	if versionID != "" && versionID != "null" {
		return newError(codeInvalidArgument, "version ID is %q, but buckets are not versioned", versionID)
	}
	return nil
}

// dispatch authenticates, authorizes and runs the request. An operation on a
// bucket also authorizes the keys that it lists or changes.
func (r *request) dispatch(now time.Time) error {
	if err := r.parseTarget(); err != nil {
		return err
	}
	joinRepeatedHeaders(r.Header)
	route := r.getRoute()
	operation, isSupported := operations[route]
	if isSupported {
		r.operationName = operation.name
	}
	if err := r.authenticate(now); err != nil {
		return err
	}
	// Every GET and HEAD of an object itself starts with readWithAccessKey.
	isWrite := r.Method != http.MethodGet && r.Method != http.MethodHead
	if isWrite || route.level != levelObject || route.subresource != "" {
		if err := r.confirmAccessKey(); err != nil {
			return err
		}
	}
	if !isSupported {
		return newError(codeNotImplemented, "%s with subresource %q is not supported on %q", r.Method, route.subresource, r.URL.Path)
	}
	r.copyQueryHeaders()
	if err := r.rejectUnsupportedFeatures(); err != nil {
		return err
	}
	if route.level == levelObject {
		if err := r.authorize(r.getStoreKey(), isWrite); err != nil {
			return err
		}
	} else if route.level == levelBucket && !r.isBucketVisible(r.getBucketKey()) {
		return r.authorize(r.getBucketKey(), false)
	}
	if isWrite {
		if err := r.rejectIgnoredWriteOptions(); err != nil {
			return err
		}
	}
	return operation.handle(r)
}
