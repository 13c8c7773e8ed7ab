package quality

import (
	"slices"
	"time"
)

// In the minute in which a fault begins or ends, its link is faulty for only a part. A link behind it whose probes
// all fell in that part then looks worse than the culprit.

// before returns the links that most of a suspect's bad probes crossed on their way to it.
func (e *evidence) before(x *suspect) (most []uint32) {
	crossed := map[uint32]int{}
	for _, i := range x.witnesses {
		links := e.witnesses[i].Links
		for _, link := range links[:slices.Index(links, x.link)] {
			if crossed[link]++; crossed[link] == len(x.witnesses)/2+1 {
				most = append(most, link)
			}
		}
	}
	return most
}

// fadingBefore reports whether a suspect is no worse than a link before it was in the last minute, whose fault may have ended in this one.
func (e *evidence) fadingBefore(s Symptom, x *suspect, open map[Link]*Degradation) bool {
	its := e.figures(&e.links[x.link].Beyond, &Tally{})
	return slices.ContainsFunc(e.before(x), func(link uint32) bool {
		d := open[e.links[link].Link]
		if d == nil || d.Seen != e.minute-1 || d.Figures.Verdicts[s] != Here {
			return false
		}
		return s == Loss && its.Loss <= d.Figures.Loss || s == Delay && its.Added < d.Figures.Added+float32(Slow/time.Millisecond)
	})
}

// stirredBefore returns those of some culprits that lie behind a link whose other probes have some of the symptom too.
func (e *evidence) stirredBefore(s Symptom, culprits map[uint32]bool, among []*suspect) (stirred []*suspect) {
	if len(among) == 0 {
		return nil
	}
	// Of each link's bad probes, rest are those that crossed no later culprit.
	all, rest := make([]uint32, len(e.links)), make([]uint32, len(e.links))
	for _, w := range e.witnesses {
		passed := false
		for _, link := range slices.Backward(w.Links) {
			if all[link] += w.Bad[s]; !passed {
				rest[link] += w.Bad[s]
			}
			_, blamed := culprits[link]
			passed = passed || blamed
		}
	}
	for _, x := range among {
		const sign, leastPart = 6, 1.0 / 12
		own := e.links[x.link].all(s)
		for _, link := range e.before(x) {
			c := e.links[link].all(s)
			usual := e.background(s, c)
			c.Bad, c.Of = uint32(uint64(c.Bad)*uint64(rest[link])/uint64(max(all[link], 1))), c.Of-min(own.Of, c.Of)
			if c.Bad = min(c.Bad, c.Of); c.Share() >= usual+leastPart*own.Share() && support(c, c.Share(), usual) >= sign {
				stirred = append(stirred, x)
				break
			}
		}
	}
	return stirred
}

// noWorse reports whether a link's probes fared no worse than those of a culprit that they crossed too.
// The culprit's far end has the culprit's part alone, where the hops beyond it may have the link's too.
func noWorse(s Symptom, c, culprit *Crossing) bool {
	theirs := &culprit.Beyond
	if culprit.At.Counts[s].Bad >= fewest[Delay] {
		theirs = &culprit.At
	}
	if its, rate := c.Beyond.Counts[s], theirs.Counts[s].Share(); s == Loss {
		const sign = 4
		return its.Share() <= rate || support(its, its.Share(), rate) < sign
	}
	added := func(t *Tally) float32 { return t.AddedSlow / float32(max(t.Counts[Delay].Bad, 1)) }
	return added(&c.Beyond)-added(theirs) < float32(Slow/time.Millisecond)
}
