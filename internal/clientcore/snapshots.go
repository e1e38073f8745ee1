package clientcore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/base/protocol"
	"tierstore.example/tierstore/internal/rpc/clientwire"
	"tierstore.example/tierstore/internal/rpc/transport"
)

// SnapshotInfo describes a named snapshot.
type SnapshotInfo struct {
	Name string
	// Prefix is empty for a snapshot of the whole store, and otherwise ends in a slash.
	Prefix string
	// Version is the position that the snapshot reads at. No other snapshot ever has it.
	Version Version
	// CreateTime is the creator's wall time, in nanoseconds since 1970.
	CreateTime int64
	// Schedule is the name of the schedule that has taken the snapshot and will delete it, or empty.
	Schedule string
}

func newSnapshotInfo(record *object.PolicyRecord) SnapshotInfo {
	return SnapshotInfo{record.Name, record.Prefix, record.Version, record.CreateTime, record.Owner}
}

// CheckFinalized returns an error unless the cluster has snapshots. It must precede a
// request with a policy or a restore, whose fields an older node would not get.
func (c *Client) CheckFinalized(ctx context.Context) error {
	return c.checkFinalized(ctx, "a snapshot")
}

func (c *Client) checkFinalized(ctx context.Context, feature string) error {
	if protocol.Version(c.pool.clusterVersion.Load()) >= protocol.V6 {
		return nil
	}
	hello, err := c.pool.sendHello(ctx)
	if err == nil && hello.ClusterVersion < protocol.V6 {
		return object.NewNotFinalizedError(feature, protocol.V6, max(protocol.First, hello.ClusterVersion))
	}
	return err
}

// GetPolicies returns the policies of kind that cover any key of the credential. A name selects one.
func (c *Client) GetPolicies(ctx context.Context, kind object.PolicyKind, name string) ([]object.PolicyRecord, error) {
	var reply clientwire.PoliciesReply
	err := c.CheckFinalized(ctx)
	if err == nil {
		request := &clientwire.PoliciesRequest{Kind: kind, Name: name}
		err = c.pool.invoke(ctx, &call{method: transport.MethodClientPolicies, request: request, reply: &reply})
	}
	return reply.Records, err
}

func (c *Client) changePolicy(ctx context.Context, mutation object.Mutation, conditions ...Condition) (CommitResult, error) {
	return c.changePolicyBy(ctx, func(transaction Transaction) (CommitResult, error) { return c.Commit(ctx, transaction) }, mutation, conditions...)
}

func (c *Client) changePolicyBy(
	ctx context.Context, commit func(Transaction) (CommitResult, error), mutation object.Mutation, conditions ...Condition,
) (CommitResult, error) {
	if !c.identity.GetCredential().Admin {
		return CommitResult{}, fmt.Errorf("the credential is not an administrator's: %w", ErrPermission)
	}
	if err := c.CheckFinalized(ctx); err != nil {
		return CommitResult{}, err
	}
	return commit(Transaction{Conditions: conditions, Mutations: []Mutation{{wire: clientwire.Mutation{Mutation: mutation}}}})
}

// PutPolicy creates or replaces the policy with name, if conditions hold. It needs an administrator's credential.
func (c *Client) PutPolicy(ctx context.Context, name string, policy object.Policy, conditions ...Condition) (CommitResult, error) {
	if err := policy.Validate(name); err != nil {
		return CommitResult{}, err
	}
	result, err := c.changePolicy(ctx, policy.NewMutation(object.Put, name), conditions...)
	if errors.Is(err, ErrTooLarge) {
		err = fmt.Errorf("the cluster has %d of them, which is the limit: %w", object.MaxPolicyCount, ErrTooLarge)
	}
	if err != nil {
		return result, fmt.Errorf("create the %v of prefix %q: %w", policy.Kind, policy.Prefix, err)
	}
	return result, nil
}

// DeletePolicy deletes the policy with name, or returns ErrNotFound. It needs an administrator's credential.
func (c *Client) DeletePolicy(ctx context.Context, kind object.PolicyKind, name string) error {
	if err := object.ValidatePolicyName(kind, name); err != nil {
		return err
	}
	_, err := c.changePolicy(ctx, object.Policy{Kind: kind}.NewMutation(object.Delete, name), IfExists(kind.GetKey(name)))
	if errors.Is(err, ErrConflict) {
		err = ErrNotFound
	}
	if err != nil {
		return fmt.Errorf("delete %v %q: %w", kind, name, err)
	}
	return nil
}

