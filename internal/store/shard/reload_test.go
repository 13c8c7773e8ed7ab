package shard

import (
	"bytes"
	"flag"
	"fmt"
	"hash/crc32"
	"maps"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/detour"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/kv"
	"changewatch.dev/changewatch/internal/store/ledger"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/storetest"
)

var stories = flag.Uint64("stories", 60, "how many random stories each test of them plays")

const storyLength = 120

// eachStory runs a test on the first seeds, and on others that have found something.
func eachStory(t *testing.T, play func(*testing.T, uint64), found ...uint64) {
	for seed := range *stories {
		found = append(found, seed)
	}
	for _, seed := range slices.Compact(slices.Sorted(slices.Values(found))) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			defer func() {
				if cause := recover(); cause != nil {
					t.Fatalf("panic: %v\n%s", cause, debug.Stack())
				}
			}()
			play(t, seed)
		})
	}
}

// One replica never stops. The other goes back to a checkpoint now and then, its own or a third's, and applies the rest of the log again.
func TestAReplicaDependsOnlyOnItsLog(t *testing.T) {
	eachStory(t, func(t *testing.T, seed uint64) {
		steady, stopping, donor := newFixture(t), newFixture(t), newFixture(t)
		story, faults := newTeller(seed, steady), rand.New(rand.NewPCG(seed, 1))
		frozenAtOnce, smallTree := oneOf(story, 0, 1, usualFrozenAtOnce), oneOf(story, 0, usualSmallTree)
		for _, f := range []*fixture{steady, stopping, donor} {
			f.frozenAtOnce, f.smallTree = frozenAtOnce, smallTree
		}
		reload := func(log []Entry) {
			stopping.ok(stopping.Load(stopping.rows))
			for _, e := range log[stopping.version:] {
				stopping.apply(e)
			}
		}
		var log []Entry
		var writing func(kv.Writer) error
		for e := story.first(); len(log) < storyLength; e = story.next() {
			log = append(log, e)
			for _, f := range []*fixture{steady, stopping, donor} {
				f.apply(e)
			}
			fault := faults.IntN(40)
			switch {
			case fault < 8: // a checkpoint is written while entries go on
				if writing != nil {
					stopping.ok(writing(stopping.rows))
				}
				writing = stopping.Checkpoint()
				continue
			case fault < 12:
				donor.ok(donor.Checkpoint()(donor.rows))
				continue
			case fault == 12:
				stopping.rows = &MemRows{donor.rows.tree.Clone()}
			case fault < 15:
				if writing != nil {
					stopping.ok(writing(stopping.rows))
				}
				stopping.ok(stopping.Checkpoint()(stopping.rows))
			case fault > 15 && len(log) < storyLength:
				continue
			}
			writing = nil
			reload(log)
			story.compare(stopping, len(log))
		}
	}, 151) // in release 0.5.0, seed 3 panics, and replicas differ on 13 and 151
}

func (t *teller) compare(other *fixture, entries int) {
	diff := storetest.Diff(t.f.State, other.State, stateForms)
	if diff == "" {
		diff = storetest.Diff(t.answers(t.f), t.answers(other), stateForms)
	}
	if diff != "" {
		t.f.t.Fatalf("after a reload at entry %d, replicas differ in %s", entries, diff)
	}
	t.f.checkShortCuts()
}

// checkShortCuts holds the flags and sieves against the sets that they stand for.
func (f *fixture) checkShortCuts() {
	for h := range f.varying {
		if !f.hashVaries(h.Hop) {
			f.t.Fatalf("%v is not marked as varying", h)
		}
	}
	for _, vp := range f.vps {
		for d := range routeset.Dest(f.table.Dests()) {
			var batched, unfrozen, missed bool
			for _, b := range vp.suspicions.batches {
				in := b.paths.Contains(uint32(d))
				batched, missed = batched || in, missed || in && vp.suspicions.sieve.of(d)&b.bit == 0
			}
			for _, c := range vp.closing {
				in := c.unfrozen.Contains(uint32(d))
				unfrozen, missed = unfrozen || in, missed || in && vp.closingSieve.of(d)&c.bit == 0
			}
			for _, l := range vp.ledgers {
				claimed := l.account(vp).claimed
				missed = missed || claimed != nil && claimed.Contains(uint32(d)) && !vp.claimed.Has(d)
			}
			if missed || batched != vp.suspicions.batched.Has(d) || unfrozen != vp.unfrozen.Has(d) || vp.Routes.Tracks(d) != vp.Routes.Tracked().Contains(uint32(d)) {
				f.t.Fatalf("path %d of %s has wrong flags: it is batched %v, unfrozen %v, and missed by a sieve or the claims %v", d, vp.Name, batched, unfrozen, missed)
			}
		}
	}
}

