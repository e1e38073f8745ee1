package s3

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"maps"
	"net/http"
	"net/mail"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	signatureAlgorithm   = "AWS4-HMAC-SHA256"
	signatureTimeFormat  = "20060102T150405Z"
	maxClockSkew         = 15 * time.Minute
	maxPresignedLifetime = 7 * 24 * time.Hour

	payloadUnsigned        = "UNSIGNED-PAYLOAD"
	payloadUnsignedTrailer = "STREAMING-UNSIGNED-PAYLOAD-TRAILER"
	payloadSignedChunks    = "STREAMING-AWS4-HMAC-SHA256-PAYLOAD"
	payloadSignedTrailer   = "STREAMING-AWS4-HMAC-SHA256-PAYLOAD-TRAILER"
	emptySHA256            = "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855"
)

// signature is the Signature V4 of a request, from its Authorization header or
// from the query of a presigned URL.
type signature struct {
	accessKeyID string
	// scope is "date/region/s3/aws4_request". Every region is accepted.
	scope         string
	timestamp     string
	signedHeaders string
	// payloadHash is a SHA-256 digest in hexadecimal or a payload* constant.
	payloadHash string
	value       string
	// signingKey is set by verify.
	signingKey []byte
}

// parseSignature extracts the signature and checks its validity period at now.
func parseSignature(request *http.Request, query url.Values, now time.Time) (*signature, error) {
	authorization := request.Header.Get("Authorization")
	switch {
	case authorization != "":
		return parseHeaderSignature(request.Header, authorization, now)
	case query.Has("X-Amz-Algorithm"):
		return parseQuerySignature(query, now)
	}
	return nil, newError(codeAccessDenied, "the request has no signature")
}

func parseHeaderSignature(header http.Header, authorization string, now time.Time) (*signature, error) {
	fields, found := strings.CutPrefix(authorization, signatureAlgorithm+" ")
	if !found {
		return nil, newError(codeInvalidRequest, "the Authorization header must use %s", signatureAlgorithm)
	}
	s := &signature{timestamp: header.Get("X-Amz-Date"), payloadHash: header.Get("X-Amz-Content-Sha256")}
	for field := range strings.SplitSeq(fields, ",") {
		switch name, value, _ := strings.Cut(strings.TrimSpace(field), "="); name {
		case "Credential":
			s.accessKeyID, s.scope, _ = strings.Cut(value, "/")
		case "SignedHeaders":
			s.signedHeaders = value
		case "Signature":
			s.value = value
		}
	}
	if s.timestamp == "" {
		if date, err := mail.ParseDate(header.Get("Date")); err == nil {
			s.timestamp = date.UTC().Format(signatureTimeFormat)
		}
	}
	signedAt, err := s.validateFields(codeAuthorizationHeader)
	switch {
	case err != nil:
		return nil, err
	case now.Sub(signedAt).Abs() > maxClockSkew:
		return nil, newError(codeRequestTimeTooSkewed, "request time %s differs from server time %s by more than %v",
			s.timestamp, now.UTC().Format(signatureTimeFormat), maxClockSkew)
	case s.payloadHash == "":
		return nil, newError(codeInvalidRequest, "the header x-amz-content-sha256 is missing")
	}
	return s, nil
}

func parseQuerySignature(query url.Values, now time.Time) (*signature, error) {
	if algorithm := query.Get("X-Amz-Algorithm"); algorithm != signatureAlgorithm {
		return nil, newError(codeAuthorizationQuery, "X-Amz-Algorithm is %q, expected %s", algorithm, signatureAlgorithm)
	}
	s := &signature{
		timestamp: query.Get("X-Amz-Date"), signedHeaders: query.Get("X-Amz-SignedHeaders"),
		value: query.Get("X-Amz-Signature"), payloadHash: payloadUnsigned,
	}
	s.accessKeyID, s.scope, _ = strings.Cut(query.Get("X-Amz-Credential"), "/")
	signedAt, err := s.validateFields(codeAuthorizationQuery)
	if err != nil {
		return nil, err
	}
	seconds, err := strconv.ParseInt(query.Get("X-Amz-Expires"), 10, 32)
	lifetime := time.Duration(seconds) * time.Second
	switch {
	case err != nil || lifetime > maxPresignedLifetime:
		return nil, newError(codeAuthorizationQuery, "X-Amz-Expires is %q, expected at most %.0f seconds", query.Get("X-Amz-Expires"), maxPresignedLifetime.Seconds())
	case now.After(signedAt.Add(lifetime)):
		return nil, newError(codeAccessDenied, "the URL expired at %s", signedAt.Add(lifetime).Format(time.RFC3339))
	case signedAt.Sub(now) > maxClockSkew:
		return nil, newError(codeAccessDenied, "the URL is not valid before %s", signedAt.Format(time.RFC3339))
	}
	return s, nil
}

