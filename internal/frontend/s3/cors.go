package s3

import (
	"encoding/xml"
	"errors"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/net/http/httpguts"

	"tierstore.example/tierstore/internal/clientcore"
)

const (
	// corsAttributeName holds a corsConfiguration in XML on the bucket's directory, so the rules end with the bucket and are in its backups.
	corsAttributeName = "s3.cors"
	// maxCORSSize is below Amazon's 64 KiB, because every lookup of the directory carries the rules.
	maxCORSRuleCount, maxCORSSize = 100, 16 << 10
	// maxPreflightHeaderCount bounds the work of an unsigned request.
	maxPreflightHeaderCount = 100
)

var corsMethods = []string{http.MethodGet, http.MethodHead, http.MethodPut, http.MethodPost, http.MethodDelete}

type corsConfiguration struct {
	Rules   []corsRule   `xml:"CORSRule"`
	Unknown []xmlElement `xml:",any"`
}

type corsDocument struct {
	XMLName xml.Name `xml:"CORSConfiguration"`
	corsConfiguration
}

type corsRule struct {
	ID                                                        string `xml:",omitempty"`
	AllowedOrigin, AllowedMethod, AllowedHeader, ExposeHeader []string
	MaxAgeSeconds                                             *uint32
	Unknown                                                   []xmlElement `xml:",any"`
}

func (c *corsConfiguration) validate() error {
	if len(c.Rules) == 0 || len(c.Rules) > maxCORSRuleCount || len(c.Unknown) > 0 {
		return newError(codeMalformedXML, "CORSConfiguration has %d rules and %d other elements, expected 1 to %d and none", len(c.Rules), len(c.Unknown), maxCORSRuleCount)
	}
	for index, rule := range c.Rules {
		if len(rule.AllowedOrigin) == 0 || len(rule.AllowedMethod) == 0 || len(rule.Unknown) > 0 {
			return newError(codeMalformedXML, "CORS rule %d needs an AllowedOrigin and an AllowedMethod, and has %d unknown elements", index, len(rule.Unknown))
		}
		for _, method := range rule.AllowedMethod {
			if !slices.Contains(corsMethods, method) {
				return newError(codeInvalidRequest, "CORS rule %d has the method %q, expected one of %v", index, method, corsMethods)
			}
		}
		for _, pattern := range slices.Concat(rule.AllowedOrigin, rule.AllowedHeader) {
			if strings.Count(pattern, "*") > 1 {
				return newError(codeInvalidRequest, "CORS rule %d has the pattern %q, expected at most one wildcard", index, pattern)
			}
		}
		for _, name := range rule.ExposeHeader {
			if !httpguts.ValidHeaderFieldName(name) || strings.Contains(name, "*") {
				return newError(codeInvalidRequest, "CORS rule %d exposes %q, expected the name of a header", index, name)
			}
		}
	}
	return nil
}

// matchesAnyPattern ignores letter case. A pattern has at most one *.
func matchesAnyPattern(patterns []string, text string) bool {
	text = strings.ToLower(text)
	return slices.ContainsFunc(patterns, func(pattern string) bool {
		prefix, suffix, hasWildcard := strings.Cut(strings.ToLower(pattern), "*")
		rest, hasPrefix := strings.CutPrefix(text, prefix)
		return hasPrefix && (rest == "" && !hasWildcard || hasWildcard && strings.HasSuffix(rest, suffix))
	})
}

func (rule *corsRule) allowsRequest(origin, method string, headerNames []string) bool {
	return matchesAnyPattern(rule.AllowedOrigin, origin) && slices.Contains(rule.AllowedMethod, method) &&
		!slices.ContainsFunc(headerNames, func(name string) bool { return !matchesAnyPattern(rule.AllowedHeader, name) })
}

func (rule *corsRule) setHeaders(header http.Header, origin string, headerNames []string) {
	if slices.Contains(rule.AllowedOrigin, "*") {
		header.Set("Access-Control-Allow-Origin", "*")
	} else {
		header.Set("Access-Control-Allow-Origin", origin)
		header.Set("Access-Control-Allow-Credentials", "true")
	}
	for name, values := range map[string][]string{"Allow-Methods": rule.AllowedMethod, "Allow-Headers": headerNames, "Expose-Headers": rule.ExposeHeader} {
		if len(values) > 0 {
			header.Set("Access-Control-"+name, strings.Join(values, ", "))
		}
	}
	if rule.MaxAgeSeconds != nil {
		header.Set("Access-Control-Max-Age", strconv.FormatUint(uint64(*rule.MaxAgeSeconds), 10))
	}
}

