// Package outage divides the paths that are cut off into outages: those that alerts have told of, and new ones.
// journal/set-of-cut-paths.md has the reasons.
package outage

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/cutoff"
)

const (
	// Together is how far apart paths may be found cut off, and be one outage with nothing but their last router in common.
	Together = 30 * time.Minute
	// EnoughSure confirmed paths speak for the others of an outage that one trace has found.
	EnoughSure = 8
)

// Cut is a path that is cut off or, if it stands for no Paths, what an event adds to its own.
type Cut struct {
	cutoff.Path
	// At and Next name After and Beside, since a private address is another router at each vantage point.
	At, Next string
	// Router is At's, by whichever address it answers. Link names the link on which packets stop by its far end,
	// since paths come to the near one by any of its ports. It is "" if they may only lack a route.
	Router, Link string
	// Toward is the router at that link's far end, if it is known.
	Toward string
	// Unrouted says that the break may be anywhere ahead, where the Routes to some network were lost. Its event has Blamed one such place.
	Unrouted       bool
	Routes, Blamed string
	// Since is when other paths found a way round the event that reports it. Only a later trace shows that it has a fault of its own.
	Since route.Time
	// ApartFrom is an event that reports it, if all that do are known to be at other places.
	ApartFrom uint64
	// InferredBy is set in place of Event, if that infers paths which break somewhere else.
	InferredBy uint64
	// Inferred are the event's paths that are taken to be cut off, or not seen to be back. They can hold an alert.
	Inferred uint32
	// Sure is how many of its paths can raise one, and Each their mean weight.
	Sure, Each float64
	// Ripe says that it would be sure if a trace confirmed it, and Quiet that it is no news, and can only hold an alert.
	Ripe, Quiet bool
	// Over says that it is the worst of a round which has ended, and adds up with nothing else.
	Over bool
	// Began and Closed are its event's.
	Began, Closed route.Time
	// Untold says that it is no part of its outage, and only adds up with it.
	Untold bool
}

// Size is a number of paths, and their weight.
type Size struct {
	Paths  uint32
	Weight float64
}

// Cuts are those of one outage.
type Cuts []Cut

func (cs Cuts) sum(count func(Cut) float64) Size {
	var paths, weight float64
	for _, c := range cs {
		n := count(c)
		paths, weight = paths+n, weight+n*c.Each
	}
	return Size{uint32(math.Round(paths)), weight}
}

// Measured counts the paths that their own traces show to be cut off.
func (cs Cuts) Measured() uint32 {
	return cs.sum(func(c Cut) float64 { return float64(c.Paths) }).Paths
}

// Most counts all that may be cut off.
func (cs Cuts) Most() Size {
	return cs.sum(func(c Cut) float64 { return float64(c.Paths + c.Inferred) })
}

// Least counts those that surely are.
func (cs Cuts) Least() Size {
	confirmed := 0
	for _, c := range cs {
		if c.Ripe && c.Sure > 0 {
			confirmed++
		}
	}
	return cs.sum(func(c Cut) float64 {
		if c.Ripe && confirmed >= EnoughSure {
			return float64(c.Paths)
		}
		return c.Sure
	})
}

// Events returns those that have any of its paths, the one with the most first.
func (cs Cuts) Events() []uint64 {
	paths := map[uint64]float64{}
	for _, c := range cs {
		if c.Event != 0 {
			paths[c.Event] += max(float64(c.Paths+c.Inferred), c.Sure)
		}
	}
	return slices.SortedFunc(maps.Keys(paths), func(a, b uint64) int { return cmp.Or(cmp.Compare(paths[b], paths[a]), cmp.Compare(a, b)) })
}

// Event returns the one with the most of its paths, or zero if events have under a quarter of them.
func (cs Cuts) Event() uint64 {
	inEvents := cs.those(func(c Cut) bool { return c.Event != 0 })
	if len(inEvents) == 0 || 4*inEvents.Most().Paths < cs.Most().Paths {
		return 0
	}
	return cs.Events()[0]
}

// Told leaves out the cuts that only add up with an outage.
func (cs Cuts) Told() Cuts { return cs.those(func(c Cut) bool { return !c.Untold }) }

// HasMostOf reports whether it has most of an event's paths that are cut off.
func (cs Cuts) HasMostOf(event uint64) bool {
	return slices.ContainsFunc(cs, func(c Cut) bool { return c.Event == event && c.Paths == 0 && !c.Untold })
}

