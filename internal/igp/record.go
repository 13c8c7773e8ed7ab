package igp

import (
	"cmp"
	"fmt"
	"slices"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/event"
)

// mostGone is how many departures are remembered.
const mostGone = 1000

// Record is the topology, with the links that have left it and are not back.
type Record struct {
	Topology
	// Gone is oldest first.
	Gone []Departure
}

// Departure is a link that left between two times.
type Departure struct {
	_         struct{} `cbor:",toarray"`
	Link      Link
	After, At route.Time
	// Doubted says that it may only be late, as after a restart. It must then stay away for doubtedFor.
	Doubted bool
}

// Witness is what a new topology's lack of a link is worth.
type Witness uint8

const (
	// FirstTable is one that a speaker may have sent before it had learnt all, or the first after the last went stale.
	FirstTable Witness = iota
	// Dump is a whole database, which may be of fewer areas than the last.
	Dump
	// Withdrawals come from a speaker that has had the link, and says that it is gone.
	Withdrawals
)

// With returns the record with a later topology. Its own still held at after. It refuses what can only be a part of the network.
func (r Record) With(t Topology, by Witness, after, now route.Time) (Record, error) {
	lost, gained := surplus(r.Links, t.Links), surplus(t.Links, r.Links)
	if 2*len(t.Links) < len(r.Links) && !atOneRouter(lost) {
		return r, fmt.Errorf("it has %d links in place of %d, and so is taken to be partial", len(t.Links), len(r.Links))
	}
	// A router lists an area that it is in even while all its links there are down.
	if i := slices.IndexFunc(r.Areas, func(area string) bool { return !slices.Contains(t.Areas, area) }); i >= 0 && len(t.Areas) > 0 {
		return r, fmt.Errorf("it lacks area %s, which the last had, and so is taken to be partial", r.Areas[i])
	}
	next := Record{Topology: t}
	var back []Departure
	for _, d := range r.Gone {
		if i := slices.IndexFunc(gained, d.Link.mayBe); i >= 0 {
			gained, back = slices.Delete(gained, i, i+1), append(back, d)
		} else if now.Sub(d.At) < event.HomeKeptFor && (t.has(d.Link.A.Router) || t.has(d.Link.B.Router)) {
			next.Gone = append(next.Gone, d)
		}
	}
	// A router or port that is back is no longer why its other links are gone. Those are faults of their own from now on.
	for i, d := range next.Gone {
		if slices.ContainsFunc(back, func(b Departure) bool { return r.oneFault(b, d) }) {
			next.Gone[i] = Departure{Link: d.Link, After: after, At: now, Doubted: true}
		}
	}
	slices.SortStableFunc(next.Gone, func(a, b Departure) int { return cmp.Compare(a.At, b.At) })
	// A router that is missing has died only if all its neighbours are there to disown it. Otherwise its area may be missing.
	unaccounted := map[string]bool{}
	for _, l := range lost {
		if !t.has(l.A.Router) && !t.has(l.B.Router) {
			unaccounted[l.A.Router], unaccounted[l.B.Router] = true, true
		}
	}
	for _, l := range lost {
		disowned := t.has(l.A.Router) || t.has(l.B.Router)
		if by == Withdrawals && disowned || !unaccounted[l.A.Router] && !unaccounted[l.B.Router] {
			next.Gone = append(next.Gone, Departure{Link: l, After: after, At: now, Doubted: by == FirstTable})
		}
	}
	next.Gone = next.Gone[max(len(next.Gone)-mostGone, 0):]
	return next, nil
}

// oneFault reports whether two links left together, from one port or from a router that has no other.
func (r Record) oneFault(a, b Departure) bool {
	return a.At.Sub(b.At).Abs() < together && slices.ContainsFunc([]End{a.Link.A, a.Link.B}, func(end End) bool {
		at := func(l Link) bool { return l.A.Router == end.Router || l.B.Router == end.Router }
		onePort := end.Addr.Answers() && (end.Addr == b.Link.A.Addr || end.Addr == b.Link.B.Addr)
		return at(b.Link) && (onePort || !slices.ContainsFunc(r.Links, at))
	})
}

// mayBe reports whether two links may be one. IS-IS gives addresses only while it has traffic engineering on.
func (l Link) mayBe(o Link) bool {
	same := func(a, b End) bool { return a.Addr == b.Addr || !a.Addr.Answers() || !b.Addr.Answers() }
	return l.pair() == o.pair() && same(l.A, o.A) && same(l.B, o.B)
}

// surplus returns as many links of each pair of routers as it has more than among the others. A link that was renumbered is none.
func surplus(links, others []Link) (more []Link) {
	theirs := byPair(others)
	for key, ours := range byPair(links) {
		rest := theirs[key]
		if n := len(ours) - len(rest); n > 0 {
			for _, same := range []func(Link, Link) bool{func(a, b Link) bool { return a.compare(b) == 0 }, Link.mayBe} {
				ours = slices.DeleteFunc(ours, func(l Link) bool {
					i := slices.IndexFunc(rest, func(o Link) bool { return same(l, o) })
					if i >= 0 {
						rest = slices.Delete(rest, i, i+1)
					}
					return i >= 0
				})
			}
			more = append(more, ours[:n]...)
		}
	}
	slices.SortFunc(more, Link.compare)
	return more
}

func byPair(links []Link) map[pair][]Link {
	all := map[pair][]Link{}
	for _, l := range links {
		all[l.pair()] = append(all[l.pair()], l)
	}
	return all
}

func atOneRouter(links []Link) bool {
	ends := links[0].pair()
	return slices.ContainsFunc(ends[:], func(id string) bool {
		return !slices.ContainsFunc(links, func(l Link) bool { return l.A.Router != id && l.B.Router != id })
	})
}
