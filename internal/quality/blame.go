package quality

import (
	"cmp"
	"math"
	"slices"
)

const (
	// proof is the log of the likelihood ratio that blames a link. Chance gives that in under one of 10^8 links and minutes.
	proof = 18
	// incumbency keeps the blame from wandering between two links that explain the probes about as well.
	incumbency = 8
	// fewestWitnesses is at how many hops or vantage points a symptom must show.
	fewestWitnesses = 4
	// mostLeads bounds what a minute hands to the next, for each symptom.
	mostLeads = 1000
)

// Lead is the evidence against a link, from minutes in a row, while that falls short of proof.
type Lead struct {
	_       struct{} `cbor:",toarray"`
	Link    Link
	Support float32
}

// suspect is a link whose symptom is borne out by later hops.
type suspect struct {
	link uint32
	// score says how well it explains the probes, and lead is the part of that from earlier minutes.
	score, lead        float64
	incumbent, cleared bool
	witnesses          []int
}

func (x *suspect) rank() float64 {
	switch {
	case x.cleared: // it gets only what no other link explains, such as a fault on the way back
		return x.score - math.MaxUint32
	case x.incumbent:
		return x.score + incumbency
	}
	return x.score
}

// suspects returns those of a symptom, the likeliest first, and the same by link.
// A link before the culprit is crossed by sound probes too, and one after it by only some of the others, so the culprit has the best score.
func (e *evidence) suspects(s Symptom, open map[Link]*Degradation, leads []Lead) (ranked, byLink []*suspect) {
	byLink = make([]*suspect, len(e.links))
	for i := range e.links {
		c := &e.links[i]
		if e.verdict(s, c.Beyond.Counts[s]) != Raised {
			continue
		}
		rate, usual := c.Beyond.Counts[s].Share(), e.background(s, c.all(s))
		if s == Loss && getsThrough(e.unrationed[i], rate, usual) {
			continue
		}
		x := &suspect{link: uint32(i), score: support(c.all(s), rate, usual), cleared: e.cleared(s, c), incumbent: open[c.Link] != nil && open[c.Link].Owed[s] > 0}
		if s == Loss { // a ration can only add to the loss, so replies from a pressed hop still clear it
			x.score += min(support(c.Pressed, rate, usual), 0)
		}
		ranked, byLink[i] = append(ranked, x), x
	}
	for _, l := range leads {
		if i, seen := e.index[l.Link]; seen && byLink[i] != nil {
			byLink[i].lead = float64(l.Support)
			byLink[i].score += float64(l.Support)
		}
	}
	for i, w := range e.witnesses {
		for _, link := range w.Links {
			if x := byLink[link]; x != nil && w.Bad[s] > 0 {
				x.witnesses = append(x.witnesses, i)
			}
		}
	}
	slices.SortStableFunc(ranked, func(a, b *suspect) int {
		return cmp.Or(cmp.Compare(b.rank(), a.rank()), cmp.Compare(e.links[a.link].Depth, e.links[b.link].Depth))
	})
	return ranked, byLink
}

// getsThrough reports whether the replies that nobody rations rule out that a link loses packets at a rate, and show no lesser loss either.
// The routers behind it are then only short of replies.
func getsThrough(unrationed Count, rate, usual float64) bool {
	const sign = 4
	return support(unrationed, rate, usual) <= -sign && support(unrationed, usual+addedLoss, usual) < 0
}

// ownDoing reports whether the router at a link's far end has a symptom much more than the hops after it do.
func (e *evidence) ownDoing(s Symptom, c *Crossing) bool {
	own, later := c.own(s), max(c.Beyond.Counts[s].Share(), e.background(s, c.all(s)))
	enough := 3.0
	if own.Share() <= 0.25 { // behind a lossy link, chance gives many hops a small excess
		enough = 6
	}
	return c.Beyond.Counts[s].Of >= fewest[Delay] && own.Share() > 2*later && support(own, own.Share(), later) >= enough
}

