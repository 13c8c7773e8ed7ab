package server

import (
	"cmp"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"slices"
	"strconv"
	"time"

	"changewatch.dev/changewatch/internal/replica"
	"changewatch.dev/changewatch/internal/replica/roster"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/codec"
	"changewatch.dev/changewatch/internal/store/shard"
)

// Salvage makes a backup from the directories of one or more stopped servers, and warns of all that it can tell to be missing.
// The backup is sound after replica.ErrOnlyCatalog too.
func Salvage(dirs []string, log *slog.Logger, w io.Writer) error {
	return replica.Salvage(replica.Config{Dir: dirs[0], Log: log, Examiner: &examiner{log: log}}, w, dirs[1:]...)
}

// examiner holds one shard in memory at a time, and notes what the catalog must agree with.
type examiner struct {
	log        *slog.Logger
	shards     []examined
	now        route.Time
	retainDays int
	// found is where the vantage points are, and logged where the catalog has them.
	found, logged catalog.Placement
	// marks are the catalog's settings of salvagedKey.
	marks map[string][]byte
}

type examined struct {
	id     replica.GroupID
	edited uint64
	now    route.Time
	behind bool
}

const salvagedKeys = "salvaged/"

// salvagedKey is the setting that says when a salvage last lacked a shard, or took it from a copy that was behind.
func salvagedKey(id replica.GroupID) string {
	return fmt.Sprint(salvagedKeys, int(id-replica.Shard(0)))
}

func (x *examiner) Examine(id replica.GroupID, from replica.Copy) error {
	if id == replica.Catalog {
		return x.examineCatalog(from)
	}
	s := shard.New()
	s.Unwatched = true
	if err := from.Replay(s); err != nil {
		return err
	}
	var lost []shard.LostDay
	s.HistoryParts(func(lo, hi []byte, vp route.VP, stored time.Time) {
		if from.CanSpare(lo, hi, fmt.Sprintf("the history of %s that was stored on %s", vp, stored.Format(time.DateOnly))) {
			lost = append(lost, shard.LostDay{VP: vp, From: route.TimeOf(stored)})
		}
	})
	if err := cmp.Or(from.Check(), s.CheckRows1()); err != nil {
		return err
	}
	if len(lost) > 0 && s.Follows(roster.FourthVersion) {
		entry, _ := codec.Marshal(&shard.Entry{Now: s.Now(), LostDays: lost}) // plain data always encodes
		from.Add(entry)
	}
	x.shards = append(x.shards, examined{id: id, edited: s.Edited(), now: s.Now(), behind: from.Behind()})
	for _, vp := range s.VPs() {
		x.found.Put(vp.Name, int(id-replica.Shard(0)))
	}
	x.now, x.retainDays = max(x.now, s.Now()), max(x.retainDays, s.RetainDays())
	return nil
}

func (x *examiner) examineCatalog(from replica.Copy) error {
	c := catalog.New()
	if err := cmp.Or(from.Check(), from.Replay(c)); err != nil {
		return err
	}
	x.logged, x.now, x.marks = c.Placement(), max(x.now, c.Now()), maps.Collect(c.Settings(salvagedKeys))
	for _, s := range x.shards {
		if s.edited < c.ForgottenEdits() {
			x.log.Warn("a shard is too far behind to catch up with changes of destinations and vantage points; make those since then again, or try another survivor",
				"group", s.id, "since", s.now.Std().UTC())
		}
	}
	return nil
}

// Amend puts right a catalog that is lost, or is older or newer than the shards, about where the vantage points are.
// It also marks the shards that are old or missing.
func (x *examiner) Amend(shards, firstShards int) [][]byte {
	var right catalog.Placement
	for vp, index := range x.logged.Shards {
		if index < shards {
			right.Put(vp, index)
		} else {
			x.log.Warn("the backup lacks a vantage point, whose shard was added after these directories were last written; another survivor may have it", "vp", vp)
		}
	}
	for vp, index := range x.found.Shards {
		if right.Of(vp, firstShards) != index {
			right.Put(vp, index)
		}
	}
	if maps.Equal(right.Shards, x.logged.Shards) {
		return x.markLost(shards)
	}
	entry, _ := codec.Marshal(&catalog.Entry{Placement: &right}) // plain data always encodes
	return append(x.markLost(shards), entry)
}

func (x *examiner) markLost(shards int) (entries [][]byte) {
	for index := range shards {
		if id := replica.Shard(index); !slices.ContainsFunc(x.shards, func(s examined) bool { return s.id == id && !s.behind }) {
			swap := &catalog.Swap{Key: salvagedKey(id), Old: x.marks[salvagedKey(id)], New: strconv.AppendInt(nil, int64(x.now+1), 10)}
			entry, _ := codec.Marshal(&catalog.Entry{Swap: swap}) // plain data always encodes
			entries = append(entries, entry)
		}
	}
	return entries
}

// StandIn probes nothing, since the exclusions are lost, and deletes no history that the shards would have kept.
func (x *examiner) StandIn() []byte {
	entry, _ := codec.Marshal(&catalog.Entry{ // plain data always encodes
		Prune: x.now, // the events before are lost, and so not known to have been none
		Now:   x.now, Rules: &catalog.RuleChange{Paused: new(true)}, Swap: &catalog.Swap{Key: retainKey, New: []byte(strconv.Itoa(x.retainDays))},
	})
	return entry
}
