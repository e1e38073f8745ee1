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

	"golang.org/x/net/http/httpguts"
)

// verifyPresignedV2 checks a URL presigned with Signature V2, which boto3
// generates by default. It also copies the headers that boto3 moves into the query.
//
// The string to sign escapes nothing, so a name or value must not contain its separators.
func (r *request) verifyPresignedV2(secret string, now time.Time) error {
	expires, err := strconv.ParseInt(r.query.Get("Expires"), 10, 64)
	if err != nil || now.Unix() > expires || expires > now.Add(maxPresignedLifetime+maxClockSkew).Unix() {
		return newError(codeAccessDenied, "Expires is %q, expected a time in the next %v", r.query.Get("Expires"), maxPresignedLifetime)
	}
	var parameters []string
	for _, name := range slices.Sorted(maps.Keys(r.query)) {
		switch value := r.query.Get(name); {
		case !httpguts.ValidHeaderFieldName(name) || !httpguts.ValidHeaderFieldValue(value):
			return newError(codeAccessDenied, "Signature V2 cannot cover the characters of the parameter %q; presign with Signature V4", name)
		case name == "AWSAccessKeyId" || name == "Expires" || name == "Signature":
		case name == "uploads" && value == "":
			parameters = append(parameters, name)
		case isResourceParameter(name):
			if containsResourceParameter(value) {
				return newError(codeAccessDenied, "in Signature V2, %s=%q is the same as several parameters; presign with Signature V4", name, value)
			}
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
	previousName := ""
	for _, name := range slices.SortedFunc(maps.Keys(r.Header), compareLowerCase) {
		if strings.HasPrefix(name, "X-Amz-") {
			// The signer may have meant this line as a part of the previous value, and not as access to another key.
			if name == copySourceHeader && previousName != "" {
				return newError(codeAccessDenied, "in Signature V2, x-amz-copy-source is the same as a part of %s; presign with Signature V4", strings.ToLower(previousName))
			}
			previousName = name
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

// isResourceParameter reports whether name and its value follow the path in the string to sign.
func isResourceParameter(name string) bool {
	return name == "uploadId" || name == "partNumber" || name == "versionId" ||
		slices.ContainsFunc(storedHeaders, func(header string) bool { return name == "response-"+strings.ToLower(header) })
}

// signedSubresources are the parameters without a value that SDKs put in the string to sign.
var signedSubresources = []string{
	"accelerate", "acl", "analytics", "cors", "defaultObjectAcl", "delete", "inventory", "lifecycle", "location", "logging",
	"metrics", "notification", "object-lock", "policy", "replication", "requestPayment", "restore", "select", "select-type",
	"storageClass", "tagging", "torrent", "uploads", "versioning", "versions", "website",
}

func containsResourceParameter(value string) bool {
	return slices.ContainsFunc(strings.Split(value, "&")[1:], func(parameter string) bool {
		name, _, _ := strings.Cut(parameter, "=")
		return isResourceParameter(name) || slices.Contains(signedSubresources, name)
	})
}

func compareLowerCase(left, right string) int {
	return strings.Compare(strings.ToLower(left), strings.ToLower(right))
}
