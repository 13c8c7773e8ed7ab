package event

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
	maxRules  = 32
	maxNotes  = 1 << 20
)

// shardReport is the latest word from one shard.
type shardReport struct {
	At route.Time `cbor:"1,keyasint,omitempty"`
	// Peak is the most paths it has reported: its weight in deciding whether the event is undone.
	Peak     int          `cbor:"2,keyasint,omitempty"`
	Paths    int          `cbor:"3,keyasint,omitempty"`
	Expected int          `cbor:"7,keyasint,omitempty"`
	Back     int          `cbor:"4,keyasint,omitempty"`
	Away     int          `cbor:"5,keyasint,omitempty"`
	Dead     []route.Addr `cbor:"6,keyasint,omitempty"`
}

func (b *Book) tally(now route.Time, f *file, shard int, t Tally) {
	if grow := shard + 1 - len(f.Shards); grow > 0 {
		f.Shards = append(f.Shards, make([]shardReport, grow)...)
	}
	last := f.Shards[shard]
	f.Shards[shard] = shardReport{At: now, Peak: max(last.Peak, t.Paths), Paths: t.Paths, Expected: max(t.Expected, t.Paths), Back: t.Back, Away: t.Away, Dead: t.Dead}
	e := b.edit(f)
	e.Paths += t.Paths - last.Paths
	e.Stirred, e.Spread = max(e.Stirred, t.Stirred), max(e.Spread, t.Spread)
	for _, rule := range t.Rules {
		if len(e.Rules) < maxRules && len(rule) > 0 && !slices.ContainsFunc(e.Rules, func(r []route.Addr) bool { return slices.Equal(r, rule) }) {
			e.Rules = append(e.Rules, rule)
		}
	}
	if len(e.Notes) < maxNotes {
		e.Notes = append(e.Notes, t.Notes...)
	}
	if !slices.Equal(last.Dead, t.Dead) && e.Stirred.Add(tallyLife) < now {
		e.Suspects = f.suspects()
	}
	if f.surged(now) {
		b.renew(now, f)
	} else if f.returned(now) {
		b.close(now, f, Undone)
		b.dismissEchoes(now, f)
	}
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

// dismissEchoes merges into an undone event those that were only its way back.
func (b *Book) dismissEchoes(now route.Time, undone *file) {
	for _, f := range b.recent {
		if e := f.Event; e.Status.Live() && e.Began > undone.Event.Began && now.Sub(f.Event.Sighted) < echoFor && len(e.Causes) > 0 && undone.echoedBy(e.Causes[0]) {
			b.close(now, f, Merged)
			f.Event.Into = undone.Event.ID
		}
	}
}

// echoedBy reports whether the marks are those of the event's way back.
func (f *file) echoedBy(marks Marks) bool {
	return marks.Reversed().Fit(f.Event.Causes) >= OneSide && marks.Fit(f.Event.Causes) < OneSide
}
