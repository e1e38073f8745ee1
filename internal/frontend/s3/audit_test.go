package s3

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"tierstore.example/tierstore/internal/base/audit"
	"tierstore.example/tierstore/internal/base/audit/audittest"
	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/clientcore/clienttest"
)

func TestAuditNamesTheAccessKeyAndNoSecret(t *testing.T) {
	t.Parallel()
	log, directory := audittest.Open(t, audit.Config{RecordsChanges: true})
	e := startEndpointWith(t, clienttest.Options{}, Config{Audit: log})
	key, limited := e.createKey(clientcore.Access{Prefix: "bucket/own/"})
	putObject := func(client *awss3.Client, name string) error {
		_, err := client.PutObject(t.Context(), &awss3.PutObjectInput{Bucket: testBucket, Key: &name, Body: strings.NewReader("value")})
		return err
	}
	require.NoError(t, putObject(limited, "own/a"))
	require.Error(t, putObject(limited, "foreign"))
	require.Error(t, putObject(e.newSDKClient(AccessKey{ID: key.ID, Secret: "wrong"}), "forged"))
	require.Error(t, putObject(e.newSDKClient(AccessKey{ID: key.Secret, Secret: key.ID}), "swapped"))
	_, err := limited.DeleteObjects(t.Context(), &awss3.DeleteObjectsInput{
		Bucket: testBucket, Delete: &types.Delete{Objects: []types.ObjectIdentifier{{Key: aws.String("own/a")}, {Key: aws.String("foreign")}}},
	})
	require.NoError(t, err)

	fields, caller := []string{"action", "credential", "credential_id", "key", "detail", "result"}, "|s3:test|"+key.ID
	audittest.AwaitRecords(t, directory, audit.Refusals, fields,
		"s3:PutObject"+caller+"|bucket/foreign||AccessDenied",
		"s3:DeleteObjects"+caller+"|bucket/foreign||AccessDenied",
		"s3:PutObject|||bucket/forged|claimed access key "+key.ID+"|SignatureDoesNotMatch",
		"s3:PutObject|||bucket/swapped||InvalidAccessKeyId")
	audittest.AwaitRecords(t, directory, audit.Changes, fields,
		"s3:CreateBucket|s3:test|"+e.key.ID+"|bucket/||ok", "s3:PutObject"+caller+"|bucket/own/a||ok",
		"s3:DeleteObjects"+caller+"|bucket/own/a||ok", "s3:DeleteObjects"+caller+"|bucket/||ok")
}

func TestAuditRecordsAFormThatRedirects(t *testing.T) {
	t.Parallel()
	log, directory := audittest.Open(t, audit.Config{RecordsChanges: true})
	e := startEndpointWith(t, clienttest.Options{}, Config{Audit: log})
	form := signForm(e.key, time.Now().Add(time.Hour), `, {"redirect": "https://example.com/"}`)
	form["redirect"] = "https://example.com/"
	response, err := new(http.Transport).RoundTrip(e.newFormRequest(encodeForm(t, form, "content")))
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, http.StatusSeeOther, response.StatusCode)
	audittest.AwaitRecords(t, directory, audit.Changes, []string{"action", "key", "result"},
		"s3:CreateBucket|bucket/|ok", "s3:PostObject|bucket/uploads/photo.jpg|ok")
}