// stateForms leaves out only what says which parts are saved, and the caches and indexes. Answers show whether those are right.
var stateForms = storetest.Forms{
	"shard.State.saved": nil, "shard.EventLedger.revised": nil, "shard.pathGaps.saved": nil, "shard.notes.unsaved": nil, "shard.listedShelf.unsaved": nil,
	"shard.marks.unsaved": nil, "shard.past.unsaved": nil, "shard.pathSet.unsaved": nil, "shard.homecomings.unsaved": nil,

	"shard.State.spare": nil, "shard.State.books": nil, "shard.State.old": nil, "shard.past.lagging": nil, "shard.VantagePoint.imports": nil,
	"shard.holdings": nil, "shard.changeIndex": nil, "shard.departures": nil, "routeset.Flag": nil, "routeset.Flags": nil,
	"shard.State.room": nil, "shard.VantagePoint.room": nil, "shard.State.mayVary": nil,
	"shard.sieve": nil, "shard.batchSuspicion.bit": nil, "shard.account.bit": nil,

	// These lead back to what is compared elsewhere.
	"shard.EventLedger.shard": nil, "shard.VantagePoint.table": nil, "shard.State.byName": nil,
	"shard.account.vp": func(p any) any { return (*p.(**VantagePoint)).Name },

	"shard.State.rows": func(p any) any {
		var all bytes.Buffer
		_ = (*p.(*kv.Reader)).Scan([]byte("d"), []byte("e"), func(key, value []byte) bool {
			all.Write(key)
			all.Write(value)
			return true
		})
		return crc32.ChecksumIEEE(all.Bytes())
	},
	"shard.undecided": func(p any) any { return p.(*undecided).live() },
	"shard.replies":   func(p any) any { return fmt.Sprintf("%x", p.(*replies).encode()) },
	"shard.doubts": func(p any) any {
		ds := p.(*doubts)
		return []any{maps.Collect(ds.latest.All()), maps.Collect(ds.earlier.All()), ds.paths}
	},
	"shard.shelf": func(p any) any {
		s, records := p.(*shelf), map[routeset.Dest]string{}
		for d := range s.at.All() {
			records[d] = string(s.get(d))
		}
		return fmt.Sprintf("%x", records)
	},
	"detour.Book":    func(p any) any { return string(encodeDetours(p.(*detour.Book))) },
	"routeset.Table": func(p any) any { return fmt.Sprint(p.(*routeset.Table).Numbered()) },
	"ledger.Account": func(p any) any {
		acc := p.(*ledger.Account)
		return []any{acc.Version, acc.PendingSince, acc.Since(0).Paths}
	},
	"routeset.Set": func(p any) any {
		set, all := p.(*routeset.Set), []byte(nil)
		for d := range routeset.Dests(set.Tracked()) {
			hops, ending := set.HopIDs(d, nil)
			measured, checked := set.Times(d)
			pos, _ := set.Tree().Pos(d)
			all = fmt.Appendln(all, d, hops, ending, measured, checked, set.Source(d), pos)
		}
		return []any{string(all), set.Unrouted(), set.Overlay(), set.Hidden()}
	},
}

func values(all ...any) []any { return all }

// answers asks a replica what the API and the planner can.
func (t *teller) answers(f *fixture) map[string]any {
	all := map[string]any{"rounds": t.roundsOf(f, func(roundID) bool { return true })}
	for _, vp := range f.VPs() {
		note := func(what string, of any, answer ...any) { all[fmt.Sprint(what, " of ", vp.Name, " ", of)] = answer }
		note("sets", "", vp.Doubted(), f.Watched(vp, f.now), f.Unexplained(vp, 0, f.now))
		for _, hop := range reached("A B C E F G").Hops {
			var muffled []any
			for d, r := range vp.MuffledAt(hop) {
				muffled = append(muffled, d, r)
			}
			note("leavers", hop, muffled, vp.ImportedOff(hop, 0), vp.CrossedSince(start, hop), vp.usuallyEnds(route.Route{Hops: []route.Addr{hop}, Stop: route.Unreachable}))
			if len(t.crowd) == 0 {
				note("past paths", hop, values(f.ThroughAt(vp, f.now.Add(-5*time.Second), hop)), values(f.ThroughAt(vp, (start+f.now)/2, hop)))
			}
		}
		for d := range routeset.Dests(f.numbersOf(t.hot)) {
			note("standing", d, vp.Staleness(d, f.now), vp.Question(d), vp.Reports(d), vp.JustResumed(d), values(vp.Presumed(d, f.now)), f.Prediction(vp, d))
			note("history", d, values(f.History(vp, d)), values(f.Current(vp, d)))
			for _, l := range f.Events() {
				note("homes", values(d, l.ID), f.Homes(l, vp, d), f.Before(l, vp, d))
			}
		}
	}
	return all
}

// storyRound is a round as it is served. Of the crowd it has one path.
type storyRound struct {
	closed bool
	counts ledger.Counts
	paths  []EventPath
}

func (t *teller) roundsOf(f *fixture, wanted func(roundID) bool) map[roundID]storyRound {
	all, asked := map[roundID]storyRound{}, f.numbersOf(slices.Concat(t.hot, t.crowd[:min(len(t.crowd), 1)]))
	for id, began := range t.began {
		if !wanted(id) {
			continue
		}
		l, err := f.Ledger(id.event, id.number)
		if f.ok(err); l == nil {
			continue
		}
		r, view := storyRound{closed: l.Closed, counts: l.Counts}, EventView{Ledger: l, Details: true, Event: &event.Event{ID: id.event, Began: began}}
		if t.unseen[id] {
			view.Event.Loss = &event.Loss{}
		}
		for vp, acc := range l.Accounts() {
			f.ok(f.EventPaths(view, vp, slices.Collect(routeset.Dests(roaring.And(asked, acc.In()))), func(p EventPath) { r.paths = append(r.paths, p) }))
		}
		all[id] = r
	}
	return all
}
