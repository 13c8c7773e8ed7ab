package oncall

import (
	"cmp"
	"fmt"
	"math"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert/fault"
	"changewatch.dev/changewatch/internal/alert/host"
	"changewatch.dev/changewatch/internal/alert/outage"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/wire"
)

// Work further along a path can take its route away, and so stop it anywhere. That is no excuse while other sites get through the work.

const (
	// mostPassages bounds the listings that one look makes for one rule.
	mostPassages = 16
	// soughtEvery spaces the searches for a witness, unless one is being traced.
	soughtEvery = 30 * time.Second
)

// passage is what another vantage point's path shows of the work that excuses some cuts.
type passage struct {
	// read is when the witness was last looked for, and since from when there has been one.
	read, since route.Time
	witness     host.Place
	// through is when it was then traced, and stopped when one of the cuts was, well after that.
	through, stopped route.Time
	// way is the witness's route, once it has got through again.
	way route.Route
}

// explained reports whether planned work may be what stops a path, if it may be anywhere that the break reaches.
func (r *ruling) explained(e *api.Event, c outage.Cut, b fault.Break, until route.Time) bool {
	return e != nil && r.excused(e) && r.allowed(c, b.Reach, until) || r.allowed(c, b.Places, until)
}

// refuted reports whether work ahead of a break has been shown not to explain it.
func (r *ruling) refuted(e *api.Event, c outage.Cut, b fault.Break) bool {
	if b.Barred() || len(b.Ahead()) == 0 || !r.explained(e, c, b, r.now) || r.allowed(c, b.Spot, r.now) {
		return false
	}
	ahead := b.Ahead()
	like := fmt.Sprint(c.VP, c.At, ahead[len(ahead)-1], c.Origin, r.darkAt[c.Dest])
	p, _ := remember(r.looking, question{topic: passageOfWork, rule: r.rule.Name, told: like}, math.MaxInt64, func() (*passage, error) { return &passage{}, nil })
	clears := func(way route.Route) bool { return !r.explained(e, c, b.Despite(way), r.now) }
	rest := soughtEvery
	if p.since != 0 && len(p.way.Hops) == 0 {
		rest = host.Tick
	}
	if r.now.Sub(p.read) >= rest && r.passages < mostPassages {
		r.passages++
		r.review(p, "passage "+r.rule.Name+like, c, clears)
	}
	return clears(p.way)
}

// review has a cut and its witness traced in turn. Routers do not all lose a route at once, nor get it back.
func (r *ruling) review(p *passage, asker string, c outage.Cut, clears func(route.Route) bool) {
	others, err := r.sameDestination(c)
	if p.read = r.now; err != nil {
		return
	}
	var witness *api.Path
	for _, other := range others {
		if other.GetVantagePoint() != string(c.VP) && clears(host.HopsOf(other.GetRoute())) && (witness == nil || host.PlaceOf(other) == p.witness) {
			witness = other
		}
	}
	if witness == nil {
		*p = passage{read: r.now}
		return
	}
	var last route.Time
	if p.witness, p.since = host.PlaceOf(witness), cmp.Or(p.since, r.now); !witness.GetImported() {
		last = wire.TracedAt(witness.GetRoute())
	}
	if p.through == 0 && last >= p.since {
		p.through = last
	}
	settled := p.through.Add(fault.Converging)
	if p.through != 0 && p.stopped == 0 && c.Traced >= settled {
		p.stopped = c.Traced
	}
	switch {
	case len(p.way.Hops) > 0:
	case p.stopped != 0 && last > p.stopped:
		p.way = host.HopsOf(witness.GetRoute())
	case p.stopped != 0, p.through == 0:
		r.Summons.CallSince(asker, []*api.Path{witness}, 1, max(p.since, p.stopped+1))
	case r.now >= settled:
		r.Summons.CallSince(asker, pathsOf(outage.Cuts{c}), 1, settled)
	}
}

// sameDestination returns the paths to a cut's destination from the vantage points that probe.
func (r *ruling) sameDestination(c outage.Cut) ([]*api.Path, error) {
	return remember(r.looking, question{topic: pathsToDestination, told: c.Dest.String()}, thisLook, func() (paths []*api.Path, _ error) {
		probing, err := remember(r.looking, question{topic: probingNow}, describeEvery, func() ([]*api.VantagePoint, error) { return r.Host.Probing(r.ctx) })
		if err != nil {
			return nil, err
		}
		var asked []*api.Path
		for _, vp := range probing {
			asked = append(asked, &api.Path{VantagePoint: vp.GetName(), Destination: c.Dest.String()})
		}
		err = r.EachAsItIs(r.ctx, asked, func(_, now *api.Path) { paths = append(paths, now) })
		return paths, err
	})
}
