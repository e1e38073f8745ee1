package driver

import (
	"bytes"
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	signer "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/smithy-go/encoding/httpbinding"

	"tierstore.example/tierstore/internal/base/object"
)

const (
	maxS3ConnectionCount = 2048
	maxS3PageLength      = 1000
	unsignedPayload      = "UNSIGNED-PAYLOAD"
)

// s3Store treats the first element of a key as its bucket. S3 has conditional
// writes of one whole object only, so other transactions go to fallback.
type s3Store struct {
	endpoint    string
	credentials aws.Credentials
	signer      *signer.Signer
	client      *http.Client
	fallback    Store
}

// NewS3Store returns a store on the S3 endpoint, and a function that closes it.
func NewS3Store(endpoint, accessKeyID, secretAccessKey string, fallback Store) (Store, func()) {
	transport := &http.Transport{MaxConnsPerHost: maxS3ConnectionCount, MaxIdleConnsPerHost: maxS3ConnectionCount, DisableCompression: true}
	return &s3Store{
		endpoint:    strings.TrimSuffix(endpoint, "/"),
		credentials: aws.Credentials{AccessKeyID: accessKeyID, SecretAccessKey: secretAccessKey},
		signer:      signer.NewSigner(func(options *signer.SignerOptions) { options.DisableURIPathEscaping = true }),
		client:      &http.Client{Transport: transport},
		fallback:    fallback,
	}, transport.CloseIdleConnections
}

// s3Request is a request without its signature. Size is the length of body.
type s3Request struct {
	method, key string
	query       url.Values
	header      http.Header
	body        io.Reader
	size        int64
}

// send calls handle with a response below 300, 404 or 416.
func (s *s3Store) send(ctx context.Context, r s3Request, handle func(*http.Response) error) error {
	request, err := http.NewRequestWithContext(ctx, r.method, s.endpoint+"/"+httpbinding.EscapePath(r.key, false), r.body)
	if err != nil {
		return fmt.Errorf("%w: %w", err, object.ErrInvalid)
	}
	request.URL.RawQuery, request.ContentLength = r.query.Encode(), r.size
	if r.header != nil {
		request.Header = r.header
	}
	request.Header.Set("X-Amz-Content-Sha256", unsignedPayload)
	if err := s.signer.SignHTTP(ctx, s.credentials, request, unsignedPayload, "s3", "us-east-1", time.Now()); err != nil {
		return fmt.Errorf("%w: %w", err, object.ErrInvalid)
	}
	undecided := object.ErrUnknownOutcome
	if r.method == http.MethodGet {
		undecided = object.ErrUnavailable
	}
	response, err := s.client.Do(request)
	if networkErr, isNetwork := errors.AsType[*net.OpError](err); isNetwork && networkErr.Op == "dial" {
		undecided = object.ErrUnavailable
	}
	if err != nil {
		return fmt.Errorf("%w: %w", err, undecided)
	}
	defer response.Body.Close()
	switch status := response.StatusCode; {
	case status < http.StatusMultipleChoices, status == http.StatusNotFound, status == http.StatusRequestedRangeNotSatisfiable:
		err = handle(response)
		if err == nil {
			_, _ = io.Copy(io.Discard, response.Body)
		}
		return err
	case status == http.StatusPreconditionFailed, status == http.StatusConflict:
		undecided = object.ErrConflict
	case status == http.StatusServiceUnavailable:
		undecided = object.ErrUnavailable
	case status < http.StatusInternalServerError:
		undecided = object.ErrInvalid
	}
	text, _ := io.ReadAll(io.LimitReader(response.Body, 1024))
	return fmt.Errorf("%s %s: %s: %s: %w", r.method, r.key, response.Status, text, undecided)
}

