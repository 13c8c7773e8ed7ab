// Command predicted-routes replays the learner and the predictor on each event of some scenarios, with no planner.
// Every affected path counts as reported, and the traces that the learner wants are made, within a budget.
//
//	go run ./journal/predicted-routes SCENARIO...
package main

import (
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/formats/routepack"
	"changewatch.dev/changewatch/internal/lab/cores"
	"changewatch.dev/changewatch/internal/lab/network"
	"changewatch.dev/changewatch/internal/lab/scenario"
	"changewatch.dev/changewatch/internal/plan/routes"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/asn"
	"changewatch.dev/changewatch/internal/route/detour"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/shard"
)

var (
	perSecond = flag.Int("rate", 160, "traces a second for one event, in the whole cluster")
	shards    = flag.Int("shards", 4, "how many shards to replay, those with most affected paths first")
	of        = flag.Int("of", shard.DefaultCount, "how many shards there are, at most 16")
	every     = flag.Int("every", 24, "a vantage point makes one trace for this many probes of its budget")
	random    = flag.Bool("random", false, "trace paths at random, and not those that the learner wants")
	lend      = flag.Bool("lend", false, "add the shard's other routes to the tested destinations")
	show      = flag.String("show", "", "print wrong predictions of this event, such as drawn-2/e3")
)

const (
	seconds = 100
	tested  = 400
)

func main() {
	flag.Parse()
	var sets, exact []float64
	traces := 0.0
	for _, file := range flag.Args() {
		s, err := scenario.Load(file)
		if err != nil {
			log.Fatal(err)
		}
		net, err := network.Build(s)
		if err != nil {
			log.Fatal(err)
		}
		w := &world{net: net, origins: &asn.Table{}}
		for _, row := range net.Prefixes {
			w.origins.Add(row.Prefix, row.AS)
		}
		for _, o := range net.Occurrences {
			name := s.Name + "/" + o.Event.ID
			if o.Repeat > 0 || *show != "" && *show != name {
				continue
			}
			t := w.replay(o)
			if t.paths == 0 {
				continue
			}
			fmt.Printf("%-12s %-12s %7d paths %5.0f traces  sets %.3f exact %.3f  none %.2f stuck %.2f length %.2f missed %.2f foreign %.2f  %v\n",
				name, o.Event.Kind, o.Affected.Count(), t.traces, t.sets/t.paths, t.exact/t.paths,
				t.none/t.paths, t.stuck/t.paths, t.length/t.paths, t.missed/t.paths, t.foreign/t.paths, t.took/time.Duration(max(t.timed, 1)))
			sets, exact = append(sets, t.sets/t.paths), append(exact, t.exact/t.paths)
			traces += t.traces
		}
	}
	fmt.Printf("%d events, %.0f traces\nsets  %s\nexact %s\n", len(sets), traces, summary(sets), summary(exact))
}

func summary(shares []float64) string {
	slices.Sort(shares)
	sum := 0.0
	for _, s := range shares {
		sum += s
	}
	n := len(shares)
	below, _ := slices.BinarySearch(shares, 0.95)
	return fmt.Sprintf("median %.3f, mean %.3f, lowest tenth %.3f, %d at 0.95", shares[n/2], sum/float64(n), shares[n/10], n-below)
}

type world struct {
	net     *network.Network
	origins *asn.Table
	states  [shard.DefaultCount]*shard.State
}

// tally counts paths by how their prediction fared, each with the weight of the paths that it stands for.
type tally struct {
	paths, sets, exact, none, stuck, length, missed, foreign float64
	traces                                                   float64
	took                                                     time.Duration
	timed                                                    int
}

func (w *world) vpsOf(s int) (vps []int) {
	for i, vp := range w.net.VPs {
		if shard.Of(vp.Name, *of) == s {
			vps = append(vps, i)
		}
	}
	return vps
}

