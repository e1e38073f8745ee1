// Package config is the configuration of one node.
package config

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"strings"
	"time"

	"tierstore.example/tierstore/internal/base/audit"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/slowlog"
	"tierstore.example/tierstore/internal/base/yamlfile"
	"tierstore.example/tierstore/internal/frontend/s3"
	metadata "tierstore.example/tierstore/internal/metadata/service"
	"tierstore.example/tierstore/internal/server/objectserver"
	storage "tierstore.example/tierstore/internal/storage/service"
)

// Node is the content of node.yaml. Relative paths start at that file's directory.
type Node struct {
	// Listen is the address for nodes and clients.
	Listen string `yaml:"listen"`
	// HTTPListen is the HTTPS address for metrics, health and the status page.
	HTTPListen    string `yaml:"http_listen,omitempty"`
	DataDirectory string `yaml:"data_directory"`
	Hardware      `yaml:",inline"`
	// CredentialFile holds the certificate, which determines the node's ID and site.
	CredentialFile string `yaml:"credential_file"`
	// SecretFile holds the security.Secrets, equal on all nodes, that sign the extents given to clients.
	SecretFile string `yaml:"secret_file"`
	// MembersFile holds Members.
	MembersFile string `yaml:"members_file"`
	// Release is the version of the binary, which the command sets.
	Release  string `yaml:"-"`
	Settings `yaml:",inline"`
}

// Settings are the options that nodes usually share. Zero values select defaults.
type Settings struct {
	// MemoryLimit is the memory that the process aims to stay under.
	MemoryLimit yamlfile.Size `yaml:"memory_limit,omitempty"`
	// UsesHugePages backs the heap with transparent huge pages, which saves about 8% of
	// the CPU time. It is off because a hypervisor that backs memory lazily then stalls a
	// thread for milliseconds at each first access. Turn it on where memory is backed in
	// advance. See journal/request-path.md.
	UsesHugePages bool `yaml:"huge_pages,omitempty"`
	// MemoryCache and DiskCache are per node. An explicit zero disables the tier.
	MemoryCache *yamlfile.Size `yaml:"memory_cache,omitempty"`
	DiskCache   *yamlfile.Size `yaml:"disk_cache,omitempty"`
	// InlineBudget limits the bytes of small values that the metadata service holds.
	InlineBudget yamlfile.Size       `yaml:"inline_budget,omitempty"`
	LogLevel     slog.Level          `yaml:"log_level,omitempty"`
	Metadata     metadata.Tuning     `yaml:"metadata,omitempty"`
	Storage      storage.Tuning      `yaml:"storage,omitempty"`
	Limits       objectserver.Limits `yaml:"limits,omitempty"`
	// SlowRequestThreshold is the duration from which a client's request is logged.
	SlowRequestThreshold time.Duration `yaml:"slow_request_threshold,omitempty"`
	Audit                audit.Config  `yaml:"audit,omitempty"`
	// S3, if set, starts an S3 endpoint.
	S3 *s3.Config `yaml:"s3,omitempty"`
}

const (
	defaultMemoryLimit = 4 << 30
	// MinMemoryLimit is the smallest accepted memory_limit.
	MinMemoryLimit   = 64 << 20
	defaultDiskCache = 4 << 30
)

// GetMemoryLimit returns MemoryLimit or its default.
func (s *Settings) GetMemoryLimit() int64 { return int64(cmp.Or(s.MemoryLimit, defaultMemoryLimit)) }

// GetMemoryCache returns MemoryCache, by default a quarter of the memory limit.
func (s *Settings) GetMemoryCache() int64 {
	if s.MemoryCache == nil {
		return s.GetMemoryLimit() / 4
	}
	return int64(*s.MemoryCache)
}

// GetDiskCache returns DiskCache or its default.
func (s *Settings) GetDiskCache() int64 {
	if s.DiskCache == nil {
		return defaultDiskCache
	}
	return int64(*s.DiskCache)
}

// GetInlineBudget returns InlineBudget or its default.
func (s *Settings) GetInlineBudget() int64 {
	return int64(cmp.Or(s.InlineBudget, metadata.DefaultInlineBudget))
}

