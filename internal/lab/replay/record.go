package replay

import (
	"context"
	"io"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/lab/cores"
	"changewatch.dev/changewatch/internal/lab/eval"
	"changewatch.dev/changewatch/internal/lab/network"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/shard"
)

const (
	shards = 16
	// An election is that of one server's groups, out of so many servers.
	servers = 3
	// A run has so many elections and imports. Each import brings one in importOneIn of a vantage point's routes, up to importAge old.
	elections, imports = 2, 4
	importOneIn        = 10
	importAge          = 30 * time.Second
	// So many paths are sampled from each event, and from all.
	perEvent, atRandom = 400, 20000
	lookEvery          = 5 * time.Second
	// scoredAfter is when an occurrence has its census, unless it is undone sooner.
	scoredAfter = 120 * time.Second
)

// recorder listens to a run, and disturbs it with elections and imports.
type recorder struct {
	*Recording
	net      *network.Network
	rng      *rand.Rand
	index    map[route.VP]int
	importAt []time.Duration
	// second is the one in which results are now being stored.
	second int32

	mu   sync.Mutex
	hops route.Numbering
}

// Record runs a network's scenario with the product's planner, with elections and imports at seeded moments.
func Record(ctx context.Context, net *network.Network) (*Recording, error) {
	s := net.Scenario
	r := &recorder{
		Recording: &Recording{Name: s.Name, Seed: s.Seed, Zero: eval.TimeAt(0), Shards: shards, Dests: net.Dests, Prefixes: net.Prefixes},
		net:       net, rng: rand.New(rand.NewPCG(s.Seed, 0)), index: map[route.VP]int{}, second: int32(-s.Start.Warmup/time.Second) + 1,
	}
	r.hops.Add(route.Silent)
	r.Results = make([][]Result, len(net.VPs))
	stale, background := net.Stale(), net.Background(s.Duration)
	for i, vp := range net.VPs {
		r.VPs, r.index[vp.Name] = append(r.VPs, vp.Name), i
		r.Noise = append(r.Noise, roaring.Or(stale[i], background[i]))
	}
	r.drawDisturbances()
	r.drawSamples()
	if _, err := eval.Play(ctx, net, eval.Config{Shards: shards, Progress: io.Discard, Listener: r}); err != nil {
		return nil, err
	}
	r.Hops, r.Imports = r.hops.Addrs(), net.Imports(eval.TimeAt(-s.Start.Warmup-time.Minute))
	return r.Recording, nil
}

func (r *recorder) drawDisturbances() {
	moment := func() time.Duration {
		return time.Duration(r.rng.Int64N(int64(r.net.Scenario.Duration))).Truncate(time.Second)
	}
	for i := range elections {
		e := Election{At: moment(), Catalog: i == 0}
		for s := r.rng.IntN(servers); s < shards; s += servers {
			e.Shards = append(e.Shards, s)
		}
		r.Elections = append(r.Elections, e)
	}
	for range imports {
		r.importAt = append(r.importAt, moment())
	}
}

func (r *recorder) drawSamples() {
	add := func(s Sample) {
		if !r.Noise.Has(s.VP, s.Dest) {
			r.Samples = append(r.Samples, s)
		}
	}
	for i, o := range r.net.Occurrences {
		r.Occurrences = append(r.Occurrences, Occurrence{
			ID: o.Event.ID, Kind: string(o.Event.Kind), What: o.What, Repeat: o.Repeat, At: o.At, Undo: o.Undo, Converge: o.Event.Converge, Affected: o.Affected,
		})
		at := min(o.At+scoredAfter, o.Undo-time.Second, r.net.Scenario.Duration)
		r.Censuses = append(r.Censuses, Census{At: at.Truncate(time.Second), Occurrence: i})
		if o.Repeat > 0 {
			continue
		}
		all := o.Affected.Count()
		for vp, dests := range o.Affected {
			for d := range roaring.Values(dests) {
				if r.rng.IntN(all) < perEvent {
					add(Sample{VP: vp, Dest: int(d)})
				}
			}
		}
	}
	for range min(atRandom, len(r.VPs)*len(r.Dests)) {
		add(Sample{VP: r.rng.IntN(len(r.VPs)), Dest: r.rng.IntN(len(r.Dests)), Random: true})
	}
}

func (r *recorder) number(hops []route.Addr) (numbers []uint32) {
	for _, hop := range hops {
		numbers = append(numbers, r.hops.Add(hop))
	}
	return numbers
}

func (r *recorder) pack(rt route.Route) Route { return Route{r.number(rt.Hops), rt.Stop, rt.Code} }