// unexplained returns a suspect's later probes less the symptoms that are accounted for, and at how many places the rest showed.
func (e *evidence) unexplained(s Symptom, x *suspect, explainedBy []*suspect) (later Count, places int) {
	var bad, left uint64
	for _, i := range x.witnesses {
		w := &e.witnesses[i]
		last := w.Links[len(w.Links)-1]
		if w.AtLast && last == x.link {
			continue
		}
		if bad += uint64(w.Bad[s]); explainedBy[i] == nil && (!w.AtLast || !e.ownDoing(s, &e.links[last])) {
			left, places = left+uint64(w.Bad[s]), places+1
		}
	}
	c := &e.links[x.link]
	later = c.Beyond.Counts[s]
	later.Bad = uint32(uint64(later.Bad) * left / max(bad, 1)) // the witnesses may be a sample
	if s == Loss {
		astray := min(later.Bad, c.silentStrays())
		later.Of, later.Bad = later.Of-astray, later.Bad-astray
	}
	return later, places
}

// fitsAsWell reports whether another link explains a suspect's probes nearly as well. It may have too few behind it to be a suspect itself.
func (e *evidence) fitsAsWell(s Symptom, x *suspect, other *Crossing, rival *suspect) bool {
	if rival != nil {
		return !rival.cleared && rival.score > x.score-incumbency
	}
	c := &e.links[x.link]
	return !e.cleared(s, other) && support(other.all(s), c.Beyond.Counts[s].Share(), e.background(s, c.all(s))) > max(x.score-incumbency, 0)
}

// finding is what a minute says of where one symptom arises.
type finding struct {
	// culprits says of each whether no other link explains it nearly as well.
	culprits map[uint32]bool
	// displaced has, for each degraded link whose probes another accounts for, that other.
	displaced map[uint32]uint32
	// leads are for the next minute.
	leads []Lead
}

// blame finds the links at which a symptom arises. A culprit accounts for all the probes that crossed it,
// and the next suspect must stand on those that are left.
func (e *evidence) blame(s Symptom, open map[Link]*Degradation, earlier []Lead) finding {
	ranked, byLink := e.suspects(s, open, earlier)
	f, explainedBy := finding{culprits: map[uint32]bool{}, displaced: map[uint32]uint32{}}, make([]*suspect, len(e.witnesses))
	var sudden []*suspect
	for _, x := range ranked {
		c := &e.links[x.link]
		later, places := e.unexplained(s, x, explainedBy)
		if places < fewestWitnesses || e.verdict(s, later) != Raised {
			if i := slices.IndexFunc(x.witnesses, func(i int) bool { return explainedBy[i] != nil }); x.incumbent && i >= 0 {
				f.displaced[x.link] = explainedBy[x.witnesses[i]].link
			}
			continue
		}
		if sum := x.lead + support(later, later.Share(), e.background(s, c.all(s))); sum < proof && !x.incumbent {
			if len(f.leads) < mostLeads {
				f.leads = append(f.leads, Lead{Link: c.Link, Support: float32(sum)})
			}
			continue
		}
		sure := !x.cleared
		for _, i := range x.witnesses {
			for _, link := range e.witnesses[i].Links {
				if sure && explainedBy[i] == nil && link != x.link && e.fitsAsWell(s, x, &e.links[link], byLink[link]) {
					sure = false
				}
			}
			explainedBy[i] = cmp.Or(explainedBy[i], x)
		}
		if c.left() { // it is their detour that is slower
			continue
		}
		if !x.incumbent && e.fadingBefore(s, x, open) {
			continue
		}
		if f.culprits[x.link] = sure; sure && !x.incumbent {
			sudden = append(sudden, x)
		}
	}
	for _, x := range e.stirredBefore(s, f.culprits, sudden) {
		f.culprits[x.link] = false
	}
	return f
}

// echoed reports whether the replies that nobody rations bear out a loss at some rate.
func echoed(unrationed Count, rate, usual float64) bool {
	const sign = 3
	return support(unrationed, rate, usual) >= sign
}
