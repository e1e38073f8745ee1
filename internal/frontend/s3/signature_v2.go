package s3

import (
	"crypto/hmac"
	"crypto/sha1"
	"encoding/base64"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"
)

// verifyPresignedV2 checks a URL presigned with Signature V2, which boto3
// generates by default. It also copies the headers that boto3 moves into the query.
func (r *request) verifyPresignedV2(secret string, now time.Time) error {
	expires, err := strconv.ParseInt(r.query.Get("Expires"), 10, 64)
	if err != nil || now.Unix() > expires || expires > now.Add(maxPresignedLifetime+maxClockSkew).Unix() {
		return newError(codeAccessDenied, "Expires is %q, expected a time in the next %v", r.query.Get("Expires"), maxPresignedLifetime)
	}
	var parameters []string
	for _, name := range slices.Sorted(maps.Keys(r.query)) {
		switch value := r.query.Get(name); {
		case name == "AWSAccessKeyId" || name == "Expires" || name == "Signature":
		case name == "uploads":
			parameters = append(parameters, name)
		case name == "uploadId" || name == "partNumber" || name == "versionId" || strings.HasPrefix(name, "response-"):
			parameters = append(parameters, name+"="+value)
		case name == "content-type" || name == "content-md5" || strings.HasPrefix(name, "x-amz-"):
			if r.Header.Get(name) == "" {
				r.Header.Set(name, value)
			}
		default:
			return newError(codeAccessDenied, "Signature V2 does not cover the parameter %q; presign with Signature V4", name)
		}
	}
	text := r.Method + "\n" + r.Header.Get("Content-Md5") + "\n" + r.Header.Get("Content-Type") + "\n" + r.query.Get("Expires") + "\n"
	for _, name := range slices.SortedFunc(maps.Keys(r.Header), compareLowerCase) {
		if strings.HasPrefix(name, "X-Amz-") {
			text += strings.ToLower(name) + ":" + strings.Join(r.Header[name], ",") + "\n"
		}
	}
	text += escapePath("/" + escapeKey(r.getStoreKey()))
	if len(parameters) > 0 {
		text += "?" + strings.Join(parameters, "&")
	}
	hash := hmac.New(sha1.New, []byte(secret))
	hash.Write([]byte(text))
	if !hmac.Equal([]byte(base64.StdEncoding.EncodeToString(hash.Sum(nil))), []byte(r.query.Get("Signature"))) {
		return r.signature.newMismatchError()
	}
	return nil
}

func compareLowerCase(left, right string) int {
	return strings.Compare(strings.ToLower(left), strings.ToLower(right))
}