func (w *world) state(s int) *shard.State {
	if w.states[s] != nil {
		return w.states[s]
	}
	state, rows := shard.NewInMemory()
	now, buf := route.TimeOf(time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)), make([]route.Addr, route.MaxHops)
	state.Do(&shard.Entry{Now: now, AddVPs: []route.VP{w.net.VPs[w.vpsOf(s)[0]].Name}, Tracking: &shard.Tracking{Add: w.net.Dests}}, rows)
	for _, vp := range w.vpsOf(s) {
		encoder := routepack.NewEncoder(w.net.VPs[vp].Name, true)
		for d, dest := range w.net.Dests {
			if r, ok := w.net.Import(vp, d, buf); ok && len(r.Hops) > 0 {
				encoder.Add(dest, r, now.Add(-time.Minute))
			}
		}
		for _, pack := range encoder.Packs() {
			state.Do(&shard.Entry{Now: now, Pack: pack}, rows)
		}
	}
	w.states[s] = state
	return state
}

func (w *world) replay(o *network.Occurrence) (sum tally) {
	order, size := make([]int, *of), make([]int, *of)
	for s := range order {
		order[s] = s
		for _, vp := range w.vpsOf(s) {
			size[s] += int(o.Affected[vp].GetCardinality())
		}
	}
	slices.SortStableFunc(order, func(a, b int) int { return size[b] - size[a] })
	parts := make([]tally, min(*shards, *of))
	cores.Each(len(parts), func(i int) {
		if s := order[i]; size[s] > 0 {
			parts[i] = w.replayShard(o, s, size[s])
		}
	})
	for _, t := range parts {
		sum = tally{sum.paths + t.paths, sum.sets + t.sets, sum.exact + t.exact, sum.none + t.none, sum.stuck + t.stuck, sum.length + t.length,
			sum.missed + t.missed, sum.foreign + t.foreign, sum.traces + t.traces, sum.took + t.took, sum.timed + t.timed}
	}
	return sum
}

type path struct{ vp, dest int }

func (w *world) replayShard(o *network.Occurrence, s, size int) (t tally) {
	state, rng, vps := w.state(s), rand.New(rand.NewPCG(1, uint64(s))), w.vpsOf(s)
	book, traced := &detour.Book{}, map[path]route.Route{}
	learner := routes.NewLearner(state, w.origins, func() *detour.Book { return book })
	var all []path
	reported := map[int]*roaring.Bitmap{}
	for _, vp := range vps {
		reported[vp] = o.Affected[vp].Clone()
		for d := range routeset.Dests(reported[vp]) {
			all = append(all, path{vp, int(d)})
		}
	}
	credit, share := 0.0, float64(size)/float64(o.Affected.Count())
	for second := range seconds {
		credit = min(credit, 1) + float64(*perSecond)*share
		rng.Shuffle(len(vps), func(i, j int) { vps[i], vps[j] = vps[j], vps[i] })
		for _, i := range vps {
			vp, left := state.VP(w.net.VPs[i].Name), reported[i]
			fair := float64(*perSecond) * share * float64(o.Affected[i].GetCardinality()) / float64(size)
			n := min(int(credit), int(2*fair)+1, (w.net.Scenario.Budget+rng.IntN(*every)) / *every, int(left.GetCardinality()))
			var wanted []routeset.Dest
			for *random && len(wanted) < n {
				d, _ := left.Select(rng.Uint32N(uint32(left.GetCardinality())))
				wanted = append(wanted, routeset.Dest(d))
			}
			if !*random {
				wanted = learner.Wanted(state.Now().Add(time.Duration(second)*time.Second), vp, left, n)
			}
			for _, d := range wanted {
				old := w.old(o, path{i, int(d)})
				next := trace(rng, old, w.net.After(o, i, int(d)))
				learner.Saw(vp, d, old, next)
				left.Remove(uint32(d))
				traced[path{i, int(d)}], credit, t.traces = next, credit-1, t.traces+1
			}
		}
		for _, d := range learner.Drain() {
			book.Add(d)
		}
	}
	rng = rand.New(rand.NewPCG(2, uint64(s)))
	sample := make([]path, tested)
	for i := range sample {
		sample[i] = all[rng.IntN(len(all))]
	}
	if *lend {
		w.lend(book, o, vps, sample)
	}
	for _, p := range sample {
		if !w.net.Stale().Has(p.vp, p.dest) {
			w.test(&t, o, book, p, traced, float64(size))
		}
	}
	return t
}

