package query

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"

	"connectrpc.com/connect"
	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/asn"
	"changewatch.dev/changewatch/internal/route/border"
	"changewatch.dev/changewatch/internal/server/wire"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/shard"
)

const (
	// roundsRecalled are the latest at a place whose predicted routes are read.
	roundsRecalled = 4
	// detourHops are enough to tell the ways around a place apart. Later hops differ by destination.
	detourHops = 3
)

// recalled is a path of an even sample, with where it went when it was last off a place.
type recalled struct {
	Path
	// StandsFor is so many paths.
	StandsFor float64
	// Seen is zero if nothing is known.
	Seen             route.Time
	Event            event.ID
	From             route.Addr
	Via              []route.Addr
	CutOff, Measured bool
}

// take notes the way of a path that has left a place, and reports whether the routes show that.
func (p *recalled) take(place *border.Place, old, next route.Route) bool {
	at := place.On(old, p.Dest)
	zones := route.Diff(old, next)
	i := slices.IndexFunc(zones, func(z route.Zone) bool { return z.OldAt+len(z.Old) >= at })
	if at < 0 || i < 0 || place.On(next, p.Dest) >= 0 {
		return false
	}
	cut := route.ReachOf(old, next) == route.Short
	via := slices.DeleteFunc(zones[i].Joined(), func(hop route.Addr) bool { return hop == p.Dest || cut })
	p.From, p.Via, p.CutOff = zones[i].Branch, via[:min(len(via), detourHops)], cut
	return true
}

// read finds a path's last way around a place in its history. A break there may have had any cause, since routers ration their refusals.
func (p *recalled) read(place *border.Place, steps []shard.Step) {
	var old route.Route
	for _, step := range steps {
		switch next := step.Trace.Route; {
		case step.Aside || next.Stop.Broken():
		case place.On(next, p.Dest) >= 0:
			old = next
		case p.take(place, old, next):
			p.Seen, p.Event, p.Measured = step.Trace.At, step.Event, true
		}
	}
}

// recall reads the histories of an even sample of some paths.
func (r *read) recall(place *border.Place, sets map[route.VP]*roaring.Bitmap) (sample []recalled, err error) {
	var all, passed uint64
	for _, paths := range sets {
		all += paths.GetCardinality()
	}
	size := all
	if all > allRecalled {
		size = someRecalled
	}
	for _, name := range slices.Sorted(maps.Keys(sets)) {
		for paths := sets[name]; uint64(len(sample)) < size && err == nil; {
			d, beyond := paths.Select(uint32((2*uint64(len(sample))+1)*all/(2*size) - passed))
			if beyond != nil {
				break
			}
			p := recalled{StandsFor: float64(all) / float64(size)}
			err = r.step(func(s *shard.State) error {
				steps, err := s.History(s.VP(name), routeset.Dest(d))
				p.Path = Path{name, s.Table().Addr(routeset.Dest(d))}
				p.read(place, steps)
				return err
			})
			if id := p.Event; id != 0 && err == nil {
				var e *event.Event
				p.Event = 0
				if e, err = r.eventOf(id, p.Seen); e != nil {
					p.Event = e.ID
				}
			}
			sample = append(sample, p)
		}
		passed += sets[name].GetCardinality()
	}
	return sample, err
}

// roundsAt returns the latest rounds whose cause is at a place or else beside it, or whose paths left it.
func (a *answer) roundsAt(place *border.Place, at func(*api.Cause) bool) (rounds []*event.Event, err error) {
	next, origins := event.ID(math.MaxUint64), place.Owners.Origins
	touches := func(end route.Addr) bool { return slices.Contains(place.Hops, end) }
	var beside []*event.Event
	for scanned := 0; next != 0 && scanned < mostEventsScanned; {
		var events []*event.Event
		if events, next, err = a.candidates(&api.ListEventsRequest{NoBackground: true}, search{}, next); err != nil {
			return nil, err
		}
		for _, e := range events {
			// A cause may be a wrong guess, such as the link that the paths went to.
			left := slices.ContainsFunc(event.Kept(e.Leads), func(l event.Lead) bool { return touches(l.Hop) })
			for _, r := range eventMessage(e, origins).GetRounds() {
				if then := inRound(e, int(r.GetNumber())); then != nil && at(r.GetCause()) {
					rounds = append(rounds, then)
				} else if then != nil && (left || slices.ContainsFunc(then.Cause.Ends, touches)) {
					beside = append(beside, then)
				}
			}
		}
		scanned += scannedPerList + len(events)
	}
	newestFirst := func(a, b *event.Event) int { return cmp.Compare(b.Began, a.Began) }
	slices.SortFunc(rounds, newestFirst)
	slices.SortFunc(beside, newestFirst)
	rounds = append(rounds, beside...)
	return rounds[:min(len(rounds), roundsRecalled)], nil
}

