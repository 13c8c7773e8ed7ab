package format1

import (
	"cmp"
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/route"
)

const (
	// undoneShare of the moved paths that were probed again must have returned.
	undoneShare = 0.94
	// If it has been lullShare for a lull, that will do: the rest moved for other reasons.
	lull      = 6 * time.Second
	lullShare = 0.7
	// echoFor is how long before and after an undo its paths may be seen on their way back.
	echoFor = time.Minute
	// tallyLife is how long a shard's count of returned paths stands.
	tallyLife = 3 * time.Second
	maxNotes  = 1 << 18
)

// shardReport is the latest word from one shard.
type shardReport struct {
	At route.Time `cbor:"1,keyasint,omitempty"`
	// Peak is the most paths it has reported: its weight in deciding whether the event is undone.
	Peak   int          `cbor:"2,keyasint,omitempty"`
	Paths  int          `cbor:"3,keyasint,omitempty"`
	Within ID           `cbor:"7,keyasint,omitempty"`
	Back   int          `cbor:"4,keyasint,omitempty"`
	Away   int          `cbor:"5,keyasint,omitempty"`
	Dead   []route.Addr `cbor:"6,keyasint,omitempty"`
	Counts []Count      `cbor:"8,keyasint,omitempty"`
}

func (b *Book) tally(now route.Time, f *file, shard int, t Tally) {
	if grow := shard + 1 - len(f.Shards); grow > 0 {
		f.Shards = append(f.Shards, make([]shardReport, grow)...)
	}
	last := f.Shards[shard]
	f.Shards[shard] = shardReport{At: now, Peak: max(last.Peak, t.Paths), Paths: t.Paths, Within: t.Within, Back: t.Back, Away: t.Away, Dead: t.Dead, Counts: t.Counts}
	e := b.edit(f)
	e.Paths += t.Paths - last.Paths
	f.Shadowed = e.Status == Forming && b.shadowed(now, f)
	if !slices.Equal(last.Counts, t.Counts) {
		e.Counts = f.counts()
	}
	loads := make([]int, len(f.Shards))
	copy(loads, e.Loads)
	loads[shard], e.Loads = t.Paths+t.Missing, loads
	e.Stirred, e.Spread, e.Unsettled = max(e.Stirred, t.Stirred), max(e.Spread, t.Spread), max(e.Unsettled, t.Unsettled)
	if len(e.Notes) < maxNotes {
		e.Notes = append(e.Notes, t.Notes...)
	}
	if !slices.Equal(last.Dead, t.Dead) && e.Stirred.Add(tallyLife) < now {
		e.Suspects = f.suspects()
	}
	if f.Ends = addNew(f.Ends, maxNear, t.Ends...); len(t.Ends) > 0 && b.mergeTwins(now, f) != f {
		return
	}
	if whole := b.file(t.Within); whole != nil && whole != f && whole.Event.Status.Live() && f.within(t.Within) {
		b.merge(now, f, whole)
	} else if f.surged(now) {
		b.renew(now, f)
	} else if f.returned(now) {
		b.close(now, f, Undone)
		b.dismissEchoes(now, f)
	}
}

// counts adds up the shards' counts at each lead.
func (f *file) counts() (sums []Count) {
	for _, s := range f.Shards {
		for _, c := range s.Counts {
			if i := slices.IndexFunc(sums, func(sum Count) bool { return sum.Hop == c.Hop }); i >= 0 {
				sums[i].Absent, sums[i].Present = sums[i].Absent+c.Absent, sums[i].Present+c.Present
			} else {
				sums = append(sums, c)
			}
		}
	}
	return sums
}

// within reports whether shards that hold most of the event's paths find that another accounts for them.
func (f *file) within(id ID) bool {
	paths := 0
	for _, s := range f.Shards {
		if s.Within == id {
			paths += s.Paths
		}
	}
	return 2*paths > f.Event.Paths
}

// ebbing reports whether a shard's last count had a quarter of the paths back.
func (f *file) ebbing() bool {
	return slices.ContainsFunc(f.Shards, func(s shardReport) bool { return s.Back >= 3 && 3*s.Back >= s.Away })
}

// returned reports whether shards that hold most of the event's paths have just seen nearly all of them return.
func (f *file) returned(now route.Time) bool {
	var all, heard, back float64
	for _, s := range f.Shards {
		all += float64(s.Peak)
		if s.Back+s.Away > 0 && now.Sub(s.At) <= tallyLife {
			heard += float64(s.Peak)
			back += float64(s.Peak) * float64(s.Back) / float64(s.Back+s.Away)
		}
	}
	if heard <= all/2 || back < lullShare*heard {
		f.Ebbed = 0
		return false
	}
	f.Ebbed = cmp.Or(f.Ebbed, now)
	return back >= undoneShare*heard || now.Sub(f.Ebbed) >= lull
}

// dismissEchoes merges into an undone event those that were only its way back, or changes of a detour that is now gone.
func (b *Book) dismissEchoes(now route.Time, undone *file) {
	for _, f := range b.recent {
		e := f.Event
		if !e.Status.Live() || e.Began <= undone.Event.Began || len(e.Causes) == 0 || e.Opened != 0 && undone.Event.Opened == 0 {
			continue
		}
		if f.Upon == undone.Event.ID && f.Votes > 0 || now.Sub(e.Sighted) < echoFor && undone.Event.Admits(e.Origin) && undone.echoedBy(e.Causes[0]) {
			b.close(now, f, Merged)
			f.Event.Into = undone.Event.ID
		}
	}
}

// echoedBy reports whether the marks are those of the event's way back.
func (f *file) echoedBy(marks Marks) bool {
	return marks.Reversed().Fit(f.Event.Causes) >= OneSide && marks.Fit(f.Event.Causes) < OneSide
}
