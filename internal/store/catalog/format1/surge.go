package format1

import (
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/route"
)

// An event that has kept its size for calmFor, and then grows surgeFactor times and by surgeFloor paths
// within surgeWithin, has run into another. A young one whose cause still stands was merely slow.
// The other began about surgeLag before the counts rose.
const (
	calmFor     = 6 * time.Second
	surgeWithin = adolescence
	surgeLag    = 4 * time.Second
	surgeFactor = 15
	surgeFloor  = 3000
	// A false alarm on a link that then fails has the failure's cause, but seldom this many paths.
	falseAlarm = 100
)

func (f *file) surged(now route.Time) bool {
	size := f.Event.Paths
	if size > 2*f.Level {
		// The other event's paths may be taken in by steps, and a rest on the way is no new calm.
		if f.Levelled != 0 && now.Sub(f.Levelled) >= calmFor && now.Sub(f.Rose) >= surgeWithin {
			f.Calm, f.Rose = f.Level, now
			f.CalmCause = f.LevelCause
		}
		f.Level, f.Levelled = size, now
	} else if len(f.Event.Causes) > 0 && now.Sub(f.Levelled) < calmFor {
		f.LevelCause = f.Event.Causes[0]
	}
	return f.Rose != 0 && f.Event.Opened != 0 && f.Event.Opened < f.Rose && now.Sub(f.Rose) < surgeWithin && size > surgeFactor*f.Calm+surgeFloor &&
		(f.Rose.Sub(f.Event.Began) > adolescence || f.Calm < falseAlarm || f.CalmCause.Fit(f.Event.Causes) < OneSide)
}

// renew gives what an event ran into an id and a beginning of its own. The few paths of the old one go with it.
func (b *Book) renew(now route.Time, f *file) {
	b.lastID++
	began := max(f.Rose.Add(-surgeLag), f.Event.Began)
	heir := &file{
		Event: &Event{
			ID: b.lastID, Round: 1, Status: Open, Opened: now, FirstSeen: began, Began: began, Sighted: began,
			Example: f.Event.Example, Leads: slices.Clone(f.Event.Leads), Origin: f.Event.Origin,
		},
		Changes: slices.Clone(f.Changes[len(f.Changes)/2:]), Near: f.Near, Novel: f.Novel, Size: f.Event.Paths,
		Level: f.Level, Levelled: now,
	}
	b.files, b.recent = append(b.files, heir), append(b.recent, heir)
	b.edit(heir)
	heir.explain()
	b.close(now, f, Merged)
	f.Event.Into = heir.Event.ID
}
