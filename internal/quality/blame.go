package quality

import (
	"cmp"
	"math"
	"slices"
)

// Verdict is what a minute's probes say of one symptom. The values are stored.
type Verdict uint8

const (
	// TooLittle means that they are too few, or that they disagree.
	TooLittle Verdict = iota
	// Usual means that there are enough to show the symptom, and they do not.
	Usual
	// Raised means that they show it, but not that it arises here.
	Raised
	// Here means that it arises at this link.
	Here
)

const (
	// proof is the log of the likelihood ratio that blames a link. Chance gives that in under one of 10^8 links and minutes.
	proof = 18
	// incumbency keeps the blame from wandering between two links that explain the probes about as well.
	incumbency = 8
	// usuallySlow is a generous share of the replies that queues and busy routers make slow.
	usuallySlow = 0.1
	// The loss of the probes that did not cross a link is taken to lie between these. The link's must exceed it by addedLoss.
	leastLoss, mostLoss, addedLoss = 0.005, 0.05, 0.04
	// fewestWitnesses is at how many hops or vantage points a symptom must show.
	fewestWitnesses = 4
)

// fewest probes give a figure.
var fewest = [Symptoms]uint32{Delay: 8, Loss: 100}

// evidence is the shards' reports, added up.
type evidence struct {
	all       Tally
	links     []Crossing
	index     map[Link]uint32
	witnesses []Witness
	labels    map[string]*Tally
}

func gather(reports []*Report) *evidence {
	e := &evidence{index: map[Link]uint32{}, labels: map[string]*Tally{}}
	for _, r := range reports {
		if r != nil {
			e.add(r)
		}
	}
	return e
}

func (e *evidence) add(r *Report) {
	e.all.Add(&r.All)
	numbers := make([]uint32, len(r.Links))
	for i := range r.Links {
		c := &r.Links[i]
		n, known := e.index[c.Link]
		if known {
			e.links[n].add(c)
		} else {
			n = uint32(len(e.links))
			e.index[c.Link], e.links = n, append(e.links, *c)
		}
		numbers[i] = n
	}
	for _, w := range r.Witnesses {
		w.Links = slices.Clone(w.Links)
		for i, own := range w.Links {
			w.Links[i] = numbers[own]
		}
		e.witnesses = append(e.witnesses, w)
	}
	for name, t := range r.Labels {
		if e.labels[name] == nil {
			e.labels[name] = &Tally{}
		}
		e.labels[name].Add(t)
	}
}

// background returns the share of some probes that would have a symptom if nothing were wrong.
func (e *evidence) background(s Symptom, c Count) float64 {
	if s == Delay {
		return usuallySlow
	}
	const prior = 100 // probes at mostLoss, for when hardly any took another way
	all := e.all.Counts[Loss]
	return min(max((float64(all.Bad-c.Bad)+prior*mostLoss)/(float64(all.Of-c.Of)+prior), leastLoss), mostLoss)
}

// support is the log of how much likelier a count is at one rate than at another.
func support(c Count, rate, other float64) float64 {
	rate = min(rate, 0.99)
	return float64(c.Bad)*math.Log(rate/other) + float64(c.Of-c.Bad)*math.Log((1-rate)/(1-other))
}

// verdict judges some probes, without asking where a symptom arises.
func (e *evidence) verdict(s Symptom, c Count) Verdict {
	const sign = 6
	usual := e.background(s, c)
	low, high := 0.25, 0.5
	if s == Loss {
		low, high = usual+addedLoss*3/4, usual+addedLoss
	}
	switch {
	case c.Share() >= high && support(c, c.Share(), usual) >= sign && c.Of >= fewest[Delay]:
		return Raised
	case c.Share() <= low && c.Of >= fewest[s]:
		return Usual
	}
	return TooLittle
}

// borneOut reports whether a link's symptom is more than its router's way of answering, or a route that has changed.
func (e *evidence) borneOut(s Symptom, c *Crossing) bool {
	return e.verdict(s, c.all(s)) == Raised && e.verdict(s, c.Beyond.Counts[s]) == Raised && 5*c.Strayed < c.At.Replies+c.Beyond.Replies
}

// blame returns the links at which a symptom arises, each with whether no other explains it nearly as well.
//
// A link before the culprit is crossed by sound probes too, and one after it by only some of the others, so the culprit
// has the most support. It accounts for all the probes that crossed it, and the next must stand on those that are left.
func (e *evidence) blame(s Symptom, incumbent func(Link) bool) map[uint32]bool {
	type suspect struct {
		link      uint32
		score     float64
		witnesses []int
	}
	suspects, byLink := []*suspect{}, make([]*suspect, len(e.links))
	for i := range e.links {
		c := &e.links[i]
		if !e.borneOut(s, c) {
			continue
		}
		all, usual := c.all(s), e.background(s, c.all(s))
		x := &suspect{link: uint32(i), score: support(all, all.Share(), usual)}
		if s == Loss { // a ration can only add to the loss, so replies from a pressed hop still clear it
			x.score += min(support(c.Pressed, all.Share(), usual), 0)
		}
		suspects, byLink[i] = append(suspects, x), x
	}
	for i, w := range e.witnesses {
		for _, link := range w.Links {
			if x := byLink[link]; x != nil && w.Bad[s] > 0 {
				x.witnesses = append(x.witnesses, i)
			}
		}
	}
	rank := func(x *suspect) float64 {
		if incumbent(e.links[x.link].Link) {
			return x.score + incumbency
		}
		return x.score
	}
	slices.SortStableFunc(suspects, func(a, b *suspect) int {
		return cmp.Or(cmp.Compare(rank(b), rank(a)), cmp.Compare(e.links[a.link].Depth, e.links[b.link].Depth))
	})
	culprits, explained := map[uint32]bool{}, make([]bool, len(e.witnesses))
	for _, x := range suspects {
		var bad, left, places uint64
		for _, i := range x.witnesses {
			n := uint64(e.witnesses[i].Bad[s])
			if bad += n; !explained[i] {
				left, places = left+n, places+1
			}
		}
		own := e.links[x.link].all(s)
		usual := e.background(s, own)
		own.Bad = uint32(uint64(own.Bad) * left / max(bad, 1)) // the witnesses may be a sample
		if places < fewestWitnesses || e.verdict(s, own) != Raised || support(own, own.Share(), usual) < proof {
			continue
		}
		culprits[x.link] = true
		for _, i := range x.witnesses {
			for _, link := range e.witnesses[i].Links {
				if rival := byLink[link]; !explained[i] && rival != nil && rival != x && rival.score > x.score-incumbency {
					culprits[x.link] = false
				}
			}
			explained[i] = true
		}
	}
	return culprits
}