// lend adds the routes to the sample's destinations that the event has left alone. It asks the truth which those are,
// and spends the whole book on a few destinations, so it shows the most that lending could give.
func (w *world) lend(book *detour.Book, o *network.Occurrence, vps []int, sample []path) {
	for _, vp := range vps {
		for _, p := range sample {
			if !o.Affected.Has(vp, p.dest) {
				hops := w.net.Before(o, vp, p.dest).Hops
				d := detour.Detour{VP: w.net.VPs[vp].Name, Seen: 1, After: hops}
				for _, hop := range hops {
					d.Networks = append(d.Networks, w.origins.Of(hop))
				}
				book.Add(d)
			}
		}
	}
}

// old returns the route that a path is thought to have had.
func (w *world) old(o *network.Occurrence, p path) route.Route {
	if w.net.Stale().Has(p.vp, p.dest) {
		r, _ := w.net.Import(p.vp, p.dest, nil)
		return r
	}
	return w.net.Before(o, p.vp, p.dest).Route
}

// trace imitates a prober: a tenth of the new hops miss half of their replies, and the rest a hundredth.
func trace(rng *rand.Rand, old route.Route, truth network.Truth) route.Route {
	r, ways := truth.Clone(), append([]route.Route{truth.Route}, truth.Others...)
	for i := range max(len(r.Hops)-1, 0) {
		if way := ways[rng.IntN(len(ways))]; len(way.Hops) == len(r.Hops) {
			r.Hops[i] = way.Hops[i]
		}
		if hop := r.Hops[i]; !old.Crosses(hop) && (rng.IntN(100) == 0 || hop[15]%10 == 0 && rng.IntN(2) == 0) {
			r.Hops[i] = route.Silent
		}
	}
	return route.Fill(old, route.Trace{Route: r}, route.Diff(old, r)).Route
}

func (w *world) test(t *tally, o *network.Occurrence, book *detour.Book, p path, traced map[path]route.Route, weight float64) {
	asked, truth := detour.Path{VP: w.net.VPs[p.vp].Name, Old: w.old(o, p)}, w.net.After(o, p.vp, p.dest)
	got, ok := book.Predict(asked)
	began := time.Now()
	book.Predict(asked)
	t.took, t.timed = t.took+time.Since(began), t.timed+1
	r, measured := traced[p]
	if measured = measured && len(route.Diff(asked.Old, r)) > 0; measured {
		if got, ok = book.Complete(asked, r); !ok {
			got, ok = detour.Prediction{Route: r}, true
		}
	}
	best, named := got.Clone(), slices.Clone(got.Hops)
	for _, c := range got.Choices {
		for _, hop := range c.Others {
			if named = append(named, hop); truth.Admits(c.TTL, hop) {
				best.Hops[c.TTL-1] = hop
			}
		}
	}
	foreign := slices.DeleteFunc(named, func(hop route.Addr) bool { return !hop.Answers() || truth.Crosses(hop) })
	if len(foreign) > 0 {
		crossable := w.net.CrossableAfter(o, p.vp, p.dest)
		foreign = slices.DeleteFunc(foreign, func(hop route.Addr) bool { return slices.Contains(crossable, hop) })
	}
	if t.paths += weight; ok && truth.Matches(got.Route) {
		t.exact += weight
	}
	switch {
	case ok && truth.Matches(best) && len(foreign) == 0:
		t.sets += weight
		return
	case !ok:
		t.none += weight
	case got.Stop == route.Gap && (asked.Old.Stop != route.Gap || len(got.Hops) != len(truth.Hops) && !got.Crosses(asked.Old.At(len(asked.Old.Hops)))):
		t.stuck += weight
	case len(got.Hops) != len(truth.Hops):
		t.length += weight
	case !truth.Matches(best):
		t.missed += weight
	default:
		t.foreign += weight
	}
	if *show != "" {
		fmt.Printf("old  %v\ntrue %v\ngot  %v traced=%v\n     %v foreign %v\n\n", asked.Old, truth.Route, got.Route, measured, got.Choices, foreign)
	}
}