// readCORSRules returns no rules if the Go client has stored invalid ones.
func (r *request) readCORSRules() ([]corsRule, error) {
	info, err := r.store.Stat(r.Context(), r.getBucketKey())
	if errors.Is(err, clientcore.ErrNotFound) {
		return nil, newMissingBucketError(r.bucket)
	}
	var document corsDocument
	if encoded, found := info.GetExtended(corsAttributeName); !found || xml.Unmarshal([]byte(encoded), &document) != nil || document.validate() != nil {
		return nil, err
	}
	return document.Rules, nil
}

// applyCORS sets the headers of the first rule that allows the request, and reports whether there is one. It precedes
// the authentication, so that a page can read an error. An absent bucket looks like one without rules.
func (r *request) applyCORS(method string, headerNames []string) (isAllowed bool, _ error) {
	origin := r.Header.Get("Origin")
	if origin == "" || r.bucket == "" {
		return false, nil
	}
	r.writer.Header().Set("Vary", "Origin, Access-Control-Request-Headers, Access-Control-Request-Method")
	rules, err := r.readCORSRules()
	if hasCode(err, codeNoSuchBucket) {
		return false, nil
	}
	for _, rule := range rules {
		if rule.allowsRequest(origin, method, headerNames) {
			rule.setHeaders(r.writer.Header(), origin, headerNames)
			return true, nil
		}
	}
	return false, err
}

// answerPreflight needs no signature, since a browser sends none.
func (r *request) answerPreflight() error {
	r.operationName = "Preflight"
	origin, method := r.Header.Get("Origin"), r.Header.Get("Access-Control-Request-Method")
	if origin == "" || method == "" {
		return newError(codeBadRequest, "OPTIONS needs the headers Origin and Access-Control-Request-Method")
	}
	headerNames := strings.Fields(strings.ReplaceAll(strings.ToLower(r.Header.Get("Access-Control-Request-Headers")), ",", " "))
	if len(headerNames) > maxPreflightHeaderCount {
		return newError(codeBadRequest, "Access-Control-Request-Headers has %d names, limit %d", len(headerNames), maxPreflightHeaderCount)
	}
	isAllowed, err := r.applyCORS(method, headerNames)
	if isAllowed {
		r.writeHeader(http.StatusOK)
	} else if err == nil {
		err = newError(codeAccessForbidden, "no CORS rule of bucket %q allows %q from the origin %q with the headers %q", r.bucket, method, origin, headerNames)
	}
	return err
}

func (r *request) getBucketCORS() error {
	if err := r.authorize(r.getBucketKey(), false); err != nil {
		return err
	}
	rules, err := r.readCORSRules()
	if err != nil {
		return err
	} else if len(rules) == 0 {
		return newError(codeNoSuchCORS, "bucket %q has no CORS configuration", r.bucket)
	}
	return r.writeResult("CORSConfiguration", corsConfiguration{Rules: rules})
}

func (r *request) putBucketCORS() error {
	if err := r.authorize(r.getBucketKey(), true); err != nil {
		return err
	}
	var document corsDocument
	if err := r.readXML(&document, 2*maxCORSRuleCount, true); err != nil {
		return err
	}
	if err := document.validate(); err != nil {
		return err
	}
	encoded, err := xml.Marshal(corsDocument{corsConfiguration: document.corsConfiguration})
	if err != nil {
		return err
	} else if len(encoded) > maxCORSSize {
		return newError(codeInvalidRequest, "the CORS configuration has %d bytes, limit %d", len(encoded), maxCORSSize)
	}
	return r.commitCORS(string(encoded), http.StatusOK)
}

func (r *request) deleteBucketCORS() error {
	if err := r.authorize(r.getBucketKey(), true); err != nil {
		return err
	}
	return r.commitCORS("", http.StatusNoContent)
}

func (r *request) commitCORS(encoded string, status int) error {
	changes := clientcore.Attributes{Extended: []clientcore.ExtendedAttribute{{Name: corsAttributeName, Value: encoded, Remove: encoded == ""}}}
	err := r.applyOnce(func() error {
		return r.commitInBucket(clientcore.Transaction{Mutations: []clientcore.Mutation{clientcore.SetAttributes(r.getBucketKey(), changes, 0)}})
	})
	if err == nil {
		r.writeHeader(status)
	}
	return err
}