// CreateSnapshot keeps the current state of the keys under prefix until DeleteSnapshot. It is one commit.
// It needs an administrator's credential, and fails with ErrConflict if name exists.
func (c *Client) CreateSnapshot(ctx context.Context, name, prefix string) (SnapshotInfo, error) {
	result, err := c.PutPolicy(ctx, name, object.Policy{Prefix: prefix}, IfAbsent(object.PolicySnapshot.GetKey(name)))
	if errors.Is(err, ErrConflict) {
		err = fmt.Errorf("snapshot %q already exists: %w", name, ErrConflict)
	}
	if err != nil {
		return SnapshotInfo{}, err
	}
	return SnapshotInfo{Name: name, Prefix: prefix, Version: result.Version, CreateTime: result.WallTime}, nil
}

// DeleteSnapshot deletes a snapshot, or returns ErrNotFound. It needs an administrator's credential.
func (c *Client) DeleteSnapshot(ctx context.Context, name string) error {
	return c.DeletePolicy(ctx, object.PolicySnapshot, name)
}

// ListSnapshots returns the snapshots that cover any key of the credential, oldest first.
func (c *Client) ListSnapshots(ctx context.Context) ([]SnapshotInfo, error) {
	records, err := c.GetPolicies(ctx, object.PolicySnapshot, "")
	if err != nil {
		return nil, fmt.Errorf("list the snapshots: %w", err)
	}
	infos := make([]SnapshotInfo, len(records))
	for index := range records {
		infos[index] = newSnapshotInfo(&records[index])
	}
	slices.SortFunc(infos, func(a, b SnapshotInfo) int { return cmp.Compare(a.Version, b.Version) })
	return infos, nil
}

// OpenSnapshot returns the snapshot with name, or ErrNotFound. Its reads fail with ErrExpired once it has been deleted.
func (c *Client) OpenSnapshot(ctx context.Context, name string) (*Snapshot, error) {
	if err := object.ValidatePolicyName(object.PolicySnapshot, name); err != nil {
		return nil, err
	}
	records, err := c.GetPolicies(ctx, object.PolicySnapshot, name)
	if err == nil && len(records) == 0 {
		err = ErrNotFound
	}
	if err != nil {
		return nil, fmt.Errorf("snapshot %q: %w", name, err)
	}
	info := newSnapshotInfo(&records[0])
	return &Snapshot{readScope{client: c, at: info.Version, prefixes: []string{info.Prefix}}, info}, nil
}

// GetCurrentState returns a Snapshot with version zero, whose reads are those of the client.
func (c *Client) GetCurrentState() *Snapshot { return &Snapshot{readScope: c.readScope} }

// GetInfo describes a result of OpenSnapshot, OpenTime or OpenVersion. It is zero for any other.
func (s *Snapshot) GetInfo() SnapshotInfo { return s.info }

// CheckRetained returns ErrExpired once a snapshot that GetInfo describes has been deleted or has left its window.
func (s *Snapshot) CheckRetained(ctx context.Context) error {
	if s.info.Name == "" {
		_, err := s.List(ctx, ListRequest{Prefix: max(s.prefixes[0], s.client.identity.GetCredential().Prefix), Limit: 1})
		return err
	}
	records, err := s.client.GetPolicies(ctx, object.PolicySnapshot, s.info.Name)
	if err == nil && (len(records) == 0 || records[0].Version != s.at) {
		return fmt.Errorf("snapshot %q has been deleted: %w", s.info.Name, ErrExpired)
	}
	return err
}

// GetClient returns the client that the snapshot reads through.
func (s *Snapshot) GetClient() *Client { return s.client }

// checkCovered refuses the reads that would succeed only in the first seconds of a snapshot.
func (v *readScope) checkCovered(reads []clientwire.Read) error {
	for index := 0; v.prefixes != nil && index < len(reads); index++ {
		key := reads[index].Key
		directory, isMarker := object.GetMarkedDirectory(key)
		if !isMarker || !slices.ContainsFunc(v.prefixes, func(prefix string) bool { return strings.HasPrefix(prefix, directory) }) {
			if err := v.checkPrefix(key); err != nil {
				return err
			}
		}
	}
	return nil
}

