package scenario

import (
	"fmt"
	"math"
	"strings"
)

// site is a size of deployment. One probe on each of its paths takes between 5 and 14 minutes.
type site struct{ routers, vps, dests, budget int }

// sites are taken by turns, so that any four seeds in a row have full size twice.
var sites = []site{{200_000, 400, 250_000, 300}, {200_000, 400, 250_000, 300}, {80_000, 60, 100_000, 300}, {24_000, 30, 30_000, 36}}

// SeedsOfShape returns the first n seeds, from one on, whose scenarios have so many vantage points: 30, 60 or 400.
func SeedsOfShape(vps int, from uint64, n int) (seeds []uint64) {
	for i := range uint64(n * len(sites)) {
		if seed := from + i; sites[seed%uint64(len(sites))].vps == vps && len(seeds) < n {
			seeds = append(seeds, seed)
		}
	}
	return seeds
}

// drawnKinds repeats a kind to make it likelier.
var drawnKinds = []EventKind{
	LinkDown, LinkDown, LinkDown, LinkDown, RouterDown, RouterDown, Reweight, Reweight, LinkUp,
	Depeer, Depeer, NewPeering, PrefixShift, PrefixShift, Blackhole, Blackhole,
}

// slowest is the most seconds that a kind takes to converge: a few inside an AS, and tens where BGP must.
var slowest = map[EventKind]int{LinkDown: 3, RouterDown: 6, Reweight: 5, LinkUp: 5, Depeer: 30, NewPeering: 30, PrefixShift: 20}

// drawing is a scenario's events while they are drawn. Times are in seconds.
type drawing struct {
	*twister
	events strings.Builder
	// undone holds the time of each event's undo, or 0 for one that flaps.
	undone []int
	end    int
}

func anyOf[T any](d *drawing, options ...T) T { return options[d.between(0, len(options)-1)] }

// Draw returns the text of a scenario made from a seed: six overlapping events of any kind and size, in a network
// whose size, placement and noise vary too.
func Draw(seed uint64) []byte {
	const events, afterwards = 6, 40
	d, s := &drawing{twister: newTwister(seed)}, sites[seed%uint64(len(sites))]
	for at := 10; len(d.undone) < events; at += d.between(8, 70) {
		d.addEvent(at, s.vps*s.dests)
	}
	text := fmt.Appendf(nil, "name: drawn-%d\nseed: %d\nduration: %ds\nbudget: %d\n\n", seed, seed, d.end+afterwards, s.budget)
	text = fmt.Appendf(text, "network:\n  routers: %d\n  vantage_points: %d\n  destinations: %d\n  placement: %s\n  ipv6: %v\n",
		s.routers, s.vps, s.dests, anyOf(d, Provider, Internet), anyOf(d, 0, 0.2, 0.4))
	text = fmt.Appendf(text, "  noise:\n    loss: %v\n    rate_limited_routers: %v\n    icmp_rate: %d\n    per_flow_balancers: %v\n\n",
		anyOf(d, 0.005, 0.01, 0.02), anyOf(d, 0.2, 0.3, 0.5), anyOf(d, 50, 100, 500)*s.budget/Default().Budget, anyOf(d, 0.15, 0.25, 0.4))
	return fmt.Appendf(text, "start: {stale: %v, warmup: 20s}\n\nevents:\n%s", anyOf(d, 0.005, 0.02), &d.events)
}

func (d *drawing) addEvent(at, paths int) {
	const smallest, largestShare, leastNear, overlap, flaps = 500, 0.03, 5000, 30, 3
	kind := drawnKinds[int(d.fraction()*float64(len(drawnKinds)))]
	// Each order of magnitude is as likely as any other.
	size := int(math.Round(smallest * math.Pow(largestShare*float64(paths)/smallest, d.fraction())))
	fmt.Fprintf(&d.events, "  - {id: e%d, at: %ds, kind: %s, size: %d, converge: %ds", len(d.undone)+1, at, kind, size, d.between(0, slowest[kind]))
	var lasting []int
	for i, undo := range d.undone {
		if undo > at+overlap {
			lasting = append(lasting, i+1)
		}
	}
	if len(lasting) > 0 && size > leastNear && d.fraction() < 0.4 {
		fmt.Fprintf(&d.events, ", near: e%d", anyOf(d, lasting...))
	}
	if kind == LinkDown && d.fraction() < 0.3 {
		down := d.between(45, 70)
		every := down + d.between(25, 45)
		fmt.Fprintf(&d.events, ", undo_after: %ds, repeat: %d, every: %ds}\n", down, flaps, every)
		d.undone, d.end = append(d.undone, 0), max(d.end, at+(flaps-1)*every+down)
		return
	}
	lasts := d.between(130, 220)
	fmt.Fprintf(&d.events, ", undo_after: %ds}\n", lasts)
	d.undone, d.end = append(d.undone, at+lasts), max(d.end, at+lasts)
}
