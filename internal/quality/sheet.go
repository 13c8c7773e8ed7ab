package quality

import (
	"hash/crc32"
	"math"
	"slices"
	"strings"

	"changewatch.dev/changewatch/internal/route"
)

// Pages is into how many parts a sheet is stored, so that the history of one link need not read all the others'.
const Pages = 64

// Figures are one minute of a link, or of a label. They are stored. Times are in milliseconds.
type Figures struct {
	_     struct{} `cbor:",toarray"`
	Link  Link
	Near  route.Addr
	Label string
	// Verdicts say whether Added and Loss mean anything, and Sure that no other link explains a symptom nearly as well.
	Verdicts [Symptoms]Verdict
	Sure     bool
	// RTT is the mean round trip to the far end, or zero.
	RTT, Added, Loss float32
	Probes, VPs      uint32
}

// Worst returns the graver verdict.
func (f *Figures) Worst() Verdict { return max(f.Verdicts[Delay], f.Verdicts[Loss]) }

// PageOf returns the part of a sheet that has the links of a hop, or a label in any case.
func PageOf(hop route.Addr, label string) int {
	return int(crc32.ChecksumIEEE(append(hop[:], strings.ToLower(label)...)) % Pages)
}

// Sheet is the figures of one minute.
type Sheet struct {
	Minute Minute `cbor:"1,keyasint"`
	// Lacks counts the shards whose probes are missing, for all of the minute or for part.
	Lacks  uint32    `cbor:"2,keyasint,omitempty"`
	Links  []Figures `cbor:"3,keyasint,omitempty"`
	Labels []Figures `cbor:"4,keyasint,omitempty"`
	// RepliesOnly are the links whose loss is as in a Degradation with that mark.
	RepliesOnly []Link `cbor:"5,keyasint,omitempty"`
}

// Split returns its pages.
func (s *Sheet) Split() []Sheet {
	pages := slices.Repeat([]Sheet{{Minute: s.Minute, Lacks: s.Lacks}}, Pages)
	for _, f := range s.Links {
		p := &pages[PageOf(f.Link.Hop, "")]
		p.Links = append(p.Links, f)
	}
	for _, l := range s.RepliesOnly {
		p := &pages[PageOf(l.Hop, "")]
		p.RepliesOnly = append(p.RepliesOnly, l)
	}
	for _, f := range s.Labels {
		p := &pages[PageOf(route.Silent, f.Label)]
		p.Labels = append(p.Labels, f)
	}
	return pages
}

// figures sums up some probes. Those to the end give the round trip.
func (e *evidence) figures(t, end *Tally) Figures {
	const fewestReplies = 3
	f := Figures{Probes: t.Replies + t.Counts[Loss].Bad}
	if end.Replies >= fewestReplies {
		f.RTT = end.RTT / float32(end.Replies)
	}
	for s := range Symptoms {
		f.set(s, e.verdict(s, t.Counts[s]), t.Counts[s], t)
	}
	return f
}

// set gives as the delay the mean of the majority. That adds up over shards, as a median would not, and no stray reply moves it.
func (f *Figures) set(s Symptom, v Verdict, c Count, t *Tally) {
	switch f.Verdicts[s] = v; {
	case v == TooLittle:
	case s == Loss:
		f.Loss = float32(trueLoss(c))
	case v == Raised:
		f.Added = t.AddedSlow / float32(c.Bad)
	default:
		f.Added = max(t.AddedRest/float32(c.Of-c.Bad), 0)
	}
}

// trueLoss allows for the checks that lost all three probes, which are left out since a black hole does the same.
// At a loss of p, the odds that one of the rest lost its first are p + p².
func trueLoss(c Count) float64 {
	odds := float64(c.Bad) / float64(max(c.Of-c.Bad, 1))
	return min((math.Sqrt(1+4*odds)-1)/2, 1)
}

// linkFigures returns a row for each of the evidence's links, in their order.
func (e *evidence) linkFigures(open map[Link]*Degradation, found [Symptoms]finding) []Figures {
	rows := make([]Figures, len(e.links))
	for i := range e.links {
		c := &e.links[i]
		rows[i] = e.figures(&c.Beyond, &c.At)
		rows[i].Link, rows[i].Near, rows[i].VPs = c.Link, c.Near, c.VPs
		rows[i].Probes += c.own(Loss).Of
	}
	for s := range Symptoms {
		for i, sure := range found[s].culprits {
			rows[i].Verdicts[s], rows[i].Sure = Here, rows[i].Sure || sure
		}
		for i := range e.links {
			_, displaced := found[s].displaced[uint32(i)]
			if c, f := &e.links[i], &rows[i]; f.Verdicts[s] != Here && (open[c.Link] == nil || displaced) && e.cleared(s, c) {
				f.set(s, Usual, c.own(s), &c.At)
			}
		}
	}
	return rows
}