// Stored implements eval.Listener.
func (r *recorder) Stored(findings []shard.Finding) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, f := range findings {
		x, vp := f.Result, r.index[f.VP.Name]
		dest, _ := r.net.DestOf(x.Dest)
		out := Result{Stored: r.second, At: int32(x.At - r.Zero), Dest: uint32(dest), Hop: r.hops.Add(x.Hop), TTL: x.TTL, Unanswered: x.Unanswered, Manner: x.Manner}
		if x.Trace != nil {
			out.Trace = &Trace{Route: r.pack(x.Trace.Route), Missed: x.Missed, Mixed: x.Trace.Mixed}
			for i, d := range x.Trace.Details {
				if d.Carried {
					out.Trace.Carried.Add(i + 1)
				}
				for _, hop := range r.number(d.Others) {
					out.Trace.Others = append(out.Trace.Others, [2]uint32{uint32(i + 1), hop})
				}
			}
		}
		r.Results[vp] = append(r.Results[vp], out)
	}
}

// Second implements eval.Listener.
func (r *recorder) Second(run *eval.Run, now time.Duration) error {
	r.second = int32(now/time.Second) + 1
	if now >= 0 && now%lookEvery == 0 {
		r.look(run, now)
	}
	for i := range r.Censuses {
		if r.Censuses[i].At == now {
			r.count(run, &r.Censuses[i])
		}
	}
	for _, e := range r.Elections {
		if e.At != now {
			continue
		}
		if e.Catalog {
			run.ElectCatalog()
		}
		for _, s := range e.Shards {
			if err := run.Elect(s); err != nil {
				return err
			}
		}
	}
	if slices.Contains(r.importAt, now) {
		return r.upload(run, now)
	}
	return nil
}

// upload imports some of one vantage point's routes, as they were a little while ago.
func (r *recorder) upload(run *eval.Run, now time.Duration) error {
	vp, at := r.rng.IntN(len(r.VPs)), max(now-time.Duration(r.rng.Int64N(int64(importAge))), 0).Truncate(time.Millisecond)
	var records []route.Record
	for dest, addr := range r.Dests {
		if r.rng.IntN(importOneIn) > 0 {
			continue
		}
		if rt := r.net.RouteAt(at, vp, dest).Route; len(rt.Hops) > 0 {
			records = append(records, route.Record{VP: r.VPs[vp], Dest: addr, Trace: route.Trace{Route: rt, At: eval.TimeAt(at)}, OwnFlow: true})
			r.Results[vp] = append(r.Results[vp], Result{Stored: r.second, At: int32(at.Milliseconds()), Dest: uint32(dest), Trace: &Trace{Route: r.pack(rt), Imported: true}})
		}
	}
	return run.Import(r.VPs[vp], records)
}

func (r *recorder) look(run *eval.Run, now time.Duration) {
	r.Looks = append(r.Looks, now)
	for i := range r.Samples {
		s := &r.Samples[i]
		var last State
		if len(s.States) > 0 {
			last = s.States[len(s.States)-1]
		}
		next := State{From: last.From, Truth: r.pack(r.net.RouteAt(now, s.VP, s.Dest).Route), Planner: r.pack(run.Believed(s.VP, s.Dest)), Crossable: last.Crossable}
		if !s.Random || !reflect.DeepEqual(next, last) {
			next.Crossable = r.number(r.net.CrossableAt(now, s.VP, s.Dest))
		}
		if len(s.States) == 0 || !reflect.DeepEqual(next, last) {
			next.From = now
			s.States = append(s.States, next)
		}
	}
}

func (r *recorder) count(run *eval.Run, c *Census) {
	c.Moved = noPaths(len(r.VPs))
	reported := map[event.ID]network.Paths{}
	cores.Each(len(r.VPs), func(vp int) {
		suspects := roaring.New()
		for _, o := range r.Occurrences {
			suspects.Or(o.Affected[vp])
		}
		for dest := range r.Dests {
			for _, id := range run.Reporting(vp, dest) {
				r.mu.Lock()
				if reported[id] == nil {
					reported[id] = noPaths(len(r.VPs))
				}
				reported[id][vp].AddInt(dest)
				r.mu.Unlock()
				suspects.AddInt(dest)
			}
		}
		for dest := range roaring.Values(suspects) {
			first, now := r.net.RouteAt(-r.net.Scenario.Start.Warmup-1, vp, int(dest)), r.net.RouteAt(c.At, vp, int(dest))
			if !first.Matches(now.Route) && !slices.ContainsFunc(now.Others, first.Matches) {
				c.Moved[vp].Add(dest)
			}
		}
	})
	for _, id := range slices.Sorted(maps.Keys(reported)) {
		c.Reported = append(c.Reported, reported[id])
	}
}

func noPaths(vps int) network.Paths {
	paths := make(network.Paths, vps)
	for vp := range paths {
		paths[vp] = roaring.New()
	}
	return paths
}
