package object

import (
	"cmp"
	"iter"
	"slices"
	"sort"
	"strings"

	"tierstore.example/tierstore/internal/base/codec"
)

// ActivePolicy is a member of a PolicySet.
type ActivePolicy struct {
	PolicyRecord
	// Since is the earliest position that the policy keeps readable. It is below Version
	// only for a window that continues the one that it replaced.
	Since Timestamp
}

// Code implements codec.Message.
func (p *ActivePolicy) Code(c *codec.Coder) {
	p.PolicyRecord.Code(c)
	codec.Uint(c, &p.Since)
}

// policyList is sorted by Prefix and then by Since.
type policyList []*ActivePolicy

// findFirst returns the index of the first policy that does not sort below prefix and since.
func (l policyList) findFirst(prefix string, since Timestamp) int {
	return sort.Search(len(l), func(index int) bool {
		return cmp.Or(strings.Compare(l[index].Prefix, prefix), cmp.Compare(l[index].Since, since)) >= 0
	})
}

// visitAbove calls visit, until it returns false, for each policy whose prefix starts key and whose Since is in [start, end).
func (l policyList) visitAbove(key string, start, end Timestamp, visit func(*ActivePolicy) bool) bool {
	for length := 0; len(l) > 0; {
		prefix := key[:length]
		l = l[l.findFirst(prefix, start):]
		for index := 0; index < len(l) && l[index].Prefix == prefix && l[index].Since < end; index++ {
			if !visit(l[index]) {
				return false
			}
		}
		nameLength := strings.IndexByte(key[length:], '/')
		if nameLength < 0 || len(l) == 0 || !strings.HasPrefix(l[0].Prefix, prefix) {
			break
		}
		length += nameLength + 1
	}
	return true
}

// visitCovering is visitAbove, and for a directory adds the policies below it, whose objects inherit its mode and owner.
func (l policyList) visitCovering(key string, start, end Timestamp, visit func(*ActivePolicy) bool) bool {
	if !l.visitAbove(key, start, end, visit) {
		return false
	}
	directory, isMarker := GetMarkedDirectory(key)
	if !isMarker {
		return true
	}
	for _, policy := range l[l.findFirst(directory+"\x00", 0):] {
		if !strings.HasPrefix(policy.Prefix, directory) {
			break
		}
		if policy.Since >= start && policy.Since < end && !strings.HasPrefix(key, policy.Prefix) && !visit(policy) {
			return false
		}
	}
	return true
}

// PolicySet holds the policies at one position of the log. It is immutable, and a nil set is empty.
type PolicySet struct {
	version, releaseVersion Timestamp
	lists                   [policyKindCount]policyList
}

// NewPolicySet returns the set of records, for a client that has listed them.
func NewPolicySet(records []PolicyRecord) *PolicySet {
	s := new(PolicySet)
	for _, record := range records {
		s.addPolicy(&ActivePolicy{record, record.GetStart()})
	}
	return s
}

func (s *PolicySet) addPolicy(policy *ActivePolicy) {
	if policy.Kind < policyKindCount {
		list := s.lists[policy.Kind]
		s.lists[policy.Kind] = slices.Insert(list, list.findFirst(policy.Prefix, policy.Since+1), policy)
	}
}

// Code implements codec.Message.
func (s *PolicySet) Code(c *codec.Coder) {
	var policies []ActivePolicy
	for _, policy := range slices.Concat(s.lists[:]...) {
		policies = append(policies, *policy)
	}
	codec.Uint(c, &s.version)
	codec.Uint(c, &s.releaseVersion)
	codec.Messages(c, &policies)
	for index := 0; c.IsDecoding() && index < len(policies); index++ {
		s.addPolicy(&policies[index])
	}
}

// GetVersion returns the position of the last change, or zero.
func (s *PolicySet) GetVersion() Timestamp {
	if s == nil {
		return 0
	}
	return s.version
}

// GetReleaseVersion returns the position of the last change that deleted or replaced a policy, or zero.
func (s *PolicySet) GetReleaseVersion() Timestamp {
	if s == nil {
		return 0
	}
	return s.releaseVersion
}

// GetPolicies returns the policies of kind, ordered by prefix and then from the oldest. Nobody may change them.
func (s *PolicySet) GetPolicies(kind PolicyKind) []*ActivePolicy {
	if s == nil || kind >= policyKindCount {
		return nil
	}
	return s.lists[kind]
}