// GetLimits returns Limits, with buffers that by default scale with the memory limit.
func (s *Settings) GetLimits() objectserver.Limits {
	const minBufferMiB = 32
	limits := s.Limits
	limits.MaxBufferMiB = cmp.Or(limits.MaxBufferMiB, max(s.GetMemoryLimit()>>20/32, minBufferMiB))
	return limits
}

// Validate rejects settings that are out of range or contradict each other.
func (s *Settings) Validate() error {
	limit := yamlfile.Size(s.GetMemoryLimit())
	if limit < MinMemoryLimit {
		return fmt.Errorf("memory_limit is %v, expected at least %v: %w", limit, yamlfile.Size(MinMemoryLimit), object.ErrInvalid)
	}
	if cache := yamlfile.Size(s.GetMemoryCache()); cache > limit/2 {
		return fmt.Errorf("memory_cache is %v, expected at most half of memory_limit=%v: %w", cache, limit, object.ErrInvalid)
	}
	if min(s.Limits.MaxReads, s.Limits.MaxCommits, s.Limits.MaxBufferMiB) < 0 {
		return fmt.Errorf("limits are %+v, expected none to be negative: %w", s.Limits, object.ErrInvalid)
	}
	return errors.Join(s.Metadata.Validate(), s.Storage.Validate(), s.Audit.Validate(), slowlog.CheckThreshold("slow_request_threshold", s.SlowRequestThreshold))
}

// CheckProduction rejects the switches that turn a mechanism off in order to measure it.
func (s *Settings) CheckProduction() error {
	var keys []string
	for key, isSet := range map[string]bool{
		"storage.disable_destage":          s.Storage.Maintenance.DisableDestage,
		"storage.disable_stampede_control": s.Storage.Cache.DisableStampedeControl,
	} {
		if isSet {
			keys = append(keys, key)
		}
	}
	if len(keys) == 0 {
		return nil
	}
	slices.Sort(keys)
	return fmt.Errorf("delete %s; only `tierstore dev` and `tierstore bench` accept measurement switches: %w",
		strings.Join(keys, ", "), object.ErrInvalid)
}

// LoadNode reads and validates the file at path.
func LoadNode(path string) (*Node, error) {
	node := new(Node)
	return loadNode(path, node, node, node.CheckProduction)
}

// LoadDevelopmentNode is LoadNode without CheckProduction.
func LoadDevelopmentNode(path string) (*Node, error) {
	var file struct {
		Node `yaml:",inline"`
		// FaultTable is ignored. The development clusters of release 2ecec51 have it.
		FaultTable string `yaml:"fault_table"`
	}
	return loadNode(path, &file, &file.Node, func() error { return nil })
}

// loadNode decodes path into file, which is or contains node.
func loadNode(path string, file any, node *Node, checkSettings func() error) (*Node, error) {
	if err := yamlfile.Load(path, file); err != nil {
		return nil, fmt.Errorf("load node configuration: %w", err)
	}
	problems := []error{node.Validate(), checkSettings()}
	if _, _, err := net.SplitHostPort(node.Listen); err != nil {
		problems = append(problems, fmt.Errorf("listen is %q, expected HOST:PORT: %w", node.Listen, object.ErrInvalid))
	}
	for _, field := range []struct {
		key  string
		path *string
	}{
		{"data_directory", &node.DataDirectory}, {"credential_file", &node.CredentialFile},
		{"secret_file", &node.SecretFile}, {"members_file", &node.MembersFile},
	} {
		if *field.path == "" {
			problems = append(problems, fmt.Errorf("%s is missing: %w", field.key, object.ErrInvalid))
		}
		*field.path = yamlfile.ResolvePath(path, *field.path)
	}
	problems = append(problems, node.resolveHardware(path))
	if s3 := node.S3; s3 != nil {
		s3.TLSCertificateFile, s3.TLSKeyFile = yamlfile.ResolvePath(path, s3.TLSCertificateFile), yamlfile.ResolvePath(path, s3.TLSKeyFile)
	}
	if err := errors.Join(problems...); err != nil {
		return nil, fmt.Errorf("load node configuration: %s: %w", path, err)
	}
	return node, nil
}
