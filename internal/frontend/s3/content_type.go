package s3

import (
	"path"
	"slices"
	"strings"

	"tierstore.example/tierstore/internal/clientcore"
	"tierstore.example/tierstore/internal/frontend/s3record"
)

const contentTypeAttributeName = s3record.HeaderAttributePrefix + "Content-Type"

// contentTypes is indexed by extension. mime.TypeByExtension reads the host's files, so endpoints could disagree.
var contentTypes = map[string]string{
	".avif": "image/avif", ".bmp": "image/bmp", ".gif": "image/gif", ".heic": "image/heic", ".ico": "image/vnd.microsoft.icon",
	".jpeg": "image/jpeg", ".jpg": "image/jpeg", ".png": "image/png", ".svg": "image/svg+xml", ".tif": "image/tiff", ".tiff": "image/tiff",
	".webp": "image/webp",

	".css": "text/css", ".csv": "text/csv", ".htm": "text/html", ".html": "text/html", ".ics": "text/calendar", ".js": "text/javascript",
	".log": "text/plain", ".md": "text/markdown", ".mjs": "text/javascript", ".tsv": "text/tab-separated-values", ".txt": "text/plain",

	".flac": "audio/flac", ".m4a": "audio/mp4", ".mp3": "audio/mpeg", ".ogg": "audio/ogg", ".wav": "audio/wav",
	".mov": "video/quicktime", ".mp4": "video/mp4", ".webm": "video/webm",
	".otf": "font/otf", ".ttf": "font/ttf", ".woff": "font/woff", ".woff2": "font/woff2",

	".gz": "application/gzip", ".json": "application/json", ".m3u8": "application/vnd.apple.mpegurl", ".parquet": "application/vnd.apache.parquet",
	".pdf": "application/pdf", ".tar": "application/x-tar", ".wasm": "application/wasm", ".xml": "application/xml",
	".yaml": "application/yaml", ".yml": "application/yaml", ".zip": "application/zip", ".zst": "application/zstd",

	".docx": "application/vnd.openxmlformats-officedocument.wordprocessingml.document",
	".pptx": "application/vnd.openxmlformats-officedocument.presentationml.presentation",
	".xlsx": "application/vnd.openxmlformats-officedocument.spreadsheetml.sheet",
}

// addContentType returns attributes with the type of stored's extension, if no S3 request has stored it.
func addContentType(attributes []clientcore.ExtendedAttribute, stored *clientcore.Object) []clientcore.ExtendedAttribute {
	const modeType, modeSymbolicLink = 0o170000, 0o120000
	_, hasRecord := stored.GetExtended(s3record.AttributeName)
	_, hasType := stored.GetExtended(contentTypeAttributeName)
	if hasRecord || hasType || stored.Mode&modeType == modeSymbolicLink {
		return attributes
	}
	contentType := contentTypes[strings.ToLower(path.Ext(stored.Key))]
	if contentType == "" {
		return attributes
	}
	return append(slices.Clip(attributes), clientcore.ExtendedAttribute{Name: contentTypeAttributeName, Value: contentType})
}
