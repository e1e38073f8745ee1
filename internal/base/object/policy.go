package object

import (
	"fmt"
	"regexp"
	"strings"
	"time"

	"tierstore.example/tierstore/internal/base/codec"
)

// A policy is a rule for the keys under a prefix that every partition must know. It is an ordinary
// record under PolicyPrefix, with the usual conditions, reads and retries. The log gives its Put and
// its Delete to all partitions, each of which executes no later transaction before it knows the outcome.
const (
	PolicyPrefix = ReservedPrefix + "admin/policies/"
	// MaxPolicyCount bounds the policies of each kind.
	MaxPolicyCount = 4096
	// MaxPolicyPrefixLength bounds Policy.Prefix in bytes.
	MaxPolicyPrefixLength = 1024
	// PinLifetime is the time after which an unchanged PolicyPin is deleted.
	PinLifetime = 5 * time.Minute
	// policyCost is that of copying a full PolicySet.
	policyCost = 256 << 10
)

// PolicyKind says what a policy does. The values are part of the stored formats.
type PolicyKind uint8

// The kinds of policy.
const (
	// PolicySnapshot keeps the state at its own version readable.
	PolicySnapshot PolicyKind = iota
	// PolicyPin is a PolicySnapshot without a name, which a scan renews.
	PolicyPin
	// PolicyWindow keeps every state from PolicyRecord.GetStart readable. The nodes replace it with a
	// later start, in Count, once Duration has passed since that.
	PolicyWindow
	// PolicySchedule takes a snapshot each Duration, and keeps the last Count.
	PolicySchedule
	// PolicyClock says that from its version on, wall time exceeds log time by Count nanoseconds.
	PolicyClock
	// PolicyLifecycle applies the LifecycleRules of its record to the directory Prefix, while that has the FileID Count.
	PolicyLifecycle
	policyKindCount
)

// String returns the name of the kind in keys and messages.
func (k PolicyKind) String() string {
	if k >= policyKindCount {
		return fmt.Sprint("kind", uint8(k))
	}
	return [policyKindCount]string{"snapshot", "pin", "window", "schedule", "clock", "lifecycle"}[k]
}

// GetKey returns the key of the policy of kind k with name. For an empty name it is the prefix of all of them.
func (k PolicyKind) GetKey(name string) string { return PolicyPrefix + k.String() + "." + name }

// Policy is the content of a record under PolicyPrefix.
type Policy struct {
	Kind PolicyKind
	// Prefix is empty or ends in a slash.
	Prefix   string
	Duration time.Duration
	Count    int64
	// Owner is the name of the schedule that has taken a snapshot, or empty.
	Owner string
	// Fields holds the settings that later kinds add.
	Fields codec.Fields
}

// Code implements codec.Message.
func (p *Policy) Code(c *codec.Coder) {
	p.Fields.Code(c)
	codec.Uint(c, &p.Kind)
	codec.String(c, &p.Prefix)
	codec.Int(c, &p.Duration)
	codec.Int(c, &p.Count)
	codec.String(c, &p.Owner)
}

// NewMutation returns the Put or the Delete of the policy with name. A Delete needs only p.Kind.
func (p Policy) NewMutation(kind MutationKind, name string) Mutation {
	fields := codec.Fields("").With(tagPolicy, string(codec.Append(nil, &p)))
	return Mutation{Kind: kind, Key: p.Kind.GetKey(name), Attributes: Attributes{Fields: fields}}
}

// GetPolicy returns the policy in the attributes of a record or of a mutation.
func (a *Attributes) GetPolicy() (policy Policy, isFound bool) {
	encoded := a.Fields.Get(tagPolicy)
	return policy, encoded != "" && codec.Decode([]byte(encoded), &policy) == nil
}

// ChangesPolicy reports whether every partition must execute m.
func (m *Mutation) ChangesPolicy() bool {
	return m.Attributes.Fields != "" && m.Attributes.Fields.Get(tagPolicy) != ""
}

// GetPolicyChange returns the mutation of a transaction that changes a policy, or nil. It is the first one.
func (t *Transaction) GetPolicyChange() *Mutation {
	if len(t.Mutations) > 0 && t.Mutations[0].ChangesPolicy() {
		return &t.Mutations[0]
	}
	return nil
}

var policyNamePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._:+@-]{0,127}$`)

// ValidatePolicyName returns an error unless name suits a policy of kind.
func ValidatePolicyName(kind PolicyKind, name string) error {
	if !policyNamePattern.MatchString(name) {
		return fmt.Errorf("%v name %.140q must have 1 to 128 letters, digits or characters of \"._:+@-\", and start with a letter or a digit: %w",
			kind, name, ErrInvalid)
	}
	return nil
}

// The bounds of Policy.Duration.
const (
	minPolicyDuration = time.Second
	maxPolicyDuration = 10 * 366 * 24 * time.Hour
)

// Validate returns an error unless p may be stored with name.
func (p *Policy) Validate(name string) error {
	hasDuration := p.Kind == PolicyWindow || p.Kind == PolicySchedule
	switch {
	case p.Kind >= policyKindCount || p.Fields != "":
		return fmt.Errorf("policy has the unknown kind %d or an unknown field: %w", uint8(p.Kind), ErrInvalid)
	case len(p.Prefix) > MaxPolicyPrefixLength:
		return fmt.Errorf("%v prefix %.40q... has %d bytes, limit %d: %w", p.Kind, p.Prefix, len(p.Prefix), MaxPolicyPrefixLength, ErrTooLarge)
	case p.Prefix != "" && !IsDirectory(p.Prefix):
		return fmt.Errorf("%v prefix %q does not end in a slash: %w", p.Kind, p.Prefix, ErrInvalid)
	case hasDuration && (p.Duration < minPolicyDuration || p.Duration > maxPolicyDuration):
		return fmt.Errorf("%v duration %v is not between %v and %v: %w", p.Kind, p.Duration, minPolicyDuration, maxPolicyDuration, ErrInvalid)
	case p.Kind == PolicySchedule && (p.Count < 1 || p.Count >= MaxPolicyCount):
		return fmt.Errorf("schedule keeps %d snapshots, expected 1 to %d: %w", p.Count, MaxPolicyCount-1, ErrInvalid)
	case p.Kind == PolicySchedule && len(name) > maxScheduleNameLength:
		return fmt.Errorf("schedule name %.40q... has %d bytes, limit %d: %w", name, len(name), maxScheduleNameLength, ErrInvalid)
	}
	return ValidatePolicyName(p.Kind, name)
}

// maxScheduleNameLength leaves room for the time in the names of the schedule's snapshots.
const maxScheduleNameLength = 100

// mayChangePolicy reports whether the mutation at index is the first, and is followed by at most one internal record, such as an S3 receipt.
func (t *Transaction) mayChangePolicy(index int) bool {
	if len(t.Mutations) != 2 {
		return len(t.Mutations) == 1
	}
	key := t.Mutations[1].Key
	return index == 0 && strings.HasPrefix(key, ReservedPrefix) && !strings.HasPrefix(key, PolicyPrefix) && !IsRetainedKey(key)
}

// validatePolicy returns an error unless m keeps the records under PolicyPrefix
// equal to the executors' sets. A SetAttributes renews a pin, and changes no policy.
func (m *Mutation) validatePolicy(mayChangePolicy bool) error {
	isPolicyKey := strings.HasPrefix(m.Key, PolicyPrefix) && m.Key != PolicyPrefix
	if !m.ChangesPolicy() {
		if isPolicyKey && m.Kind != SetAttributes && m.Kind != Relayout {
			return fmt.Errorf("key %.200q is a policy, which only `tierstore snapshot` changes: %w", m.Key, ErrInvalid)
		}
		return nil
	}
	policy, isFound := m.Attributes.GetPolicy()
	name, hasPrefix := strings.CutPrefix(m.Key, policy.Kind.GetKey(""))
	isPlain := m.Kind == Delete || m.Kind == Put && len(m.Value) == 0 && m.Fields == "" && m.Generation == 0
	switch {
	case !isFound || !hasPrefix || !isPlain || !mayChangePolicy:
		return fmt.Errorf("a policy needs a transaction with one Put or Delete of its own key, not of %.200q: %w", m.Key, ErrInvalid)
	case m.Kind == Delete:
		return nil
	}
	return policy.Validate(name)
}

// GetPinnedPrefix returns the Policy.Prefix that covers the keys which start with prefix.
func GetPinnedPrefix(prefix string) string {
	return prefix[:strings.LastIndexByte(prefix[:min(len(prefix), MaxPolicyPrefixLength)], '/')+1]
}

// PolicyState is a State that has policies.
type PolicyState interface {
	// GetPolicies returns the policies immediately before the transaction.
	GetPolicies() *PolicySet
}

func (e *evaluation) getPolicies() *PolicySet {
	if state, ok := e.state.(PolicyState); ok {
		return state.GetPolicies()
	}
	return nil
}

// PolicyRecord describes a record under PolicyPrefix.
type PolicyRecord struct {
	Name string
	Policy
	// Version is that of the Put, and so the position that a snapshot or a pin reads at.
	Version Timestamp
	// CreateTime is the wall time of the Put, in nanoseconds since 1970.
	CreateTime int64
}

// NewPolicyRecord returns false unless info describes a policy, which has key.
func NewPolicyRecord(key string, info *Info) (PolicyRecord, bool) {
	policy, isFound := info.GetPolicy()
	name, hasPrefix := strings.CutPrefix(key, policy.Kind.GetKey(""))
	return PolicyRecord{Name: name, Policy: policy, Version: info.Generation, CreateTime: info.ModifyTime}, isFound && hasPrefix
}

// Code implements codec.Message.
func (r *PolicyRecord) Code(c *codec.Coder) {
	r.Policy.Code(c)
	codec.String(c, &r.Name)
	codec.Uint(c, &r.Version)
	codec.Int(c, &r.CreateTime)
}

// GetStart returns the earliest position that the policy keeps readable.
func (r *PolicyRecord) GetStart() Timestamp {
	if r.Kind == PolicyWindow && r.Count != 0 {
		return Timestamp(r.Count)
	}
	return r.Version
}

// GetKey returns the key of the record.
func (r *PolicyRecord) GetKey() string { return r.Kind.GetKey(r.Name) }
