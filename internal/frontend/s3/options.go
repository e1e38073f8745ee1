package s3

import (
	"net/http"
	"slices"
	"strings"

	"tierstore.example/tierstore/internal/frontend/s3record"
)

// One rule covers every option of a request: a query parameter, a condition, a range or an x-amz-*
// header is refused unless the operation obeys it, or its value asks for what happens anyway.

// headerRule says when a header is accepted.
type headerRule struct {
	// operationNames are the operations that obey the header.
	operationNames []string
	// isNeutral, if it is set, reports whether any other operation can ignore the header with value.
	isNeutral func(r *request, value string) bool
}

func acceptAnyValue(*request, string) bool { return true }

func acceptOnReads(r *request, _ string) bool { return !r.isWrite() }

func acceptValues(values ...string) func(*request, string) bool {
	return func(_ *request, value string) bool { return slices.Contains(values, value) }
}

var (
	objectReads       = []string{"GetObject", "HeadObject", "GetObjectAttributes"}
	conditionalWrites = []string{"PutObject", "CopyObject", "CompleteMultipartUpload"}
	copies            = []string{"CopyObject", "UploadPartCopy"}
	// bodyWrites are the operations whose checksum describes the body of the request.
	bodyWrites = []string{
		"PutObject", "PostObject", "UploadPart", "DeleteObjects", "CreateBucket", "PutBucketLifecycleConfiguration", "PutBucketCors", "PutObjectTagging",
	}
)

// optionHeaderPrefixes start the headers that need a rule. HTTP lets a server ignore all others.
var optionHeaderPrefixes = []string{"If-", "Range", "Content-Range", "X-Amz-"}

// informationalHeaders sign a request, describe its sender, or repeat a response. None selects a behavior.
var informationalHeaders = []string{
	"X-Amz-Algorithm", "X-Amz-Content-Sha256", "X-Amz-Credential", "X-Amz-Date", "X-Amz-Decoded-Content-Length",
	"X-Amz-Expires", "X-Amz-Security-Token", "X-Amz-Signature", "X-Amz-Signedheaders",
	"X-Amz-Api-Version", "X-Amz-Cf-Id", "X-Amz-Te", "X-Amz-User-Agent",
	"X-Amz-Id-2", "X-Amz-Missing-Meta", "X-Amz-Mp-Parts-Count", "X-Amz-Request-Id", "X-Amz-Tagging-Count",
}

var headerRules = map[string]headerRule{
	// RFC 9110 lets a read answer in full despite a range or a cache's condition.
	"If-Match":            {operationNames: slices.Concat(objectReads, conditionalWrites, []string{"DeleteObject"})},
	"If-Unmodified-Since": {operationNames: objectReads},
	"If-None-Match":       {conditionalWrites, acceptOnReads},
	"If-Modified-Since":   {isNeutral: acceptOnReads},
	"If-Range":            {isNeutral: acceptOnReads},
	"Range":               {isNeutral: acceptOnReads},

	"X-Amz-If-Match-Size":               {operationNames: []string{"DeleteObject"}},
	"X-Amz-If-Match-Last-Modified-Time": {operationNames: []string{"DeleteObject"}},

	copySourceHeader:                          {operationNames: copies},
	copySourceHeader + "-If-Match":            {operationNames: copies},
	copySourceHeader + "-If-None-Match":       {operationNames: copies},
	copySourceHeader + "-If-Modified-Since":   {operationNames: copies},
	copySourceHeader + "-If-Unmodified-Since": {operationNames: copies},
	copySourceHeader + "-Range":               {operationNames: []string{"UploadPartCopy"}},
	"X-Amz-Metadata-Directive":                {[]string{"CopyObject"}, acceptValues("COPY", "REPLACE")},

	taggingHeader:          {operationNames: []string{"PutObject", "PostObject", "CopyObject", "CreateMultipartUpload"}},
	taggingDirectiveHeader: {isNeutral: acceptValues("COPY", "REPLACE")},

	checksumAlgorithmHeader: {
		operationNames: slices.Concat(bodyWrites, copies, []string{"CreateMultipartUpload", "CompleteMultipartUpload"}),
	},
	sdkChecksumAlgorithmHeader: {bodyWrites, acceptAnyValue},
	checksumTypeHeader: {
		[]string{"CreateMultipartUpload", "UploadPart", "UploadPartCopy", "CompleteMultipartUpload"},
		acceptValues(s3record.ChecksumTypeFullObject),
	},
	checksumModeHeader:     {isNeutral: func(_ *request, value string) bool { return strings.EqualFold(value, "ENABLED") }},
	"X-Amz-Trailer":        {operationNames: bodyWrites},
	"X-Amz-Mp-Object-Size": {operationNames: []string{"CompleteMultipartUpload"}},

	"X-Amz-Object-Attributes":  {operationNames: []string{"GetObjectAttributes"}},
	"X-Amz-Max-Parts":          {operationNames: []string{"GetObjectAttributes"}},
	"X-Amz-Part-Number-Marker": {operationNames: []string{"GetObjectAttributes"}},

	// There is one owner, who pays, and one storage class. No object has a lock, an annotation or an archived state.
	"X-Amz-Object-Annotation-Directive": {isNeutral: acceptValues("COPY", "EXCLUDE")},
	"X-Amz-Acl":                         {isNeutral: acceptValues("private", "bucket-owner-full-control")},
	"X-Amz-Object-Ownership":            {isNeutral: acceptValues("BucketOwnerEnforced", "BucketOwnerPreferred", "ObjectWriter")},
	"X-Amz-Request-Payer":               {isNeutral: acceptValues("requester")},
	"X-Amz-Bucket-Namespace":            {isNeutral: acceptValues("global")},
	storageClassHeader:                  {isNeutral: acceptValues(storageClass)},
	"X-Amz-Bypass-Governance-Retention": {isNeutral: acceptAnyValue},
	"X-Amz-Optional-Object-Attributes":  {isNeutral: acceptValues("RestoreStatus")},
}