func (v *readScope) checkPrefix(key string) error {
	if v.prefixes != nil && !slices.ContainsFunc(v.prefixes, func(prefix string) bool { return strings.HasPrefix(key, prefix) }) {
		return fmt.Errorf("%q is outside the prefixes that the snapshot keeps, %q: %w", key, v.prefixes, ErrInvalid)
	}
	return nil
}

// RestoreVersion gives key the content and the attributes of its version in a snapshot. No bytes move. It does
// nothing if key has that version or an unchanged restore of it, and fails the transaction with ErrNotFound
// if no snapshot keeps the version. The version must come from a Snapshot of the same client.
func RestoreVersion(key string, version Version) Mutation {
	restore := newMutation(object.Put, key, 0, Value{})
	restore.wire.MarkRestore(version)
	return restore
}

// CommitCopies commits, if guard holds, the mutations that newMutation makes of the content that sources have in the snapshot.
func (s *Snapshot) CommitCopies(ctx context.Context, guard Condition, sources []ListEntry, newMutation func(*ListEntry, Value) Mutation) error {
	keys := make([]string, len(sources))
	for index := range sources {
		keys[index] = sources[index].Key
	}
	attemptCommit := func() error {
		current, err := namespaceStore{s.client}.ReadInfos(ctx, keys)
		if err != nil {
			return err
		}
		mutations := make([]Mutation, len(sources))
		for index := range sources {
			source, key := &sources[index], keys[index]
			if current[index].Version != source.Version {
				key = object.GetRetainedKey(key, source.Version)
			}
			mutations[index] = newMutation(source, CopyOf(key, source.Info))
		}
		_, err = s.client.Commit(ctx, Transaction{Conditions: []Condition{guard}, Mutations: mutations})
		if failed, isConflict := errors.AsType[*ConflictError](err); isConflict && object.IsRetainedKey(failed.Key) {
			return fmt.Errorf("the snapshot no longer has key %q: %w", object.GetObjectKey(failed.Key), ErrExpired)
		}
		return err
	}
	// A version leaves its key at most once, so each source fails at most one attempt.
	for remainingCount := len(sources); ; remainingCount-- {
		err := attemptCommit()
		if failed, isConflict := errors.AsType[*ConflictError](err); !isConflict || failed.Key == guard.Key || remainingCount == 0 {
			return err
		}
	}
}

// SnapshotSpace is the replaced and deleted versions that a snapshot keeps. A version counts with its whole
// size, although after a write in place it shares most of its blocks with the next one.
type SnapshotSpace struct {
	VersionCount, Bytes int64
	// ExclusiveBytes is the part of Bytes that nothing else keeps.
	ExclusiveBytes int64
}

// MeasureSnapshots returns the space of each snapshot by its version. It lists every
// retained version, and needs an administrator's credential.
func (c *Client) MeasureSnapshots(ctx context.Context) (map[Version]SnapshotSpace, error) {
	var records []object.PolicyRecord
	for _, kind := range []object.PolicyKind{object.PolicySnapshot, object.PolicyPin, object.PolicyWindow} {
		found, err := c.GetPolicies(ctx, kind, "")
		if err != nil {
			return nil, err
		}
		records = append(records, found...)
	}
	policies, spaces := object.NewPolicySet(records), make(map[Version]SnapshotSpace)
	var retainers []*object.ActivePolicy
	for entry, err := range c.ListAll(ctx, ListRequest{Prefix: object.RetainedPrefix, Limit: MaxListLimit}) {
		if err != nil {
			return nil, fmt.Errorf("list the retained versions: %w", err)
		}
		retainers = slices.AppendSeq(retainers[:0], policies.IterateRetainers(object.GetObjectKey(entry.Key), entry.Version, entry.GetRetainedEnd()))
		for _, policy := range retainers {
			space := spaces[policy.Version]
			space.VersionCount, space.Bytes = space.VersionCount+1, space.Bytes+entry.Size
			if len(retainers) == 1 {
				space.ExclusiveBytes += entry.Size
			}
			spaces[policy.Version] = space
		}
	}
	return spaces, nil
}
