package faulttest

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"syscall"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/s3"
)

// s3Driver uses the AWS SDK without retries, since a retry is a second write.
type s3Driver struct{ *awss3.Client }

func newS3Driver(t *testing.T, url string, key s3.AccessKey) s3Driver {
	transport := &http.Transport{MaxIdleConnsPerHost: 64}
	t.Cleanup(transport.CloseIdleConnections)
	return s3Driver{awss3.New(awss3.Options{
		BaseEndpoint: &url, Region: "us-east-1", UsePathStyle: true, Retryer: aws.NopRetryer{}, HTTPClient: &http.Client{Transport: transport},
		Credentials: aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
			return aws.Credentials{AccessKeyID: key.ID, SecretAccessKey: key.Secret}, nil
		}),
	})}
}

func getObjectName(key string) *string { return new(strings.TrimPrefix(key, bucketName+"/")) }

func getErrorCode(err error) string {
	if apiErr, isAnswer := errors.AsType[smithy.APIError](err); isAnswer {
		return apiErr.ErrorCode()
	}
	return ""
}

// convertS3Error follows the table of statuses in docs/s3.md.
func convertS3Error(err error, isWrite bool) error {
	sentinel := clientcore.ErrUnavailable
	switch code := getErrorCode(err); {
	case err == nil:
		return nil
	case code == "SlowDown":
		sentinel = clientcore.ErrOverloaded
	case code == "PreconditionFailed", code == "ConditionalRequestConflict", code == "NoSuchKey":
		sentinel = clientcore.ErrConflict
	case code == "RequestTimeTooSkewed":
		sentinel = errClockSkew
	case code == "ServiceUnavailable", errors.Is(err, syscall.ECONNREFUSED):
	case isWrite && (code == "" || code == "InternalError"):
		sentinel = clientcore.ErrUnknownOutcome
	case code != "":
		return err
	}
	return fmt.Errorf("%w: %w", sentinel, err)
}

func (d s3Driver) getObject(ctx context.Context, key string) (result item, etag *string, err error) {
	output, err := d.GetObject(ctx, &awss3.GetObjectInput{Bucket: new(bucketName), Key: getObjectName(key)})
	result.Key = key
	if getErrorCode(err) == "NoSuchKey" {
		return result, nil, nil
	}
	if err == nil {
		defer output.Body.Close()
		result.Exists, etag = true, output.ETag
		result.Data, err = io.ReadAll(output.Body)
	}
	return result, etag, convertS3Error(err, false)
}

func (d s3Driver) listObjects(ctx context.Context) (reply, error) {
	output, err := d.ListObjectsV2(ctx, &awss3.ListObjectsV2Input{Bucket: new(bucketName), Prefix: getObjectName(keyPrefix)})
	if err != nil {
		return reply{}, convertS3Error(err, false)
	}
	result := reply{IsTruncated: *output.IsTruncated, IsAtomic: true}
	for _, object := range output.Contents {
		result.ListedKeys = append(result.ListedKeys, bucketName+"/"+*object.Key)
	}
	return result, nil
}

// execute runs a transaction, which must have one key, as a conditional put or delete.
func (d s3Driver) execute(ctx context.Context, r request) (result reply, err error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	var etag *string
	for _, key := range r.ReadKeys {
		var read item
		read, etag, err = d.getObject(ctx, key)
		if err != nil {
			return result, err
		}
		result.Reads = append(result.Reads, read)
	}
	switch r.Kind {
	case kindRead:
	case kindList:
		return d.listObjects(ctx)
	case kindDelete, kindConditionalDelete:
		if r.Kind == kindConditionalDelete && etag == nil {
			break
		}
		input := &awss3.DeleteObjectInput{Bucket: new(bucketName), Key: getObjectName(r.Writes[0].Key), IfMatch: etag}
		_, err = d.DeleteObject(ctx, input)
	case kindPut, kindTransaction:
		input := &awss3.PutObjectInput{Bucket: new(bucketName), Key: getObjectName(r.Writes[0].Key), Body: bytes.NewReader(r.Writes[0].Data), IfMatch: etag}
		if r.Kind == kindTransaction && etag == nil {
			input.IfNoneMatch = new("*")
		}
		_, err = d.PutObject(ctx, input)
	default:
		return result, errors.ErrUnsupported
	}
	return result, convertS3Error(err, true)
}