// validateFields returns the signing time, or an error with code.
func (s *signature) validateFields(code errorCode) (time.Time, error) {
	signedAt, err := time.Parse(signatureTimeFormat, s.timestamp)
	switch {
	case err != nil:
		return signedAt, newError(codeAccessDenied, "X-Amz-Date is %q, expected the format %s", s.timestamp, signatureTimeFormat)
	case s.accessKeyID == "" || s.signedHeaders == "" || s.value == "":
		return signedAt, newError(code, "one of Credential, SignedHeaders and Signature is missing")
	case strings.Count(s.scope, "/") != 3 || !strings.HasPrefix(s.scope, s.timestamp[:8]+"/") || !strings.HasSuffix(s.scope, "/s3/aws4_request"):
		return signedAt, newError(code, "credential scope is %q, expected %s/REGION/s3/aws4_request", s.scope, s.timestamp[:8])
	}
	return signedAt, nil
}

// verify returns an error unless request was signed with signingKey.
func (s *signature) verify(request *http.Request, query url.Values, signingKey []byte) error {
	signedHeaders := strings.Split(s.signedHeaders, ";")
	if !slices.Contains(signedHeaders, "host") {
		return newError(codeAccessDenied, "the header host is not signed")
	}
	// An unsigned x-amz-copy-source would turn a presigned PUT into a read.
	for name := range request.Header {
		if strings.HasPrefix(name, "X-Amz-") && name != "X-Amz-Content-Sha256" && !slices.Contains(signedHeaders, strings.ToLower(name)) {
			return newError(codeAccessDenied, "the header %s is not signed", strings.ToLower(name))
		}
	}
	// The canonical request does not distinguish an absent header from an empty one, or runs of whitespace.
	for _, name := range signedHeaders {
		if strings.HasPrefix(name, "x-amz-") && request.Header.Values(name) == nil {
			return newError(codeAccessDenied, "the signed header %s is missing", name)
		}
	}
	if source := request.Header.Get(copySourceHeader); source != getCanonicalHeader(request, copySourceHeader) {
		return newError(codeAccessDenied, "the signature cannot cover the whitespace in x-amz-copy-source=%q; percent-encode it", source)
	}
	s.signingKey = signingKey
	digest := sha256.Sum256(s.buildCanonicalRequest(request, query, signedHeaders))
	if !s.isValid(s.value, "", hex.EncodeToString(digest[:])) {
		return s.newMismatchError()
	}
	return nil
}

func (s *signature) newMismatchError() error {
	return newError(codeSignatureDoesNotMatch, "the signature does not match the request and the secret of access key %s", s.accessKeyID)
}

func deriveSigningKey(secret, scope string) []byte {
	key := []byte("AWS4" + secret)
	for element := range strings.SplitSeq(scope, "/") {
		key = computeHMAC(key, element)
	}
	return key
}

// isValid reports whether value signs content, the last lines of a string to
// sign whose algorithm has algorithmSuffix.
func (s *signature) isValid(value, algorithmSuffix, content string) bool {
	expected := computeHMAC(s.signingKey, signatureAlgorithm+algorithmSuffix+"\n"+s.timestamp+"\n"+s.scope+"\n"+content)
	actual, err := hex.DecodeString(value)
	return err == nil && hmac.Equal(actual, expected)
}

func (s *signature) buildCanonicalRequest(request *http.Request, query url.Values, signedHeaders []string) []byte {
	text := make([]byte, 0, 512)
	appendAll := func(elements ...string) {
		for _, element := range elements {
			text = append(text, element...)
		}
	}
	appendAll(request.Method, "\n", escapePath(request.URL.Path), "\n")
	separator := ""
	for _, name := range slices.Sorted(maps.Keys(query)) {
		if name == "X-Amz-Signature" {
			continue
		}
		for _, value := range slices.Sorted(slices.Values(query[name])) {
			appendAll(separator, escapeComponent(name), "=", escapeComponent(value))
			separator = "&"
		}
	}
	appendAll("\n")
	for _, name := range signedHeaders {
		appendAll(name, ":", getCanonicalHeader(request, name), "\n")
	}
	appendAll("\n", s.signedHeaders, "\n", s.payloadHash)
	return text
}

func getCanonicalHeader(request *http.Request, name string) string {
	// net/http moves these two out of Header.
	switch name {
	case "host":
		return request.Host
	case "transfer-encoding":
		return strings.Join(request.TransferEncoding, ",")
	}
	value := strings.Join(request.Header.Values(name), ",")
	if strings.Contains(value, "  ") || strings.Contains(value, "\t") {
		return strings.Join(strings.Fields(value), " ")
	}
	return value
}

func computeHMAC(key []byte, message string) []byte {
	hash := hmac.New(sha256.New, key)
	hash.Write([]byte(message))
	return hash.Sum(nil)
}

// escapeComponent percent-encodes every byte outside RFC 3986's unreserved set.
func escapeComponent(text string) string {
	return strings.ReplaceAll(url.QueryEscape(text), "+", "%20")
}

// escapePath is escapeComponent with slashes retained.
func escapePath(path string) string {
	return strings.ReplaceAll(escapeComponent(path), "%2F", "/")
}
