package model

import (
	"cmp"
	"maps"
	"reflect"
	"slices"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/asn"
)

// Kin is the switches that send traffic the same way. One cause makes many switches, and most are too small to learn
// alone, so they learn who and where to together. Each keeps its own When, and the tree can tell them apart:
// a wrong kinship costs some accuracy, but cannot take a path from another switch. A kin with no switch has ended.
type Kin struct {
	// Name is the link of its largest switch.
	Name Link `cbor:"1,keyasint"`
	Who  Who  `cbor:"2,keyasint"`
	// Patch is set only in news. It says that Who has only those leans that differ from the board's.
	Patch bool `cbor:"3,keyasint,omitempty"`
}

// marksOf returns what a move may share with others of its cause: the hops that it joined, and the ASes between which it turned or broke off.
func marksOf(m *Move, origins *asn.Table) (marks []uint32) {
	for _, hop := range m.New.Hops {
		if hop.Answers() && !m.Old.Crosses(hop) {
			marks = append(marks, mixHops(0, hop))
		}
	}
	for _, hop := range m.Old.Hops {
		if hop.Answers() && !m.New.Crosses(hop) && !m.New.Stop.Broken() {
			marks = append(marks, mixHops(1, hop))
		}
	}
	if m.New.Stop.Broken() {
		return append(marks, mix(uint32(m.New.Stop), uint32(origins.Of(m.New.At(len(m.New.Hops))))))
	}
	old, next := borders(m.Old, origins), borders(m.New, origins)
	for _, b := range slices.Concat(old, next) {
		if was := slices.Contains(old, b); was != slices.Contains(next, b) {
			marks = append(marks, mix(b, uint32(one(was))))
		}
	}
	return marks
}

func borders(r route.Route, origins *asn.Table) (crossed []uint32) {
	var last route.ASN
	for _, hop := range r.Hops {
		if as := origins.Of(hop); as != 0 && as != last {
			crossed, last = append(crossed, mix(uint32(min(as, last)), uint32(max(as, last)))), as
		}
	}
	return crossed
}

func (p *Pool) redraft(l Link, d *draft) {
	old := p.drafts[l]
	if delete(p.drafts, l); d == nil {
		return
	}
	for i, m := range d.Moves {
		if old != nil && i < len(old.Moves) && compareMoves(old.Moves[i], m) == 0 {
			d.marks = append(d.marks, old.marks[i])
		} else {
			d.marks = append(d.marks, marksOf(m, p.board.origins))
		}
	}
	p.drafts[l] = d
}

// Beyond so many switches, those with the fewest moves are dropped.
const mostSwitches = 20_000

// kinShare of a switch's moves must resemble a kin's, for it to join.
const kinShare = 0.5

// A mark stands for a switch if a common share of its moves have it.
const common = 0.1

// relate sorts the drafts into kins. Each joins the kin of larger ones that most of its moves resemble,
// so no small switch can tie two large ones together.
func (p *Pool) relate() map[Link][]*draft {
	drafts := slices.SortedFunc(maps.Values(p.drafts), func(a, b *draft) int { return cmp.Or(len(b.Moves)-len(a.Moves), a.Compare(b.Link)) })
	for _, d := range drafts[min(len(drafts), mostSwitches):] {
		delete(p.drafts, d.Link)
		p.due[d.Link] = true
	}
	drafts = drafts[:min(len(drafts), mostSwitches)]
	kins, marked := map[Link][]*draft{}, map[uint32][]int{}
	var like []int
	for i, d := range drafts {
		votes, best := map[int]int{}, i
		for m, marks := range d.marks {
			like = like[:0]
			for _, mark := range marks {
				like = append(like, marked[mark]...)
			}
			slices.Sort(like)
			for _, k := range slices.Compact(like) {
				if !drafts[k].When.holds(d.Moves[m].At) || !d.mayFollow(drafts[k].When) {
					continue
				}
				if votes[k]++; float64(votes[k]) >= kinShare*float64(len(d.marks)) && (votes[k] > votes[best] || votes[k] == votes[best] && k < best) {
					best = k
				}
			}
		}
		shown := map[uint32]int{}
		for _, marks := range d.marks {
			for _, mark := range marks {
				if shown[mark]++; shown[mark] == max(int(common*float64(len(d.marks))), 2) && !slices.Contains(marked[mark], best) {
					marked[mark] = append(marked[mark], best)
				}
			}
		}
		d.Kin = drafts[best].Link
		kins[d.Kin] = append(kins[d.Kin], d)
	}
	return kins
}