// Typical returns one that breaks where most do, the first to be found there.
func (cs Cuts) Typical() (typical Cut) {
	paths, most := map[[2]string]uint32{}, uint32(0)
	for _, c := range cs {
		paths[[2]string{c.At, c.Next}] += c.Paths
	}
	for _, c := range cs {
		if n := paths[[2]string{c.At, c.Next}]; n > most || n == most && c.From < typical.From {
			typical, most = c, n
		}
	}
	return typical
}

// Converge reports whether any comes to the same router as one of them, by another link.
func (cs Cuts) Converge(with Cut) bool {
	return with.Toward != "" && slices.ContainsFunc(cs, func(c Cut) bool { return c.Toward == with.Toward && c.Link != with.Link })
}

func (cs Cuts) those(keep func(Cut) bool) (some Cuts) {
	for _, c := range cs {
		if keep(c) {
			some = append(some, c)
		}
	}
	return some
}

// Division is what a rule makes of the paths that are cut off.
type Division struct {
	// Told has the cuts of each claim. New are the further outages that match, and Doubtful those that would if traces bore them out.
	Told          []Cuts
	New, Doubtful []Cuts
}

// Rule is as much of one as Divide needs.
type Rule struct {
	Matches func(Cuts, Size) bool
	// Whole says that it names its destinations, so that all their cuts add up. On the whole Internet some are always down.
	Whole bool
	// Dead reports whether a hop passes no path at all.
	Dead func(hop string) bool
}

// Divide gives each cut to the claim that follows its event, or else to the first that has it, and looks for outages in the rest.
func (r Rule) Divide(cuts Cuts, claims []*Claim, followed []uint64, now route.Time) Division {
	d, rest := Division{Told: make([]Cuts, len(claims))}, Cuts{}
	owners, claimed := make([]int, len(cuts)), map[uint64]map[int]uint32{}
	fresh := map[uint64]bool{}
	for n, c := range cuts {
		if owners[n] = slices.Index(followed, c.Event); owners[n] < 0 || c.Event == 0 {
			owners[n] = slices.IndexFunc(claims, func(claim *Claim) bool { return claim.Has(c, r.Dead) })
		}
		if c.Event != 0 && c.Paths > 0 {
			if claimed[c.Event] == nil {
				claimed[c.Event] = map[int]uint32{}
			}
			claimed[c.Event][owners[n]] += c.Paths
			fresh[c.Event] = fresh[c.Event] || c.From >= c.Began
		}
	}
	for n, c := range cuts {
		i := owners[n]
		if by := claimed[c.Event]; c.Paths == 0 && by != nil { // what an event adds goes with most of its paths
			if !fresh[c.Event] && (i < 0 || !has(claims[i].Events, c.Event) && followed[i] != c.Event) { // those that were dark before it speak for no others
				by[-1] += c.Inferred
			}
			i = slices.MaxFunc(slices.Sorted(maps.Keys(by)), func(a, b int) int { return cmp.Compare(by[a], by[b]) })
		}
		if i >= 0 {
			d.Told[i] = append(d.Told[i], c)
		} else if !c.Quiet {
			rest = append(rest, c)
		}
	}
	d.New, d.Doubtful, rest = r.find(rest, now)
	for _, told := range d.Told {
		told.countOnce()
	}
	r.addBeside(d.Told, claims, rest, now)
	return d
}

// find takes outages out of some cuts, the largest first. Those that have no event make one if they share a path.
func (r Rule) find(cuts Cuts, now route.Time) (found, doubtful []Cuts, rest Cuts) {
	var matching []Cuts
	for _, group := range r.groups(cuts, now) {
		if r.Matches(group, group.Least()) {
			matching = append(matching, group)
		} else if r.Matches(group, group.Most()) {
			doubtful = append(doubtful, group)
		}
	}
	if len(matching) == 0 {
		return nil, doubtful, cuts
	}
	best := slices.MaxFunc(matching, func(a, b Cuts) int { return cmp.Compare(a.Least().Paths, b.Least().Paths) })
	claim, own := &Claim{}, map[name]bool{}
	for _, c := range best {
		own[c.name()] = true
	}
	for grew := best.Event() == 0; grew; {
		grew = false
		for _, group := range matching {
			further := group.those(func(c Cut) bool { return !own[c.name()] })
			if group.Event() != 0 || len(further) == 0 || len(further) == len(group) {
				continue
			}
			best, grew = slices.Concat(best, further), true
			for _, c := range further {
				own[c.name()] = true
			}
		}
	}
	claim.Add(best, now)
	has := func(c Cut) bool { return own[c.name()] || claim.Has(c, r.Dead) }
	found, doubtful, rest = r.find(cuts.those(func(c Cut) bool { return !has(c) }), now)
	return slices.Insert(found, 0, cuts.those(has)), doubtful, rest
}

