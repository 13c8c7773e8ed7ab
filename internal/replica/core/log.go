package core

import (
	"fmt"
	"math"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"changewatch.dev/changewatch/internal/replica/roster"
	"changewatch.dev/changewatch/internal/replica/store"
	"changewatch.dev/changewatch/internal/store/kv"
)

// MaxEntry is the size limit of one entry.
const MaxEntry = 256 << 20

// entryOverhead stands for what an entry costs besides its data.
const entryOverhead = 64

// raftLog is a group's log as it will be once the queued writes are done.
// Every entry's term is in memory, and so are the latest entries themselves.
type raftLog struct {
	group roster.Group
	disk  kv.Reader

	base       store.Position
	terms      []uint64    // of the entries after base
	cache      []*pb.Entry // the last entries
	cacheBytes int
	proposed   []Proposed
	rosterAt   uint64 // the index of the last new roster that was appended
	changeAt   uint64 // no change of members or roster in the log is past this index
	// fetched is what was last read from the disk, until the next tick. While Raft probes a follower it asks for the same
	// entries at each of its answers, and one that was paused gives thousands at once.
	fetched []*pb.Entry
}

func openLog(disk kv.Reader, group roster.Group, base store.Position) (*raftLog, error) {
	l := &raftLog{group: group, disk: disk, base: base}
	return l, store.ScanEntries(disk, group, base.Index+1, math.MaxUint64, func(e *pb.Entry) bool {
		l.note(e)
		return true
	})
}

func cost(e *pb.Entry) int { return len(e.GetData()) + entryOverhead }

func (l *raftLog) note(e *pb.Entry) {
	l.terms = append(l.terms, e.GetTerm())
	if e.GetType() != pb.EntryNormal {
		l.changeAt = max(l.changeAt, e.GetIndex())
	}
	if e.GetType() == pb.EntryConfChange {
		l.rosterAt = e.GetIndex()
	}
	if p, ok := proposal(e); ok {
		l.proposed = append(l.proposed, p)
	}
}

func (l *raftLog) last() store.Position { return l.at(l.base.Index + uint64(len(l.terms))) }

func (l *raftLog) at(index uint64) store.Position {
	if index == l.base.Index {
		return l.base
	}
	return store.Position{Term: l.terms[index-l.base.Index-1], Index: index}
}

func (l *raftLog) firstCached() uint64 { return l.last().Index + 1 - uint64(len(l.cache)) }

func (l *raftLog) proposedAfter(index uint64) []Proposed {
	var after []Proposed
	for _, p := range l.proposed {
		if p.Index > index {
			after = append(after, p)
		}
	}
	return after
}

// append adds entries, in place of any at or after the first one's index.
func (l *raftLog) append(entries []*pb.Entry) {
	first := entries[0].GetIndex()
	if first <= l.last().Index {
		l.fetched = nil
	}
	for len(l.cache) > 0 && l.cache[len(l.cache)-1].GetIndex() >= first {
		l.cacheBytes -= cost(l.cache[len(l.cache)-1])
		l.cache = l.cache[:len(l.cache)-1]
	}
	l.terms = l.terms[:first-l.base.Index-1]
	l.proposed = slices.DeleteFunc(l.proposed, func(p Proposed) bool { return p.Index >= first })
	for _, e := range entries {
		l.note(e)
		l.cache = append(l.cache, e)
		l.cacheBytes += cost(e)
	}
}

// evict drops entries up to index from memory, which must be on disk, until the rest fit in limit.
func (l *raftLog) evict(index uint64, limit int) {
	for len(l.cache) > 0 && l.cacheBytes > limit && l.cache[0].GetIndex() <= index {
		l.cacheBytes -= cost(l.cache[0])
		l.cache[0], l.cache = nil, l.cache[1:]
	}
}

// compact drops the entries up to index.
func (l *raftLog) compact(index uint64) {
	l.evict(index, 0)
	l.base, l.terms = l.at(index), slices.Clone(l.terms[index-l.base.Index:])
	l.proposed = l.proposedAfter(index)
}

// reset empties the log.
func (l *raftLog) reset(base store.Position) { *l = raftLog{group: l.group, disk: l.disk, base: base} }

// FirstIndex implements raft.Storage.
func (l *raftLog) FirstIndex() (uint64, error) { return l.base.Index + 1, nil }

// LastIndex implements raft.Storage.
func (l *raftLog) LastIndex() (uint64, error) { return l.last().Index, nil }

// Term implements raft.Storage.
func (l *raftLog) Term(index uint64) (uint64, error) {
	if index < l.base.Index {
		return 0, raft.ErrCompacted
	}
	if index > l.last().Index {
		return 0, raft.ErrUnavailable
	}
	return l.at(index).Term, nil
}

// Entries implements raft.Storage.
func (l *raftLog) Entries(lo, hi, limit uint64) ([]*pb.Entry, error) {
	if lo <= l.base.Index {
		return nil, raft.ErrCompacted
	}
	if hi > l.last().Index+1 {
		return nil, raft.ErrUnavailable
	}
	var entries []*pb.Entry
	var size uint64
	fits := true
	take := func(e *pb.Entry) bool {
		size += uint64(cost(e))
		if fits = len(entries) == 0 || size <= limit; fits {
			entries = append(entries, e)
		}
		return fits
	}
	cached := l.firstCached()
	if end := min(hi, cached); lo < end {
		for i := 0; fits && i < len(l.fetched) && l.fetched[0].GetIndex() == lo && lo+uint64(i) < end; i++ {
			take(l.fetched[i])
		}
		if from := lo + uint64(len(entries)); fits && from < end {
			l.fetched = slices.Clone(entries)
			must(store.ScanEntries(l.disk, l.group, from, end, func(e *pb.Entry) bool {
				l.fetched = append(l.fetched, e)
				return take(e)
			}))
		}
		if next := lo + uint64(len(entries)); fits && next < end {
			must(fmt.Errorf("%v: log entry %d is missing", l.group, next))
		}
	}
	for i := max(lo, cached); i < hi && fits; i++ {
		take(l.cache[i-cached])
	}
	return entries, nil
}
