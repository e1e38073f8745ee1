package s3

import (
	"slices"
	"strings"
)

// writeOptionPrefixes start the headers that change what a write does, or whether it applies.
var writeOptionPrefixes = []string{"If-", "Content-Range", "Range", "X-Amz-If-", copySourceHeader, "X-Amz-Rename-"}

var copySourceOptions = []string{
	copySourceHeader, copySourceHeader + "-If-Match", copySourceHeader + "-If-None-Match",
	copySourceHeader + "-If-Modified-Since", copySourceHeader + "-If-Unmodified-Since",
}

// supportedWriteOptions has those of the headers that each operation obeys.
var supportedWriteOptions = map[string][]string{
	"PutObject":               {"If-Match", "If-None-Match"},
	"CopyObject":              append([]string{"If-Match", "If-None-Match"}, copySourceOptions...),
	"UploadPartCopy":          append([]string{copySourceHeader + "-Range"}, copySourceOptions...),
	"CompleteMultipartUpload": {"If-Match", "If-None-Match"},
	"DeleteObject":            {"If-Match", "X-Amz-If-Match-Size", "X-Amz-If-Match-Last-Modified-Time"},
}

// copyOperationNames has the operations that x-amz-copy-source turns into others.
var copyOperationNames = map[string]string{"PutObject": "CopyObject", "UploadPart": "UploadPartCopy"}

// rejectIgnoredWriteOptions refuses a write with a header, parameter or body that its operation
// would ignore. It sets the operationName of a copy.
func (r *request) rejectIgnoredWriteOptions() error {
	if copyName, canCopy := copyOperationNames[r.operationName]; canCopy && r.Header[copySourceHeader] != nil {
		r.operationName = copyName
		if err := r.requireEmptyBody(); err != nil {
			return err
		}
	}
	for name, values := range r.Header {
		switch {
		case strings.HasSuffix(name, "-Expected-Bucket-Owner") && !strings.HasPrefix(name, "X-Amz-Meta-") && values[0] != ownerName:
			return newError(codeAccessDenied, "%s is %q, but the owner of every bucket is %q", strings.ToLower(name), values[0], ownerName)
		case !hasAnyPrefix(name, writeOptionPrefixes):
		case !slices.Contains(supportedWriteOptions[r.operationName], name):
			return newError(codeNotImplemented, "%s does not support the header %s", r.operationName, strings.ToLower(name))
		case values[0] == "":
			return newError(codeInvalidArgument, "the header %s is empty", strings.ToLower(name))
		}
	}
	switch {
	case r.query.Has("partNumber") && !strings.HasPrefix(r.operationName, "UploadPart"):
		return newError(codeInvalidArgument, "%s does not take partNumber; a part needs PUT and uploadId", r.operationName)
	case r.key == "" && strings.HasSuffix(r.query.Get("x-id"), "Object"):
		return newError(codeInvalidRequest, "%s has no key in the path %q; use path-style addressing or set the endpoint's domain", r.query.Get("x-id"), r.URL.Path)
	}
	return nil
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