func (s *PolicySet) findPolicy(kind PolicyKind, name string) int {
	return slices.IndexFunc(s.GetPolicies(kind), func(policy *ActivePolicy) bool { return policy.Name == name })
}

func parsePolicyChange(change *Mutation) PolicyRecord {
	record, _ := NewPolicyRecord(change.Key, &Info{Attributes: change.Attributes})
	return record
}

// hasRoomFor reports whether change keeps the set within MaxPolicyCount.
func (s *PolicySet) hasRoomFor(change *Mutation) bool {
	record := parsePolicyChange(change)
	return change.Kind != Put || len(s.GetPolicies(record.Kind)) < MaxPolicyCount || s.findPolicy(record.Kind, record.Name) >= 0
}

// ApplyChange returns the set after transaction, which has a GetPolicyChange and was applied at version.
func (s *PolicySet) ApplyChange(transaction *Transaction, version Timestamp) *PolicySet {
	next, change := &PolicySet{version: version}, transaction.GetPolicyChange()
	if s != nil {
		next.lists, next.releaseVersion = s.lists, s.releaseVersion
	}
	added := &ActivePolicy{parsePolicyChange(change), version}
	if added.Kind >= policyKindCount {
		return next
	}
	// The copy keeps no batch of the log in memory.
	added.Name, added.Version, added.CreateTime = strings.Clone(added.Name), version, transaction.WallTime
	list := slices.Clone(next.lists[added.Kind])
	if index := s.findPolicy(added.Kind, added.Name); index >= 0 {
		if replaced := list[index]; added.Kind == PolicyWindow && replaced.Prefix == added.Prefix {
			added.Since = min(max(replaced.Since, Timestamp(added.Count)), version)
		}
		list, next.releaseVersion = slices.Delete(list, index, index+1), version
	}
	next.lists[added.Kind] = list
	if change.Kind == Put {
		next.addPolicy(added)
	}
	return next
}

// policySearch is policyList.visitAbove or policyList.visitCovering.
type policySearch func(l policyList, key string, start, end Timestamp, visit func(*ActivePolicy) bool) bool

// visitRetainers calls visit for the policies of search that keep a position in [start, end) readable.
// It returns false once visit has.
func (s *PolicySet) visitRetainers(search policySearch, key string, start, end Timestamp, visit func(*ActivePolicy) bool) bool {
	if s == nil || start >= end {
		return true
	}
	windows := s.lists[PolicyWindow]
	if isInternalKey(key) {
		// Full disks accept the changes of locks and receipts, of which a window would keep every one.
		windows = nil
	}
	return search(s.lists[PolicySnapshot], key, start, end, visit) && search(s.lists[PolicyPin], key, start, end, visit) &&
		search(windows, key, 0, end, visit)
}

func isInternalKey(key string) bool { return strings.HasPrefix(key, ReservedPrefix) && key != RootKey }

func stopSearch(*ActivePolicy) bool { return false }

// RetainsAnything reports whether the set has a policy that retains versions.
func (s *PolicySet) RetainsAnything() bool {
	return s != nil && len(s.lists[PolicySnapshot])+len(s.lists[PolicyPin])+len(s.lists[PolicyWindow]) > 0
}

// RetainsVersion reports whether a policy needs the version of key that lasted from start to before end.
// Once it is false for a set from after end, it is false for every later one.
func (s *PolicySet) RetainsVersion(key string, start, end Timestamp) bool {
	return s.RetainsAnything() && !IsRetainedKey(key) && !s.visitRetainers(policyList.visitCovering, key, start, end, stopSearch)
}

// IterateRetainers yields the policies for which RetainsVersion holds.
func (s *PolicySet) IterateRetainers(key string, start, end Timestamp) iter.Seq[*ActivePolicy] {
	return func(yield func(*ActivePolicy) bool) {
		s.visitRetainers(policyList.visitCovering, key, start, end, yield)
	}
}

// RetainsKey reports whether key can be read at position at.
func (s *PolicySet) RetainsKey(key string, at Timestamp) bool {
	return s.RetainsVersion(key, at, at+1)
}

// RetainsPrefix reports whether the keys under prefix can be listed at position at.
func (s *PolicySet) RetainsPrefix(prefix string, at Timestamp) bool {
	return !IsRetainedKey(prefix) && !s.visitRetainers(policyList.visitAbove, prefix, at, at+1, stopSearch)
}
