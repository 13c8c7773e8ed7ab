// Package meter listens to one shard's results, and reports each minute how the probes that crossed each link fared.
package meter

import (
	"sync"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/quality"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/shard"
)

// mostSamples is what a vantage point's minute holds, which is nearly twice the default budget.
const mostSamples = 1 << 15

// sample is one of the watch's checks.
type sample struct {
	dest, hop route.Addr
	rtt       tenths
	// millis is how far into the minute it was sent.
	millis uint16
	// first is the TTL that was asked first, and ttl the one that hop answered.
	first, ttl uint8
	lost       bool
	// rationed says that the reply was of a kind that hosts ration.
	rationed bool
}

// tray holds a vantage point's samples of the last two minutes.
type tray struct {
	last    probe.BatchID
	minutes [2]struct {
		quality.Minute
		samples []sample
	}
}

// Meter belongs to one leader of a shard. It is safe for concurrent use.
type Meter struct {
	since route.Time

	hearing sync.Mutex
	trays   map[route.VP]*tray

	reporting sync.Mutex
	usual     map[route.VP]*usualTrips
	reported  quality.Minute
	report    *quality.Report
	// links is how many the last minute had. Growing to that by steps was most of what a report cost the collector.
	links int
}

// New returns a meter that hears every result from now on.
func New(now route.Time) *Meter {
	return &Meter{since: now, trays: map[route.VP]*tray{}}
}

// Hear takes in results that have been saved. Probers wait for it, so it only sets them aside.
func (m *Meter) Hear(saves shard.Saves) {
	m.hearing.Lock()
	defer m.hearing.Unlock()
	for _, save := range saves {
		t := m.trays[save.VP]
		if t == nil {
			t = &tray{}
			m.trays[save.VP] = t
		}
		if id := save.Batch.ID(); id.Epoch != t.last.Epoch || id.Seq > t.last.Seq {
			t.last = id
			for i := range save.Batch.Results {
				t.add(&save.Batch.Results[i])
			}
		}
	}
}

func (t *tray) add(r *probe.Result) {
	if r.Timing.First() == 0 {
		return
	}
	minute := quality.MinuteOf(r.At)
	held := &t.minutes[minute%2]
	if minute != held.Minute {
		held.Minute, held.samples = minute, make([]sample, 0, len(t.minutes[1-minute%2].samples)*9/8)
	}
	if len(held.samples) < mostSamples {
		rtt := tenths(min(max(r.Timing.RTT()+tenth/2, tenth)/tenth, 1<<15))
		held.samples = append(held.samples, sample{r.Dest, r.Hop, rtt, uint16(r.At - minute.Start()), r.Timing.First(), r.TTL, r.Unanswered > 0, r.Timing.Rationed()})
	}
}

func (m *Meter) take(minute quality.Minute) map[route.VP][]sample {
	m.hearing.Lock()
	defer m.hearing.Unlock()
	taken := map[route.VP][]sample{}
	for vp, t := range m.trays {
		if held := &t.minutes[minute%2]; held.Minute == minute {
			taken[vp], held.samples = held.samples, nil
		} else if max(t.minutes[0].Minute, t.minutes[1].Minute) < minute {
			delete(m.trays, vp)
		}
	}
	return taken
}

// Report answers a question, and the same again if a new leader of the catalog repeats it. The report is read-only.
// It holds the shard or the catalog still for a millisecond or so at a time.
func (m *Meter) Report(q *quality.Question, readShard func(func(*shard.State)), readCatalog func(func(*catalog.State))) *quality.Report {
	m.reporting.Lock()
	defer m.reporting.Unlock()
	if q.Minute == m.reported {
		return m.report
	}
	var names []route.VP
	readShard(func(s *shard.State) {
		for _, vp := range s.VPs() {
			if !vp.Removed {
				names = append(names, vp.Name)
			}
		}
	})
	f, samples, usual := newFold(q), m.take(q.Minute), map[route.VP]*usualTrips{}
	f.links = make([]link, 0, m.links+m.links/8)
	anchors, whole := map[route.VP][]quality.Anchor{}, m.since <= q.Minute.Start()
	for _, vp := range names {
		if usual[vp], anchors[vp] = m.usual[vp], q.Anchors[vp]; len(samples[vp]) == 0 {
			continue
		}
		if usual[vp] == nil {
			usual[vp] = newUsualTrips(q.Minute, q.Anchors[vp])
		}
		f.mayLearn = whole || len(q.Anchors[vp]) == 0
		f.add(vp, samples[vp], usual[vp], readShard)
		anchors[vp] = f.anchors(usual[vp], q.Anchors[vp])
	}
	m.links = len(f.links)
	r := f.report(readCatalog)
	r.Whole, r.Anchors = whole || len(names) == 0, anchors
	m.usual, m.reported, m.report = usual, q.Minute, r
	return r
}
