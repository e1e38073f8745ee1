package readpass

import (
	"slices"

	"tierstore.example/tierstore/internal/clientcore"
)

// A caller that reads as many bytes as a stat has shown would take a prefix of a longer content for
// the whole. So a pass from offset 0 must not end at a size that was shown for another content.
//
// The request of a stat names no descriptor. Unless that is known, the size counts for each descriptor that may
// use it, which can only cause a refusal. Sizes cease to count on evidence alone: an fstat that is
// known to be the descriptor's own, a read that starts at the size, or a refusal.

// maxOtherSizeCount bounds shownSizes.others, which keeps its first entry and the latest ones.
const maxOtherSizeCount = 8

// shownSize is a size that a caller has seen of content. The size zero has no effect.
type shownSize struct {
	content ContentID
	size    int64
	// buffer, unless nil, identifies the uncommitted changes that size includes.
	buffer any
}

func (s *shownSize) isOutdatedBy(version *clientcore.Object) bool {
	return s.size > 0 && s.size < version.Size && s.content != GetContentID(&version.Info)
}

// shownSizes needs no allocation for a descriptor that has seen one size.
type shownSizes struct {
	latest shownSize
	others []shownSize
	// latestSize is latest.size, and stays when that ceases to count.
	latestSize int64
}

// all implements iter.Seq.
func (s *shownSizes) all(yield func(*shownSize) bool) {
	for index := range s.others {
		if !yield(&s.others[index]) {
			return
		}
	}
	yield(&s.latest)
}

func (s *shownSizes) clear() { s.latest.size, s.others = 0, nil }

func (s *shownSizes) add(shown shownSize) {
	if s.latest != shown && s.latest.size > 0 && !slices.Contains(s.others, s.latest) {
		if len(s.others) == maxOtherSizeCount {
			s.others = slices.Delete(s.others, 1, 2)
		}
		s.others = append(s.others, s.latest)
	}
	s.latest, s.latestSize = shown, shown.size
}

func (s *shownSizes) remove(size int64) {
	s.others = slices.DeleteFunc(s.others, func(shown shownSize) bool { return shown.size == size })
	if s.latest.size == size {
		s.latest.size = 0
	}
}

func (s *shownSizes) contains(isMatch func(*shownSize) bool) bool {
	for shown := range s.all {
		if isMatch(shown) {
			return true
		}
	}
	return false
}

// isOutdatedEnd reports whether a pass over version must not end at end.
func (s *shownSizes) isOutdatedEnd(version *clientcore.Object, end int64) bool {
	return s.contains(func(shown *shownSize) bool { return shown.size == end && shown.isOutdatedBy(version) })
}

// hasOtherContent reports whether a size of at least minSize belongs to another content than that of info.
func (s *shownSizes) hasOtherContent(info *clientcore.Info, minSize int64) bool {
	return s.contains(func(shown *shownSize) bool { return shown.size >= minSize && shown.content != GetContentID(info) })
}

// Relation says how a stat is related to a descriptor of its file.
type Relation int

const (
	// Unrelated is a stat by path, from another thread, that has reached another kernel inode.
	Unrelated Relation = iota
	// ByPath is a stat that has not used the descriptor, but has reached its inode or comes from its opener.
	ByPath
	// Possible is a stat that may have used the descriptor.
	Possible
	// Own is a stat that has used the descriptor.
	Own
)

// Stat is the reply to a request for attributes.
type Stat struct {
	Info *clientcore.Info
	// Buffer, unless nil, identifies the uncommitted changes that Info includes. It is only compared.
	Buffer   any
	ThreadID uint32
}

// NeedsRelation reports whether the effect of a stat that shows info depends on its relation, which is at most closest.
func (p *Pass) NeedsRelation(info *clientcore.Info, closest Relation) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	isNew := p.sizes.latestSize != info.Size || p.sizes.latest.content != GetContentID(info)
	if closest < Own {
		return isNew && (closest > Unrelated || !p.hasRead)
	}
	return isNew || len(p.sizes.others) > 0 || p.isBehind(info)
}

// isBehind reports whether the descriptor is between two passes, and its version has been replaced by that of info.
func (p *Pass) isBehind(info *clientcore.Info) bool {
	return p.version != nil && (p.end == 0 || p.hasFoundEnd) && GetContentID(&p.version.Info) != GetContentID(info)
}

// IsBehind reports whether MoveTo would have an effect.
func (p *Pass) IsBehind(info *clientcore.Info) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.isBehind(info)
}

// MoveTo follows the descriptor's own fstat, which has shown current. A transfer or mapping of that size
// needs that version, and a reader that waits at the end of a log continues in it.
func (p *Pass) MoveTo(current *clientcore.Object) {
	p.mutex.Lock()
	defer p.unlockAndRecord()
	if p.isBehind(&current.Info) {
		p.version, p.isActive, p.hasFoundEnd, p.outdatedSize = current, false, false, 0
	}
}

// NoteStat records a size that the caller may read exactly.
func (p *Pass) NoteStat(stat Stat, relation Relation) {
	p.mutex.Lock()
	defer p.unlockAndRecord()
	if relation == Unrelated && (p.hasRead || stat.Buffer != nil) {
		return
	}
	content := GetContentID(stat.Info)
	if relation == Own {
		p.sizes.clear()
	}
	p.sizes.add(shownSize{content, stat.Info.Size, stat.Buffer})
	if relation == Unrelated {
		return
	}
	p.hasStat, p.hasRead = true, false
	if relation == ByPath {
		return
	}
	p.seenVersion = max(p.seenVersion, stat.Info.Version)
	if stat.Buffer != nil {
		p.seenVersion = max(p.seenVersion, stat.Info.Version+1)
	}
	if stat.ThreadID == p.lastThreadID && p.end == stat.Info.Size && p.end > 0 && GetContentID(&p.version.Info) == content {
		p.hasFoundEnd = true
	}
}

// SetShownSize replaces the size at the open by one that the caller saw earlier.
func (p *Pass) SetShownSize(size int64) {
	p.mutex.Lock()
	defer p.unlockAndRecord()
	p.sizes.latest.size = size
}

// NoteCommit attributes the sizes that have included buffer to committed, the content that it has become.
func (p *Pass) NoteCommit(buffer any, committed *clientcore.Info) {
	p.mutex.Lock()
	defer p.unlockAndRecord()
	for shown := range p.sizes.all {
		if shown.buffer == buffer {
			shown.content, shown.buffer = GetContentID(committed), nil
		}
	}
	if p.replacement.source.Buffer == buffer {
		p.replacement.content = GetContentID(committed)
	}
}

// DropUnmappedVersion follows the discovery that version has been replaced, and that no mapping of the file
// exists. Each later mapping must then show newer content.
func (p *Pass) DropUnmappedVersion(version *clientcore.Object) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.seenVersion = max(p.seenVersion, version.Version+1)
}
