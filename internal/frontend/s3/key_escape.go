package s3

import (
	"strings"
	"unicode/utf8"
)

// An S3 key is Unicode text, and a file name is any bytes. In S3, a byte that is not part
// of a UTF-8 sequence appears as the private-use character escapeBase + its value. So do
// the bytes of such a character in a stored key, which keeps the mapping reversible.
const escapeBase = 0x10FE00

func isEscape(character rune) bool {
	return character >= escapeBase+utf8.RuneSelf && character <= escapeBase+0xFF
}

// escapeKey returns the S3 form of a stored key.
func escapeKey(key string) string {
	if utf8.ValidString(key) && !strings.ContainsFunc(key, isEscape) {
		return key
	}
	var escaped strings.Builder
	for key != "" {
		character, size := utf8.DecodeRuneInString(key)
		if character == utf8.RuneError && size == 1 || isEscape(character) {
			character, size = escapeBase+rune(key[0]), 1
		}
		escaped.WriteRune(character)
		key = key[size:]
	}
	return escaped.String()
}

// unescapeKey is the inverse of escapeKey.
func unescapeKey(escaped string) string {
	if !strings.ContainsFunc(escaped, isEscape) {
		return escaped
	}
	var key strings.Builder
	for escaped != "" {
		character, size := utf8.DecodeRuneInString(escaped)
		if isEscape(character) {
			key.WriteByte(byte(character - escapeBase))
		} else {
			key.WriteString(escaped[:size])
		}
		escaped = escaped[size:]
	}
	return key.String()
}

// getKeyParameter returns the stored form of a query parameter that is a key or part of one.
func (r *request) getKeyParameter(name string) string { return unescapeKey(r.query.Get(name)) }