// checksumValueRule is the rule of a header such as x-amz-checksum-crc32.
var checksumValueRule = headerRule{operationNames: append([]string{"CompleteMultipartUpload"}, bodyWrites...)}

// operationParameters has the query parameters that each operation obeys, other than its subresource.
var operationParameters = map[string][]string{
	"ListBuckets":          {"bucket-region", "continuation-token", "max-buckets", "prefix"},
	"ListObjects":          {"delimiter", "encoding-type", "fetch-owner", "marker", "max-keys", "prefix"},
	"ListObjectsV2":        {"continuation-token", "delimiter", "encoding-type", "fetch-owner", "max-keys", "prefix", "start-after"},
	"ListObjectVersions":   {"delimiter", "encoding-type", "key-marker", "max-keys", "prefix", "version-id-marker"},
	"ListMultipartUploads": {"delimiter", "encoding-type", "key-marker", "max-uploads", "prefix", "upload-id-marker"},
	"ListParts":            {"encoding-type", "max-parts", "part-number-marker"},
	"GetObject":            objectReadParameters,
	"HeadObject":           objectReadParameters,
	"GetObjectAttributes":  {"versionId"},
	"GetObjectAcl":         {"versionId"},
	"PutObjectTagging":     {"versionId"},
	"DeleteObjectTagging":  {"versionId"},
	"GetObjectTagging":     {"versionId"},
	"DeleteObject":         {"versionId"},
	"UploadPart":           {"partNumber"},
	"UploadPartCopy":       {"partNumber"},
}

var objectReadParameters = []string{
	"partNumber", "versionId", "response-cache-control", "response-content-disposition", "response-content-encoding",
	"response-content-language", "response-content-type", "response-expires",
}

// isOperationParameter reports whether any operation obeys the query parameter name.
func isOperationParameter(name string) bool {
	for _, names := range operationParameters {
		if slices.Contains(names, name) {
			return true
		}
	}
	return false
}

// copyOperationNames has the operations that x-amz-copy-source turns into others.
var copyOperationNames = map[string]string{"PutObject": "CopyObject", "UploadPart": "UploadPartCopy"}

func (r *request) isWrite() bool { return r.Method != http.MethodGet && r.Method != http.MethodHead }

