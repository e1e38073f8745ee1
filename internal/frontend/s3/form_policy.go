package s3

import (
	"crypto/hmac"
	"crypto/sha1"
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
)

// unsignedFields need no condition in a policy.
var unsignedFields = []string{"policy", "x-amz-signature", "awsaccesskeyid", "signature"}

// authenticateForm is authenticate for a signature of the form's policy, of version 4 or 2.
func (r *request) authenticateForm() error {
	fields := r.form.fields
	s := &signature{accessKeyID: fields["awsaccesskeyid"], value: fields["signature"], payloadHash: payloadUnsigned}
	r.signature = s
	algorithm, isV4 := fields["x-amz-algorithm"]
	switch {
	case fields["policy"] == "":
		return newError(codeAccessDenied, "the form has no policy")
	case isV4 && algorithm != signatureAlgorithm:
		return newError(codeInvalidArgument, "x-amz-algorithm is %q, expected %s", algorithm, signatureAlgorithm)
	case isV4:
		s.accessKeyID, s.scope, _ = strings.Cut(fields["x-amz-credential"], "/")
		s.timestamp, s.value, s.signedHeaders = fields["x-amz-date"], fields["x-amz-signature"], "policy"
		if _, err := s.validateFields(codeInvalidArgument); err != nil {
			return err
		}
	case s.accessKeyID == "" || s.value == "":
		return newError(codeInvalidArgument, "the form needs the fields x-amz-algorithm, x-amz-credential, x-amz-date and x-amz-signature")
	}
	return r.verifyAccessKey(func(accessKey *cachedAccessKey) error {
		var expected string
		if isV4 {
			expected = hex.EncodeToString(computeHMAC(accessKey.getSigningKey(s.scope), fields["policy"]))
		} else {
			hash := hmac.New(sha1.New, []byte(accessKey.Secret))
			hash.Write([]byte(fields["policy"]))
			expected = base64.StdEncoding.EncodeToString(hash.Sum(nil))
		}
		if !hmac.Equal([]byte(expected), []byte(s.value)) {
			return s.newMismatchError()
		}
		return nil
	})
}

// decodePolicy accepts Amazon's two names only in lower case, unlike the decoding of a struct.
func decodePolicy(encoded string) (expiration time.Time, conditions []any, _ error) {
	text, err := base64.StdEncoding.DecodeString(encoded)
	var policy map[string]any
	if err == nil {
		// Amazon also has the escape \$. The first pair keeps an escaped backslash from starting it.
		decoder := json.NewDecoder(strings.NewReader(strings.NewReplacer(`\\`, `\\`, `\$`, `$`).Replace(string(text))))
		decoder.UseNumber()
		err = decoder.Decode(&policy)
	}
	if err != nil {
		return expiration, nil, newError(codeInvalidPolicy, "the policy is not a JSON object in base64: %v", err)
	}
	expirationText, _ := policy["expiration"].(string)
	conditions, _ = policy["conditions"].([]any)
	expiration, err = time.Parse(time.RFC3339, expirationText)
	if err != nil || len(conditions) == 0 || len(policy) != 2 {
		return expiration, nil, newError(codeInvalidPolicy, "the policy must have only conditions, and an expiration in the format of RFC 3339")
	}
	return expiration, conditions, nil
}

// checkPolicy returns an error unless the policy is valid at now, covers every field, and holds. It sets the range of the file's size.
func (f *form) checkPolicy(now time.Time) error {
	expiration, conditions, err := decodePolicy(f.fields["policy"])
	if err != nil {
		return err
	} else if now.After(expiration) {
		return newError(codeAccessDenied, "the policy expired at %s", expiration.Format(time.RFC3339))
	}
	isCovered := make(map[string]bool)
	for _, condition := range conditions {
		if pairs, isObject := condition.(map[string]any); isObject && len(pairs) == 1 {
			for name, value := range pairs {
				condition = []any{"eq", "$" + name, value}
			}
		}
		terms, _ := condition.([]any)
		name, err := f.checkCondition(terms)
		if err != nil {
			return err
		}
		isCovered[name] = name != ""
	}
	for name := range f.fields {
		if !isCovered[name] && !slices.Contains(unsignedFields, name) && !strings.HasPrefix(name, "x-ignore-") {
			return newError(codeAccessDenied, "the policy has no condition for the field %q", name)
		}
	}
	return nil
}

// checkCondition returns the name of the field that terms constrain, or "" for the size. An absent field counts as empty.
func (f *form) checkCondition(terms []any) (name string, _ error) {
	errInvalid := newError(codeInvalidPolicy, "the policy has the condition %.200v, expected eq, starts-with or content-length-range with two operands", terms)
	if len(terms) != 3 {
		return "", errInvalid
	}
	operator, _ := terms[0].(string)
	if operator = strings.ToLower(operator); operator == "content-length-range" {
		minSize, minErr := strconv.ParseInt(fmt.Sprint(terms[1]), 10, 64)
		maxSize, maxErr := strconv.ParseInt(fmt.Sprint(terms[2]), 10, 64)
		if minErr != nil || maxErr != nil || minSize < 0 || maxSize < minSize {
			return "", errInvalid
		}
		f.minSize, f.maxSize = max(f.minSize, minSize), min(f.maxSize, maxSize)
		return "", nil
	}
	reference, _ := terms[1].(string)
	name, isReference := strings.CutPrefix(strings.ToLower(reference), "$")
	operand, isText := terms[2].(string)
	if !isReference || !isText || operator != "eq" && operator != "starts-with" {
		return "", errInvalid
	}
	values := []string{f.fields[name]}
	if name == "content-type" && operator == "starts-with" {
		// A browser uses the last type of a list.
		values = strings.Split(strings.ReplaceAll(values[0], ", ", ","), ",")
	}
	for _, value := range values {
		if !strings.HasPrefix(value, operand) || operator == "eq" && value != operand {
			return "", newError(codeAccessDenied, "the field %q is %q, and the policy requires %s %q", name, f.fields[name], operator, operand)
		}
	}
	return name, nil
}
