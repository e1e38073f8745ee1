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

	{http.MethodPut, levelBucket, ""}:          {"CreateBucket", (*request).createBucket},
	{http.MethodHead, levelBucket, ""}:         {"HeadBucket", (*request).headBucket},
	{http.MethodDelete, levelBucket, ""}:       {"DeleteBucket", (*request).deleteBucket},
	{http.MethodGet, levelBucket, ""}:          {"ListObjects", (*request).listObjects},
	{http.MethodGet, levelBucket, "list-type"}: {"ListObjectsV2", (*request).listObjectsV2},
	{http.MethodGet, levelBucket, "versions"}:  {"ListObjectVersions", (*request).listObjectVersions},
	{http.MethodGet, levelBucket, "uploads"}:   {"ListMultipartUploads", (*request).listMultipartUploads},
	{http.MethodPost, levelBucket, "delete"}:   {"DeleteObjects", (*request).deleteObjects},

	{http.MethodPut, levelBucket, "lifecycle"}:    {"PutBucketLifecycleConfiguration", (*request).putBucketLifecycle},
	{http.MethodGet, levelBucket, "lifecycle"}:    {"GetBucketLifecycleConfiguration", (*request).getBucketLifecycle},
	{http.MethodDelete, levelBucket, "lifecycle"}: {"DeleteBucketLifecycle", (*request).deleteBucketLifecycle},
	{http.MethodPut, levelBucket, "cors"}:         {"PutBucketCors", (*request).putBucketCORS},
	{http.MethodGet, levelBucket, "cors"}:         {"GetBucketCors", (*request).getBucketCORS},
	{http.MethodDelete, levelBucket, "cors"}:      {"DeleteBucketCors", (*request).deleteBucketCORS},

	{http.MethodGet, levelBucket, "location"}:          {"GetBucketLocation", newSettingHandler("LocationConstraint", struct{}{})},
	{http.MethodGet, levelBucket, "versioning"}:        {"GetBucketVersioning", newSettingHandler("VersioningConfiguration", struct{}{})},
	{http.MethodGet, levelBucket, "logging"}:           {"GetBucketLogging", newSettingHandler("BucketLoggingStatus", struct{}{})},
	{http.MethodGet, levelBucket, "notification"}:      {"GetBucketNotificationConfiguration", newSettingHandler("NotificationConfiguration", struct{}{})},
	{http.MethodGet, levelBucket, "accelerate"}:        {"GetBucketAccelerateConfiguration", newSettingHandler("AccelerateConfiguration", struct{}{})},
	{http.MethodGet, levelBucket, "acl"}:               {"GetBucketAcl", newSettingHandler("AccessControlPolicy", privateACL)},
	{http.MethodGet, levelBucket, "publicAccessBlock"}: {"GetPublicAccessBlock", newSettingHandler("PublicAccessBlockConfiguration", blockedPublicAccess)},
	{http.MethodGet, levelBucket, "ownershipControls"}: {"GetBucketOwnershipControls", newSettingHandler("OwnershipControls", enforcedOwnership)},
	{http.MethodGet, levelBucket, "requestPayment"}:    {"GetBucketRequestPayment", newSettingHandler("RequestPaymentConfiguration", paymentByOwner)},

	{http.MethodGet, levelBucket, "policy"}:       {"GetBucketPolicy", newAbsentSettingHandler("NoSuchBucketPolicy", "policy")},
	{http.MethodGet, levelBucket, "policyStatus"}: {"GetBucketPolicyStatus", newAbsentSettingHandler("NoSuchBucketPolicy", "policy")},
	{http.MethodGet, levelBucket, "tagging"}:      {"GetBucketTagging", newAbsentSettingHandler("NoSuchTagSet", "tags")},
	{http.MethodGet, levelBucket, "website"}:      {"GetBucketWebsite", newAbsentSettingHandler("NoSuchWebsiteConfiguration", "website")},
	{http.MethodGet, levelBucket, "object-lock"}:  {"GetObjectLockConfiguration", newAbsentSettingHandler("ObjectLockConfigurationNotFoundError", "object lock")},
	{http.MethodGet, levelBucket, "replication"}:  {"GetBucketReplication", newAbsentSettingHandler("ReplicationConfigurationNotFoundError", "replication rules")},
	{http.MethodGet, levelBucket, "encryption"}:   {"GetBucketEncryption", newAbsentSettingHandler("ServerSideEncryptionConfigurationNotFoundError", "encryption")},

	{http.MethodGet, levelObject, "acl"}:         {"GetObjectAcl", (*request).getObjectACL},
	{http.MethodGet, levelObject, ""}:            {"GetObject", (*request).getObject},
	{http.MethodHead, levelObject, ""}:           {"HeadObject", (*request).getObject},
	{http.MethodGet, levelObject, "tagging"}:     {"GetObjectTagging", (*request).getObjectTagging},
	{http.MethodGet, levelObject, "attributes"}:  {"GetObjectAttributes", (*request).getObjectAttributes},
	{http.MethodPut, levelObject, "tagging"}:     {"PutObjectTagging", (*request).putObjectTagging},
	{http.MethodDelete, levelObject, "tagging"}:  {"DeleteObjectTagging", (*request).deleteObjectTagging},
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
	if r.Method == http.MethodOptions {
		return r.answerPreflight()
	} else if _, err := r.applyCORS(r.Method, nil); err != nil {
		return err
	}
	if r.isFormUpload() {
		return r.postObject(now)
	}
	route := r.getRoute()
	operation, isSupported := operations[route]
	if isSupported {
		r.operationName = operation.name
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