// mayFollow reports whether a switch can have come on with another. A small one takes longer to find.
func (d *draft) mayFollow(elder When) bool {
	const large = 64
	return len(d.When) == 0 || slices.ContainsFunc(d.When, func(s Spell) bool {
		return slices.ContainsFunc(elder, func(e Spell) bool { return s.From >= e.From-early && (s.From <= e.From+early || len(d.Moves) < large) })
	})
}

// gather adds to the news the switches and kins that differ from the board's.
func (p *Pool) gather(n *News) {
	kins, due := p.relate(), map[Link]bool{}
	for _, l := range slices.SortedFunc(maps.Keys(p.due), Link.Compare) {
		if was := p.board.wiredAt(l); was != nil && p.drafts[l] == nil {
			n.Ended, due[was.Kin] = append(n.Ended, l), true
		}
	}
	for l, d := range p.drafts {
		if was := p.board.wiredAt(l); was != nil && was.Kin != d.Kin {
			due[was.Kin], due[d.Kin] = true, true
		} else if p.due[l] {
			due[d.Kin] = true
		}
	}
	for _, name := range slices.SortedFunc(maps.Keys(due), Link.Compare) {
		switches, who := p.refine(kins[name])
		for _, sw := range switches {
			if was := p.board.wiredAt(sw.Link); was == nil || !sw.equal(was.Switch) {
				n.Switches = append(n.Switches, p.board.shortSwitch(*sw))
			}
		}
		if was := p.board.kins[name]; was == nil || kins[name] == nil || !reflect.DeepEqual(who, was.who) {
			n.Kins = append(n.Kins, p.board.shortKin(name, who))
		}
	}
}

// refine learns a kin's Who from its drafts, then each When from that, and then Who again.
func (p *Pool) refine(drafts []*draft) (switches []*Switch, who Who) {
	if len(drafts) == 0 {
		return nil, who
	}
	var samples, again []*sample
	for _, d := range drafts {
		samples = append(samples, d.samples...)
	}
	for _, s := range samples {
		s.foretold = 0 // it may be thinned out this time
	}
	// A kin whose first facts are forgotten, or out of reach, keeps what it had learnt.
	kept := len(drafts[0].begun) > 0
	if kept {
		who = p.board.wiredAt(drafts[0].Link).kin.who
	} else {
		who = learn(samples)
	}
	for i, d := range drafts {
		sw := new(d.Switch)
		if len(sw.When) > 0 {
			sw.When = d.when(d.chances(who, kept), telling)
		}
		if switches = append(switches, sw); i > 0 {
			d.follow(sw.When, switches[0].When)
		}
		again = append(again, d.sample(sw.When)...)
	}
	if !kept && len(again) != len(samples) {
		who = learn(again)
	}
	return switches, who
}

// chances returns for each path of a draft the chance that it moves, as that stood before the path's own stays.
func (d *draft) chances(who Who, kept bool) []float64 {
	chances := make([]float64, len(d.paths))
	for _, s := range d.samples {
		if !kept {
			chances[s.path] = max(s.foretold, firstChance, 0.9*float64(one(s.moved)))
		}
	}
	for i := range chances {
		if chances[i] == 0 {
			chances[i] = max(who.Chance(&d.paths[i].Traits), firstChance)
		}
	}
	return chances
}

// follow ends a small switch's open spell with that of the largest of its kin, unless one of its own paths has been seen away since.
func (d *draft) follow(w, largest When) {
	if len(w) == 0 || w[len(w)-1].Last != 0 {
		return
	}
	open := &w[len(w)-1]
	for _, s := range largest {
		if s.Until <= open.From {
			continue
		}
		if seen := d.seen(s.From - converge); max(s.From, open.From) <= seen && seen <= s.Until {
			open.Last, open.Until = seen, max(s.Until, seen+second)
			return
		}
	}
}

func (sw *Switch) equal(o *Switch) bool {
	return sw.Kin == o.Kin && slices.Equal(sw.When, o.When) && slices.CompareFunc(sw.Moves, o.Moves, compareMoves) == 0
}