// get returns the ETag of the object, or "".
func (s *s3Store) get(ctx context.Context, read *Read) (etag string, err error) {
	request := s3Request{method: http.MethodGet, key: read.Key}
	if !read.IsWhole {
		request.header = http.Header{"Range": {fmt.Sprintf("bytes=%d-%d", read.Offset, read.Offset+read.Length-1)}}
	}
	err = s.send(ctx, request, func(response *http.Response) error {
		read.IsFound = response.StatusCode != http.StatusNotFound
		if response.StatusCode >= http.StatusMultipleChoices {
			return nil
		}
		etag = response.Header.Get("ETag")
		return useBuffer(read.Length, func(buffer []byte) error {
			_, err := io.CopyBuffer(read.Sink, response.Body, buffer)
			return err
		})
	})
	return etag, err
}

func (s *s3Store) Read(ctx context.Context, read *Read) error {
	_, err := s.get(ctx, read)
	return err
}

func (s *s3Store) put(ctx context.Context, write Write, conditions http.Header) error {
	request := s3Request{method: http.MethodPut, key: write.Key, header: conditions, body: newValueReader(write.Value), size: write.Value.Size}
	if request.size <= smallBufferSize {
		request.body = bytes.NewReader(write.Value.GetBytes())
	}
	return s.send(ctx, request, func(response *http.Response) error {
		switch {
		case response.StatusCode == http.StatusOK:
			return nil
		case conditions != nil:
			return fmt.Errorf("PUT %s: deleted after it was read: %w", write.Key, object.ErrConflict)
		default:
			return fmt.Errorf("PUT %s: %s: %w", write.Key, response.Status, object.ErrNotFound)
		}
	})
}

func (s *s3Store) Write(ctx context.Context, write Write) error { return s.put(ctx, write, nil) }

func (s *s3Store) Delete(ctx context.Context, key string) error {
	return s.send(ctx, s3Request{method: http.MethodDelete, key: key}, func(*http.Response) error { return nil })
}

func (s *s3Store) List(ctx context.Context, keyPrefix, after string, limit int) (page Page, err error) {
	bucket, prefix, _ := strings.Cut(keyPrefix, "/")
	for isTruncated := true; isTruncated && err == nil && len(page.Keys) < limit; {
		query := url.Values{"list-type": {"2"}, "prefix": {prefix}, "max-keys": {strconv.Itoa(min(limit-len(page.Keys), maxS3PageLength))}}
		if after != "" {
			query.Set("start-after", strings.TrimPrefix(after, bucket+"/"))
		}
		err = s.send(ctx, s3Request{method: http.MethodGet, key: bucket, query: query}, func(response *http.Response) error {
			var result struct {
				XMLName     xml.Name `xml:"ListBucketResult"`
				IsTruncated bool
				Contents    []struct{ Key string }
			}
			err := xml.NewDecoder(response.Body).Decode(&result)
			for _, entry := range result.Contents {
				after = bucket + "/" + entry.Key
				page.Keys = append(page.Keys, after)
			}
			isTruncated = result.IsTruncated
			return err
		})
	}
	return page, err
}

func (s *s3Store) Transact(ctx context.Context, kind TransactionKind, attempt func(Transaction) error) error {
	if kind != SingleUpdate {
		return s.fallback.Transact(ctx, kind, attempt)
	}
	return RetryConflicts(ctx, func() error {
		update := &s3Update{store: s}
		if err := attempt(update); err != nil {
			return err
		}
		if update.etag == "" {
			return s.put(ctx, update.write, http.Header{"If-None-Match": {"*"}})
		}
		return s.put(ctx, update.write, http.Header{"If-Match": {update.etag}})
	})
}

// s3Update is one attempt of a SingleUpdate.
type s3Update struct {
	store *s3Store
	etag  string
	write Write
}

func (u *s3Update) Read(ctx context.Context, reads []*Read) (err error) {
	u.etag, err = u.store.get(ctx, reads[0])
	return err
}

func (u *s3Update) Write(_ context.Context, write Write) error {
	u.write = write
	return nil
}

func (u *s3Update) Patch(_ context.Context, key string, _ int64, _ []byte) error {
	return fmt.Errorf("patch %s: S3 cannot patch an object: %w", key, object.ErrInvalid)
}
