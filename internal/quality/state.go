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

// Degradation is a time in which a link adds delay or loses packets.
type Degradation struct {
	// Figures are those of Seen, the latest minute in which it was blamed.
	Figures Figures `cbor:"1,keyasint"`
	Began   Minute  `cbor:"2,keyasint"`
	Seen    Minute  `cbor:"3,keyasint"`
	// Partial says that Seen lacked some probes.
	Partial bool `cbor:"7,keyasint,omitempty"`
	// Peak has the most delay and the most loss that have arisen there in any minute.
	Peak Figures `cbor:"8,keyasint"`
	// Ended is the minute that ended it, or zero. Settled says that this was for its age, and not because the link recovered.
	Ended   Minute `cbor:"4,keyasint,omitempty"`
	Settled bool   `cbor:"5,keyasint,omitempty"`
	// Owed holds, for each symptom that it has had, how many minutes must yet be usual.
	Owed [Symptoms]uint8 `cbor:"6,keyasint"`
}

func (d *Degradation) raisePeak(s Symptom) {
	f, p := &d.Figures, &d.Peak
	if p.Link, p.Near, p.Sure, p.Verdicts[s] = f.Link, f.Near, p.Sure || f.Sure, Here; s == Delay {
		p.Added = max(p.Added, f.Added)
	} else {
		p.Loss = max(p.Loss, f.Loss)
	}
}

// State is all that is carried from one minute to the next.
type State struct {
	Through      Minute           `cbor:"1,keyasint,omitempty"`
	Degradations []*Degradation   `cbor:"2,keyasint,omitempty"`
	Leads        [Symptoms][]Lead `cbor:"4,keyasint"`
	// Anchors are by shard.
	Anchors map[int]map[route.VP][]Anchor `cbor:"3,keyasint,omitempty"`
}

// Ask returns the question for one shard.
func (s *State) Ask(shard int, m Minute) *Question {
	q := &Question{Shard: shard, Minute: m, Anchors: s.Anchors[shard]}
	for _, d := range s.Degradations {
		if d.Ended == 0 && d.Owed[Delay] > 0 {
			q.Slowed = append(q.Slowed, d.Figures.Link)
		}
	}
	return q
}

// Advance takes in a minute's reports, by shard and nil for one that gave none. The sheet has every link, the busiest first.
func (s *State) Advance(m Minute, reports []*Report) *Sheet {
	e, sheet := gather(reports), &Sheet{Minute: m}
	if s.Through = m; s.Anchors == nil {
		s.Anchors = map[int]map[route.VP][]Anchor{}
	}
	for i, r := range reports {
		if r == nil || !r.Whole {
			sheet.Lacks++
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
	sheet.Links = e.linkFigures(open, &s.Leads)
	for _, name := range slices.Sorted(maps.Keys(e.labels)) {
		l := e.labels[name]
		f := e.figures(&l.Tally, &l.Tally)
		f.Label = l.spelling
		sheet.Labels = append(sheet.Labels, f)
	}
	for _, rows := range [][]Figures{sheet.Links, sheet.Labels} {
		slices.SortFunc(rows, func(a, b Figures) int {
			return cmp.Or(cmp.Compare(b.Probes, a.Probes), a.Link.Compare(b.Link), cmp.Compare(a.Label, b.Label))
		})
	}
	s.follow(sheet, open)
	return sheet
}

// follow begins and ends degradations. Only a whole minute with enough probes counts towards an end.
func (s *State) follow(sheet *Sheet, open map[Link]*Degradation) {
	m := sheet.Minute
	for _, f := range sheet.Links {
		d := open[f.Link]
		if d == nil && f.Worst() == Here && len(open) < mostOpen {
			d = &Degradation{Began: m}
			open[f.Link], s.Degradations = d, append(s.Degradations, d)
		}
		for symptom, verdict := range f.Verdicts {
			switch {
			case d == nil:
			case verdict == Here:
				d.Figures, d.Seen, d.Partial, d.Owed[symptom] = f, m, sheet.Lacks > 0, calmMinutes
				d.raisePeak(Symptom(symptom))
			case d.Owed[symptom] == 0:
			// Loss elsewhere can make the link's own look usual.
			case verdict == Raised, Symptom(symptom) == Loss && f.Loss > d.Peak.Loss*2/3:
				d.Owed[symptom] = calmMinutes
			case verdict == Usual && sheet.Lacks == 0:
				d.Owed[symptom]--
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