// recallRounds adds what rounds know of a sample. Most paths of a large one are never traced, so their histories lack it.
func (a *answer) recallRounds(place *border.Place, at func(*api.Cause) bool, rounds []*event.Event, only route.VP, sample []recalled) error {
	for _, e := range rounds {
		req := &api.ListPathsRequest{EventId: uint64(e.ID), Round: uint32(e.Round), Routes: true, PageSize: largestPage, Filter: &api.PathFilter{VantagePoint: string(only)}}
		asked, there := map[Path]*recalled{}, at(eventMessage(e, place.Owners.Origins).GetCause())
		for i, p := range sample {
			if p.Seen < e.Began && len(asked) < largestPage {
				asked[p.Path], req.Only = &sample[i], append(req.Only, &api.PathKey{VantagePoint: string(p.VP), Destination: p.Dest.String()})
			}
		}
		for more := len(asked) > 0; more; more = req.PageToken != "" {
			page, err := a.ListPaths(a.ctx, req)
			if err != nil && connect.CodeOf(err) != connect.CodeNotFound { // as a round past retention is
				return err
			}
			for _, moved := range page.GetPaths() {
				name, _ := ParsePath(moved.GetVantagePoint(), moved.GetDestination()) // all three have just been spelt
				old, _ := wire.ParseTrace(moved.GetOldRoute())
				next, _ := wire.ParseTrace(moved.GetNewRoute())
				if p := asked[name]; (!next.Route.Stop.Broken() || there) && p.take(place, old.Route, next.Route) {
					p.Seen, p.Event, p.Measured = e.Began, e.ID, !moved.GetNewRoute().GetPredicted()
				}
			}
			req.PageToken = page.GetNextPageToken()
		}
	}
	return nil
}

// sumDetours scales a sample up to the answer's paths.
func sumDetours(res *api.GetImpactResponse, sample []recalled, origins *asn.Table) {
	type way struct {
		latest          recalled
		paths, measured float64
	}
	ways, cutOff := map[string]way{}, map[bool]float64{}
	for _, p := range sample {
		if p.Seen == 0 {
			continue
		}
		key := fmt.Sprint(p.From, p.Via, p.CutOff)
		w := ways[key]
		if w.paths += p.StandsFor; p.Measured {
			w.measured += p.StandsFor
		}
		if cutOff[p.CutOff] += p.StandsFor; p.Seen > w.latest.Seen {
			w.latest = p
		}
		ways[key] = w
	}
	whole := func(paths float64) uint32 { return uint32(math.Round(paths)) }
	res.Sampled, res.CutOff = uint32(len(sample)), whole(cutOff[true])
	res.Rerouted = whole(cutOff[true]+cutOff[false]) - res.CutOff
	res.Unknown = res.Paths - res.CutOff - res.Rerouted
	for _, key := range slices.Sorted(maps.Keys(ways)) {
		w, p := ways[key], ways[key].latest
		d := &api.Detour{Paths: whole(w.paths), Measured: whole(w.measured), Via: suspects(p.Via, origins), CutOff: p.CutOff, SeenAt: wire.Stamp(p.Seen), EventId: uint64(p.Event)}
		if p.From.Answers() {
			d.From = &api.Suspect{Address: p.From.String(), Asn: uint32(origins.Of(p.From)), RouterOnly: true}
		}
		res.Detours = append(res.Detours, d)
	}
	slices.SortStableFunc(res.Detours, func(a, b *api.Detour) int { return cmp.Compare(b.GetPaths(), a.GetPaths()) })
}
