package s3

import (
	"net/http"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"
)

func TestPlusSignInCopySourceIsASpace(t *testing.T) {
	e := startEndpoint(t)
	e.putObjects("a b", "a+b", "a+b 100%")
	for source, expected := range map[string]string{"a+b": "a b", "a%20b": "a b", "a%2Bb": "a+b", "a%2Bb+100%25": "a+b 100%"} {
		e.checkRequests(requestCase{http.MethodPut, "/bucket/copy", "", []string{copySourceHeader, "bucket/" + source}, http.StatusOK, ""})
		e.requireContent(&awss3.GetObjectInput{Key: aws.String("copy")}, []byte(expected))
	}
}
