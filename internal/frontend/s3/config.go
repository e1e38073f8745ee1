package s3

import (
	"time"

	"tierstore.example/tierstore/internal/base/audit"
)

// Config configures an S3 endpoint. Zero limits select the defaults.
type Config struct {
	// Listen is the HOST:PORT to serve on.
	Listen string `yaml:"listen"`
	// Domain enables virtual-hosted requests to BUCKET.Domain.
	Domain string `yaml:"domain,omitempty"`
	// TLSCertificateFile and TLSKeyFile are PEM files that enable HTTPS.
	TLSCertificateFile string `yaml:"tls_certificate_file,omitempty"`
	TLSKeyFile         string `yaml:"tls_key_file,omitempty"`
	// MaxRequests bounds the requests in progress.
	MaxRequests int `yaml:"max_requests,omitempty"`
	// MaxTransfers bounds the requests that stream a body of over 1 MiB.
	MaxTransfers int `yaml:"max_transfers,omitempty"`
	// UploadLifetime is the time without a new part after which a multipart upload is aborted.
	UploadLifetime time.Duration `yaml:"upload_lifetime,omitempty"`
	// Audit is the log of the process, or nil.
	Audit *audit.Log `yaml:"-"`
}