type name struct {
	vp    route.VP
	dest  route.Addr
	event uint64
}

func (c Cut) name() name { return name{c.VP, c.Dest, c.Event} }

// InferOnce leaves to a later event the paths that an open one infers too. Those are as large a share as of its measured ones.
func (cs Cuts) InferOnce() {
	measured, shared, inferred := map[uint64]float64{}, map[[2]uint64]float64{}, map[uint64]float64{}
	for _, c := range cs {
		measured[c.Event] += float64(c.Paths)
		inferred[c.Event] += float64(c.Inferred)
		if c.Earlier != 0 && c.Event != 0 {
			shared[[2]uint64{c.Earlier, c.Event}] += float64(c.Paths)
		}
	}
	for i, c := range cs {
		if c.Inferred == 0 || c.Closed != 0 {
			continue
		}
		own := float64(c.Inferred)
		for pair, paths := range shared {
			if pair[0] == c.Event && paths > 0 {
				own -= inferred[pair[1]] * paths / measured[pair[1]]
			}
		}
		own = max(own, 0)
		cs[i].Inferred, cs[i].Sure = uint32(math.Round(own)), c.Sure*own/float64(c.Inferred)
	}
}

// countOnce takes the paths that a closed event has not seen back for those of the events that began since.
func (cs Cuts) countOnce() {
	for i, left := range cs {
		if left.Inferred > 0 && left.Closed != 0 {
			cs[i].Inferred -= min(left.Inferred, cs.those(func(c Cut) bool { return c.Began >= left.Closed }).Most().Paths)
		}
	}
}

// addBeside holds an outage that has shrunk with the cuts that add up with it, and are too few to page. It would page again at once.
func (r Rule) addBeside(told []Cuts, claims []*Claim, rest Cuts, now route.Time) {
	for i, claim := range claims {
		if r.Matches(told[i], told[i].Most()) {
			continue
		}
		beside := rest.those(func(c Cut) bool { return !c.Over && (r.Whole || claim.atRouter(c) && c.addsUp(now)) })
		for j := range beside {
			beside[j].Untold = true
		}
		if all := slices.Concat(told[i], beside); r.Matches(all, all.Most()) && !r.Matches(beside, beside.Most()) {
			told[i] = all
		}
	}
}

// addsUp reports whether a cut counts with the others at its hop. One router refuses every prefix that is withdrawn,
// or has many hosts that come and go, and a day's would add up.
func (c Cut) addsUp(now route.Time) bool { return !c.Refused && !c.AtEnd || now.Sub(c.From) < Together }

// groups returns the cuts of each event, last hop, next router, origin and destination. One cut may be in several.
func (r Rule) groups(cuts Cuts, now route.Time) (groups []Cuts) {
	type key struct {
		event      uint64
		hop        string
		origin     route.ASN
		all, apart bool
	}
	index := map[key]int{}
	add := func(k key, c Cut) {
		if k == (key{}) {
			return
		} else if _, known := index[k]; !known {
			index[k], groups = len(groups), append(groups, nil)
		}
		groups[index[k]] = append(groups[index[k]], c)
	}
	for _, c := range cuts {
		switch {
		case c.Over:
			add(key{event: c.Event, all: true}, c)
			continue
		case r.Whole:
			add(key{all: true}, c)
			continue
		case c.addsUp(now):
			add(key{hop: c.Router, apart: c.ApartFrom != 0 && c.Unrouted}, c)
		}
		if c.Toward != "" && now.Sub(c.From) < Together {
			add(key{hop: "toward " + c.Toward}, c)
		}
		if add(key{event: c.Event}, c); c.Paths > 0 && c.Origin != 0 && !c.AtEnd && now.Sub(c.From) < Together {
			add(key{origin: c.Origin}, c)
		}
		if c.Paths > 0 {
			add(key{hop: fmt.Sprint("to ", c.Dest)}, c)
		}
	}
	return groups
}
