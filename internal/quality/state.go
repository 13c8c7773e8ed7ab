package quality

import (
	"cmp"
	"maps"
	"slices"

	"changewatch.dev/changewatch/internal/route"
)

const (
	// calmMinutes end a degradation, and keepEnded is how long it is listed afterwards.
	calmMinutes, keepEnded = 2, 60
	// mostOpen bounds the degradations, since all the state is written each minute.
	mostOpen = 500
)

// State is all that is carried from one minute to the next.
type State struct {
	Through      Minute           `cbor:"1,keyasint,omitempty"`
	Degradations []*Degradation   `cbor:"2,keyasint,omitempty"`
	Leads        [Symptoms][]Lead `cbor:"4,keyasint"`
	// Anchors are by shard.
	Anchors map[int]map[route.VP][]Anchor `cbor:"3,keyasint,omitempty"`
	// FailedOver is the latest minute in which a shard may have lost its usual round trips.
	FailedOver Minute              `cbor:"5,keyasint,omitempty"`
	Baselines  map[uint64]Baseline `cbor:"6,keyasint,omitempty"`
}

// Ask returns the question for one shard.
func (s *State) Ask(shard int, m Minute) *Question {
	q := &Question{Shard: shard, Minute: m, Anchors: s.anchorsAt(shard, m)}
	for _, d := range s.Degradations {
		if d.Ended == 0 && d.Owed[Delay] > 0 {
			q.Slowed = append(q.Slowed, d.Figures.Link)
		} else if d.Ended == 0 {
			q.Lossy = append(q.Lossy, d.Figures.Link)
		}
	}
	return q
}

// unwatched returns how many minutes before one were never judged, as after a restore. A round trip settles only while it is watched.
func (s *State) unwatched(m Minute) Minute {
	if s.Through == 0 || m <= s.Through {
		return 0
	}
	return m - s.Through - 1
}

func (s *State) anchorsAt(shard int, m Minute) map[route.VP][]Anchor {
	if s.unwatched(m) == 0 {
		return s.Anchors[shard]
	}
	all := map[route.VP][]Anchor{}
	for vp, anchors := range s.Anchors[shard] {
		for _, a := range anchors {
			all[vp] = append(all[vp], a.later(s.unwatched(m)))
		}
	}
	return all
}

// Advance takes in a minute's reports, by shard and nil for one that gave none. The sheet has every link, the busiest first.
func (s *State) Advance(m Minute, reports []*Report) *Sheet {
	e, sheet := gather(m, reports), &Sheet{Minute: m}
	if gap := s.unwatched(m); gap > 0 {
		for shard := range s.Anchors {
			s.Anchors[shard] = s.anchorsAt(shard, m)
		}
		for key, b := range s.Baselines {
			s.Baselines[key] = Baseline{RTT: b.RTT, Usual: b.Usual + gap, Stored: b.Stored + gap}
		}
	}
	if s.Through = m; s.Anchors == nil {
		s.Anchors = map[int]map[route.VP][]Anchor{}
	}
	if s.Baselines == nil {
		s.Baselines = map[uint64]Baseline{}
	}
	for i, r := range reports {
		if r == nil || !r.Whole {
			sheet.Lacks, s.FailedOver = sheet.Lacks+1, m
		}
		if r != nil {
			s.Anchors[i] = r.Anchors
		}
	}
	open := map[Link]*Degradation{}
	for _, d := range s.Degradations {
		if d.Ended == 0 {
			open[d.Figures.Link] = d
		}
	}
	var found [Symptoms]finding
	for symptom := range Symptoms {
		found[symptom] = e.blame(symptom, open, s.Leads[symptom])
		s.Leads[symptom] = found[symptom].leads
	}
	sheet.Links = e.linkFigures(open, found)
	for i := range sheet.Links {
		if f, beyond := &sheet.Links[i], &e.links[i].Beyond; open[f.Link] == nil && f.Link.Onward {
			s.vouch(f, beyond.RTT/float32(max(beyond.Replies, 1)))
		} else if open[f.Link] == nil {
			s.vouch(f, f.RTT)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(e.labels)) {
		l := e.labels[name]
		f := e.figures(&l.Tally, &l.Tally)
		f.Label = l.spelling
		s.vouch(&f, f.RTT)
		sheet.Labels = append(sheet.Labels, f)
	}
	for _, rows := range [][]Figures{sheet.Links, sheet.Labels} {
		slices.SortFunc(rows, func(a, b Figures) int {
			return cmp.Or(cmp.Compare(b.Probes, a.Probes), a.Link.Compare(b.Link), cmp.Compare(a.Label, b.Label))
		})
	}
	s.follow(sheet, e, open)
	s.end(e, open, found)
	return sheet
}

// follow begins degradations, and counts down those that go on. Only whole minutes count towards an end.
func (s *State) follow(sheet *Sheet, e *evidence, open map[Link]*Degradation) {
	for _, f := range sheet.Links {
		d := open[f.Link]
		if d == nil && f.Worst() == Here && len(open) < mostOpen {
			d = &Degradation{Began: sheet.Minute}
			open[f.Link], s.Degradations = d, append(s.Degradations, d)
		}
		for symptom := range Symptoms {
			if d != nil {
				d.follow(symptom, f, e, sheet)
			}
		}
		if d != nil && d.RepliesOnly && f.Verdicts[Loss] == Here {
			sheet.RepliesOnly = append(sheet.RepliesOnly, f.Link)
		}
	}
}

// end ends the degradations that are over, too old, or were another link's all along.
func (s *State) end(e *evidence, open map[Link]*Degradation, found [Symptoms]finding) {
	m := s.Through
	for symptom, f := range found {
		for i, by := range f.displaced {
			d, other := open[e.links[i].Link], open[e.links[by].Link]
			if other != nil && other.Seen == m && other.Began <= d.Began+1 && noWorse(Symptom(symptom), &e.links[i], &e.links[by]) {
				d.Owed[symptom] = 0
				d.Withdrawn = d.Owed == [Symptoms]uint8{}
			}
		}
	}
	for _, d := range open {
		if calm := d.Owed == [Symptoms]uint8{}; calm || m-d.Began >= SettleAfter {
			d.Ended, d.Settled = m, !calm
		}
	}
	s.Degradations = slices.DeleteFunc(s.Degradations, func(d *Degradation) bool { return d.Ended != 0 && m-d.Ended > keepEnded })
}
