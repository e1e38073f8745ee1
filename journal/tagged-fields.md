# Tagged fields in records, mutations, attributes and extents

## Problem

`codec.Includes` adds a field only at the end of the outermost message. `Record`, `Mutation`, `Attributes` and `Extent` are
nested, so none of them could grow, and system state travelled in 13 string attributes. A rewrite on the mount had to compare
content to learn whether another site had appended. The router also encoded a transaction for the oldest protocol version, so
a new field would have reached a local coordinator but not a remote one.

## Options

| Option | Bytes without fields | Objection |
| --- | --- | --- |
| A list length in each type, under a format version | 1 for each of the three types in a record | Every decoder needs the version of its input. Relays, the store and the log have none for nested values |
| A flag bit in an existing integer | 0 | Each type needs its own trick, and `Extent` starts with a length |
| More string attributes | 0 | Users see them, they count against the limits of attributes, and extents have none |
| **A prefix that no encoder writes, then the list** | 0 | Chosen |

Each of the four types starts with a varint, and Go writes only shortest varints. So `ff 00`, an overlong 127, cannot start an
older encoding. A decoder needs no version, and released data decodes unchanged.

The list is an immutable string, so records stay comparable and shareable. It costs 16 bytes of memory in each type. A
pointer would cost 8, but would compare by address.

## Who may see a field

- Fields exist only in a finalized cluster, in which every node knows the encoding. So `codec.Append` keeps them, and no relay or
  store needs the cluster version. The opposite default, dropping them unless a caller passes a version, loses data at each
  caller that forgets.
- `codec.AppendVersion` below 5 omits them: for an older client, for backup format 2 and for a mount's handover.
- The router refuses a tag that the cluster version lacks. A coordinator may know the new version before the stream's leader
  does, so executors use a field that is present whatever the batch's version. Only the fields that executors create by
  themselves depend on that version.

## The history of the content

The first field has the versions of the last change and of the last change other than an append, and the size before the
appends. An object that was only put has `Version == Generation` and needs no field. Any other version without the field was
changed before finalization, and `UnknownThrough` says so from then on.

A move is a put with the old generation, so it must carry the history.

| Who supplies it | Result |
| --- | --- |
| The client, from its `Info` | Written first, and dropped: the mount and `Tx` patch their copies of `Info`, so the history could be older than the content |
| **The node, from the record that it copies** | Also works for older clients. An empty object has no source, so its history is marked unknown |

## Wrong guess

Raising the memory estimate of a record from 192 to 240 bytes looked harmless. That estimate also sets where an expensive
transaction is sliced. The change log and the prefix index then doubled their 7 MB arrays in one slice, which allocated
28.7 MB against the 16 MiB of `TestI10UnrelatedTransactionsFinishDuringAnExpensiveOne`. A record has 168 bytes and its extents
are counted apart, so 192 still covers it and stays. The two doublings can still meet in one slice for other shapes.
