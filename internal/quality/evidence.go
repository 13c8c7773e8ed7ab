package quality

import (
	"math"
	"slices"
	"strings"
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
	// usuallySlow is a generous share of the replies that queues and busy routers make slow.
	usuallySlow = 0.1
	// The loss of the probes that did not cross a link is taken to lie between these. The link's must exceed it by addedLoss.
	leastLoss, mostLoss, addedLoss = 0.005, 0.05, 0.04
)

// fewest probes give a figure.
var fewest = [Symptoms]uint32{Delay: 8, Loss: 100}

// evidence is the shards' reports, added up.
type evidence struct {
	minute    Minute
	all       Tally
	links     []Crossing
	index     map[Link]uint32
	witnesses []Witness
	// unrationed is by link, as in a Report.
	unrationed []Count
	// labels are keyed in lower case, since filters take all spellings for one.
	labels map[string]*labelTally
}

type labelTally struct {
	Tally
	spelling string
}

func gather(m Minute, reports []*Report) *evidence {
	e := &evidence{minute: m, index: map[Link]uint32{}, labels: map[string]*labelTally{}}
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
			e.index[c.Link], e.links, e.unrationed = n, append(e.links, *c), append(e.unrationed, Count{})
		}
		numbers[i] = n
	}
	for i, c := range r.Unrationed {
		e.unrationed[numbers[i]] = e.unrationed[numbers[i]].Plus(c)
	}
	for _, w := range r.Witnesses {
		w.Links = slices.Clone(w.Links)
		for i, own := range w.Links {
			w.Links[i] = numbers[own]
		}
		e.witnesses = append(e.witnesses, w)
	}
	for name, t := range r.Labels {
		key := strings.ToLower(name)
		if e.labels[key] == nil {
			e.labels[key] = &labelTally{spelling: name}
		}
		l := e.labels[key]
		l.spelling = min(l.spelling, name)
		l.Add(t)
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
	return verdictAgainst(s, c, e.background(s, c))
}

// cleared reports whether a link's far end shows that a symptom arises later, if at all.
func (e *evidence) cleared(s Symptom, c *Crossing) bool {
	return verdictAgainst(s, c.own(s), min(e.background(s, c.all(s)), c.Beyond.Counts[s].Share()/4)) == Usual
}

func verdictAgainst(s Symptom, c Count, usual float64) Verdict {
	const sign = 6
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
