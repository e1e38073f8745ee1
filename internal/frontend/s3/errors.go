package s3

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"tierstore.example/tierstore/internal/base/object"
)

// errorCode is an S3 error code with its HTTP status.
type errorCode struct {
	name   string
	status int
}

var (
	codeAccessDenied          = errorCode{"AccessDenied", http.StatusForbidden}
	codeAccessForbidden       = errorCode{"AccessForbidden", http.StatusForbidden}
	codeAuthorizationHeader   = errorCode{"AuthorizationHeaderMalformed", http.StatusBadRequest}
	codeAuthorizationQuery    = errorCode{"AuthorizationQueryParametersError", http.StatusBadRequest}
	codeBadDigest             = errorCode{"BadDigest", http.StatusBadRequest}
	codeBadRequest            = errorCode{"BadRequest", http.StatusBadRequest}
	codeBucketNotEmpty        = errorCode{"BucketNotEmpty", http.StatusConflict}
	codeContentSHA256Mismatch = errorCode{"XAmzContentSHA256Mismatch", http.StatusBadRequest}
	codeEntityTooLarge        = errorCode{"EntityTooLarge", http.StatusBadRequest}
	codeEntityTooSmall        = errorCode{"EntityTooSmall", http.StatusBadRequest}
	codeIncompleteBody        = errorCode{"IncompleteBody", http.StatusBadRequest}
	codeInsufficientStorage   = errorCode{"InsufficientStorage", http.StatusInsufficientStorage}
	codeInternalError         = errorCode{"InternalError", http.StatusInternalServerError}
	codeInvalidAccessKeyID    = errorCode{"InvalidAccessKeyId", http.StatusForbidden}
	codeInvalidArgument       = errorCode{"InvalidArgument", http.StatusBadRequest}
	codeInvalidBucketName     = errorCode{"InvalidBucketName", http.StatusBadRequest}
	codeInvalidDigest         = errorCode{"InvalidDigest", http.StatusBadRequest}
	codeInvalidPart           = errorCode{"InvalidPart", http.StatusBadRequest}
	codeInvalidPartNumber     = errorCode{"InvalidPartNumber", http.StatusRequestedRangeNotSatisfiable}
	codeInvalidPartOrder      = errorCode{"InvalidPartOrder", http.StatusBadRequest}
	codeInvalidPolicy         = errorCode{"InvalidPolicyDocument", http.StatusBadRequest}
	codeInvalidRange          = errorCode{"InvalidRange", http.StatusRequestedRangeNotSatisfiable}
	codeInvalidRequest        = errorCode{"InvalidRequest", http.StatusBadRequest}
	codeInvalidTag            = errorCode{"InvalidTag", http.StatusBadRequest}
	codeInvalidURI            = errorCode{"InvalidURI", http.StatusBadRequest}
	codeKeyTooLong            = errorCode{"KeyTooLongError", http.StatusBadRequest}
	codeMalformedPOST         = errorCode{"MalformedPOSTRequest", http.StatusBadRequest}
	codeMalformedXML          = errorCode{"MalformedXML", http.StatusBadRequest}
	codeMaxPostPreData        = errorCode{"MaxPostPreDataLengthExceeded", http.StatusBadRequest}
	codeMetadataTooLarge      = errorCode{"MetadataTooLarge", http.StatusBadRequest}
	codeMissingContentLength  = errorCode{"MissingContentLength", http.StatusLengthRequired}
	codeNoSuchBucket          = errorCode{"NoSuchBucket", http.StatusNotFound}
	codeNoSuchCORS            = errorCode{"NoSuchCORSConfiguration", http.StatusNotFound}
	codeNoSuchKey             = errorCode{"NoSuchKey", http.StatusNotFound}
	codeNoSuchLifecycle       = errorCode{"NoSuchLifecycleConfiguration", http.StatusNotFound}
	codeNoSuchUpload          = errorCode{"NoSuchUpload", http.StatusNotFound}
	codeNotImplemented        = errorCode{"NotImplemented", http.StatusNotImplemented}
	codeNotModified           = errorCode{"NotModified", http.StatusNotModified}
	codePreconditionFailed    = errorCode{"PreconditionFailed", http.StatusPreconditionFailed}
	codeConditionalConflict   = errorCode{"ConditionalRequestConflict", http.StatusConflict}
	codeRequestTimeout        = errorCode{"RequestTimeout", http.StatusBadRequest}
	codeRequestTimeTooSkewed  = errorCode{"RequestTimeTooSkewed", http.StatusForbidden}
	codeServiceUnavailable    = errorCode{"ServiceUnavailable", http.StatusServiceUnavailable}
	codeSignatureDoesNotMatch = errorCode{"SignatureDoesNotMatch", http.StatusForbidden}
	codeSlowDown              = errorCode{"SlowDown", http.StatusServiceUnavailable}
)

// apiError is an error that has its own S3 error code.
type apiError struct {
	code    errorCode
	message string
}

func (e *apiError) Error() string { return e.code.name + ": " + e.message }

func newError(code errorCode, format string, arguments ...any) error {
	return &apiError{code: code, message: fmt.Sprintf(format, arguments...)}
}

// storeErrorCodes is ordered: an unknown outcome takes precedence over its
// cause, because every status but 500 promises that nothing was applied.
var storeErrorCodes = []struct {
	sentinel error
	code     errorCode
}{
	{object.ErrUnknownOutcome, codeInternalError},
	{object.ErrNoSpace, codeInsufficientStorage},
	{object.ErrOverloaded, codeSlowDown},
	{object.ErrUnavailable, codeServiceUnavailable},
	{object.ErrExpired, codeServiceUnavailable},
	{context.DeadlineExceeded, codeServiceUnavailable},
	{context.Canceled, codeServiceUnavailable},
	{object.ErrNotFound, codeNoSuchKey},
	{object.ErrConflict, codeConditionalConflict},
	{object.ErrPermission, codeAccessDenied},
	{object.ErrTooLarge, codeEntityTooLarge},
	{object.ErrInvalid, codeInvalidArgument},
}

// convertError returns the S3 form of any error.
func convertError(err error) *apiError {
	if converted, ok := errors.AsType[*apiError](err); ok {
		return converted
	}
	for _, entry := range storeErrorCodes {
		if errors.Is(err, entry.sentinel) {
			return &apiError{code: entry.code, message: err.Error()}
		}
	}
	return &apiError{code: codeInternalError, message: err.Error()}
}

func hasCode(err error, code errorCode) bool { return err != nil && convertError(err).code == code }
