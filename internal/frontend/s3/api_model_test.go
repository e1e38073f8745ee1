package s3

import (
	"errors"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go/middleware"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// refusedHeaderPrefixes start the inputs of the API that ask for a feature which the endpoint lacks.
var refusedHeaderPrefixes = []string{
	"X-Amz-Server-Side-Encryption", "X-Amz-Copy-Source-Server-Side-Encryption", "X-Amz-Grant-", "X-Amz-Object-Lock-",
	"X-Amz-Bucket-Object-Lock-Enabled", "X-Amz-If-Match-Initiated-Time", "X-Amz-Mfa", "X-Amz-Website-Redirect-Location",
	"X-Amz-Write-Offset-Bytes", "X-Amz-Transition-Default-Minimum-Object-Size",
}

// requestRecorder is an HTTP client that sends nothing.
type requestRecorder struct{ request *http.Request }

func (r *requestRecorder) Do(request *http.Request) (*http.Response, error) {
	r.request = request
	return nil, errors.ErrUnsupported
}

// setScalarMembers gives a value to each member of input that can become a header or a query parameter.
func setScalarMembers(input reflect.Value) {
	for _, member := range input.Fields() {
		if !member.CanSet() {
			continue
		}
		if member.Kind() == reflect.Slice && member.Type().Elem().Kind() == reflect.String {
			member.Set(reflect.MakeSlice(member.Type(), 1, 1))
			member = member.Index(0)
		} else if member.Kind() == reflect.Pointer {
			member.Set(reflect.New(member.Type().Elem()))
			member = member.Elem()
		}
		if values := member.MethodByName("Values"); values.IsValid() {
			member.Set(values.Call(nil)[0].Index(0))
		} else if member.Kind() == reflect.String {
			member.SetString("value")
		} else if member.Type() == reflect.TypeFor[time.Time]() {
			member.Set(reflect.ValueOf(time.Unix(1, 0)))
		}
	}
}

// An update of the SDK that adds an input to a supported operation fails this test until the input has a rule.
func TestEveryInputOfTheSDKHasARule(t *testing.T) {
	var recorder requestRecorder
	client := awss3.New(awss3.Options{
		BaseEndpoint: aws.String("https://127.0.0.1"), Region: "us-east-1", UsePathStyle: true, HTTPClient: &recorder, Retryer: aws.NopRetryer{},
		APIOptions: []func(*middleware.Stack) error{func(stack *middleware.Stack) error {
			_, _ = stack.Initialize.Remove("OperationInputValidation") // An operation without required members has none.
			return nil
		}},
	})
	operationNames := slices.Clone(copies)
	for _, operation := range operations {
		operationNames = append(operationNames, operation.name)
	}
	for _, operationName := range operationNames {
		method := reflect.ValueOf(client).MethodByName(operationName)
		input := reflect.New(method.Type().In(1).Elem())
		setScalarMembers(input.Elem())
		recorder.request = nil
		results := method.Call([]reflect.Value{reflect.ValueOf(t.Context()), input})
		require.NotNil(t, recorder.request, "%s: %v", operationName, results[1])
		for name := range recorder.request.Header {
			_, hasRule := headerRules[name]
			hasRule = hasRule || strings.HasPrefix(name, checksumHeaderPrefix) || hasAnyPrefix(name, refusedHeaderPrefixes)
			assert.True(t, hasRule || (&request{Request: recorder.request}).checkHeader(name, ownerName) == nil, "%s has no rule for the header %s", operationName, name)
		}
		for name := range recorder.request.URL.Query() {
			isSubresource := false
			for route := range operations {
				isSubresource = isSubresource || route.subresource == name
			}
			assert.True(t, isSubresource || name == "x-id" || slices.Contains(operationParameters[operationName], name),
				"%s has no rule for the parameter %s", operationName, name)
		}
	}
}

func TestCopyAcceptsAnnotationDirective(t *testing.T) {
	e := startEndpoint(t)
	e.putObjects("source")
	for directive, expectedStatus := range map[string]int{"EXCLUDE": 200, "COPY": 200, "MERGE": 501} {
		headers := []string{copySourceHeader, "bucket/source", "X-Amz-Object-Annotation-Directive", directive}
		e.checkRequests(requestCase{http.MethodPut, "/bucket/key", "", headers, expectedStatus, ""})
	}
}