// rejectIgnoredOptions refuses a request with a header, parameter or body that its operation
// would ignore. It sets the operationName of a copy.
func (r *request) rejectIgnoredOptions() error {
	if copyName, canCopy := copyOperationNames[r.operationName]; canCopy && r.Header[copySourceHeader] != nil {
		r.operationName = copyName
		if err := r.requireEmptyBody(); err != nil {
			return err
		}
	}
	for name, values := range r.Header {
		if err := r.checkHeader(name, values[0]); err != nil {
			return err
		}
	}
	for name := range r.Trailer {
		if hasAnyPrefix(name, optionHeaderPrefixes) || name == "Content-Md5" {
			return newError(codeNotImplemented, "the HTTP trailer %s is not supported; use aws-chunked", strings.ToLower(name))
		}
	}
	return r.checkParameters()
}

func (r *request) checkHeader(name, value string) error {
	if !hasAnyPrefix(name, optionHeaderPrefixes) || strings.HasPrefix(name, "X-Amz-Meta-") || slices.Contains(informationalHeaders, name) {
		return nil
	}
	if name == "X-Amz-Expected-Bucket-Owner" || name == "X-Amz-Source-Expected-Bucket-Owner" {
		if value != ownerName {
			return newError(codeAccessDenied, "%s is %q, but the owner of every bucket is %q", strings.ToLower(name), value, ownerName)
		}
		return nil
	}
	rule, hasRule := headerRules[name]
	isChecksumValue := !hasRule && strings.HasPrefix(name, checksumHeaderPrefix)
	if isChecksumValue {
		rule = checksumValueRule
	}
	// An empty variable of a script must not turn a conditional or verified write into a plain one.
	needsValue := r.isWrite() && (isChecksumValue || hasAnyPrefix(name, writeOptionPrefixes))
	switch isObeyed := slices.Contains(rule.operationNames, r.operationName); {
	case isObeyed && needsValue && value == "":
		return newError(codeInvalidArgument, "the header %s is empty", strings.ToLower(name))
	case isObeyed, rule.isNeutral != nil && rule.isNeutral(r, value), value == "" && !needsValue:
		return nil
	case strings.HasSuffix(name, "-Enabled") && strings.EqualFold(value, "false"), isEmptyBodyChecksum(name, value):
		return nil
	case rule.isNeutral != nil && strings.HasPrefix(name, "X-Amz-"):
		return newError(codeNotImplemented, "%s does not support the header %s with the value %q", r.operationName, strings.ToLower(name), value)
	}
	// The value may be an encryption key.
	return newError(codeNotImplemented, "%s does not support the header %s", r.operationName, strings.ToLower(name))
}

// checkParameters refuses the parameters of other operations. getRoute has taken unknown ones for subresources.
func (r *request) checkParameters() error {
	for name, values := range r.query {
		isIgnored := isOperationParameter(name) && !slices.Contains(operationParameters[r.operationName], name)
		if isIgnored && (values[0] != "" || r.isWrite()) {
			return newError(codeInvalidArgument, "%s does not take the parameter %s", r.operationName, name)
		}
	}
	switch operationID := r.query.Get("x-id"); {
	case r.query.Has("list-type") && r.query.Get("list-type") != "2":
		return newError(codeInvalidArgument, "list-type is %q, expected 2", r.query.Get("list-type"))
	case r.key == "" && strings.HasSuffix(operationID, "Object"):
		return newError(codeInvalidRequest, "%s has no key in the path %q; use path-style addressing or set the endpoint's domain",
			operationID, r.URL.Path)
	}
	if err := validateVersionID(r.query.Get("version-id-marker")); err != nil {
		return err
	}
	return validateVersionID(r.query.Get("versionId"))
}

// validateVersionID accepts the only version that an unversioned bucket has.
func validateVersionID(versionID string) error {
	if versionID != "" && versionID != "null" {
		return newError(codeInvalidArgument, "version ID is %q, but buckets are not versioned", versionID)
	}
	return nil
}

func hasAnyPrefix(name string, prefixes []string) bool {
	return slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(name, prefix) })
}

func (r *request) requireEmptyBody() error {
	if r.ContentLength == 0 {
		return nil
	}
	b, err := r.openBody(false, "")
	if err == nil {
		_, err = b.readAll(0)
	}
	if hasCode(err, codeEntityTooLarge) {
		return newError(codeInvalidRequest, "%s does not take a body", r.operationName)
	}
	return err
}
