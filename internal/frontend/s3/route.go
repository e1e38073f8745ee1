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

// signatureV2Parameters belong to a presigned URL of any operation.
var signatureV2Parameters = []string{"AWSAccessKeyId", "Expires", "Signature", "content-md5", "content-type"}

// getRoute takes every unknown query parameter for a subresource, so that PUT ?acl can never run as PutObject.
// Like Amazon, it exempts names that start with "x-".
func (r *request) getRoute() route {
	result := route{method: r.Method, level: levelService}
	if r.key != "" {
		result.level = levelObject
	} else if r.bucket != "" {
		result.level = levelBucket
	}
	var subresources []string
	for name := range r.query {
		if !strings.HasPrefix(strings.ToLower(name), "x-") && !slices.Contains(signatureV2Parameters, name) && !isOperationParameter(name) {
			subresources = append(subresources, name)
		}
	}
	slices.Sort(subresources)
	result.subresource = strings.Join(subresources, "&")
	return result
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
	// The signature of a form is in its body.
	if !isSupported && r.Method == http.MethodPost && strings.HasPrefix(strings.ToLower(r.Header.Get("Content-Type")), "multipart/form-data") {
		return newError(codeNotImplemented, "form uploads are not supported; use a presigned PUT")
	}
	if err := r.authenticate(now); err != nil {
		return err
	}
	// Every GET and HEAD of an object itself starts with readWithAccessKey.
	isWrite := r.isWrite()
	if isWrite || route.level != levelObject || route.subresource != "" {
		if err := r.confirmAccessKey(); err != nil {
			return err
		}
	}
	if !isSupported {
		return newError(codeNotImplemented, "%s with subresource %q is not supported on %q", r.Method, route.subresource, r.URL.Path)
	}
	r.copyQueryHeaders()
	if route.level == levelObject {
		if err := r.authorize(r.getStoreKey(), isWrite); err != nil {
			return err
		}
	} else if route.level == levelBucket && !r.isBucketVisible(r.getBucketKey()) {
		return r.authorize(r.getBucketKey(), false)
	}
	if err := r.rejectIgnoredOptions(); err != nil {
		return err
	}
	return operation.handle(r)
}
