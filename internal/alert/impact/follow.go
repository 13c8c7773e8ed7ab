package impact

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert/digest"
	"changewatch.dev/changewatch/internal/alert/fault"
	"changewatch.dev/changewatch/internal/alert/host"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/wire"
	"changewatch.dev/changewatch/internal/store/catalog"
)

const (
	// othersRead is how many of a round's paths are read beside those that pass a filter.
	othersRead = 1000
	// MostLaterRounds are asked which of a round's paths they took over. The longest go first.
	MostLaterRounds = 64
)

// follow gives a sample of a round its course in time.
func (d *Assessor) follow(ctx context.Context, e *api.Event, filter *api.PathFilter, sample digest.Sample, paths []*api.Path) (rider *digest.Rider, err error) {
	if len(sample) == 0 {
		return nil, nil
	}
	round := digest.Round{Began: wire.Time(e.GetBeganAt()), Closed: wire.Time(e.GetClosedAt())}
	var recorded []byte
	now, err := d.Host.ReadCatalog(ctx, func(c *catalog.State) { recorded = c.Setting(progressKey(e.GetId())) })
	if err != nil {
		return nil, err
	} else if round.Closed == 0 {
		round.Now = now
	}
	progress, err := decodeCourse(recorded)
	if err != nil {
		return nil, err
	}
	round.Stages = progress.stages(e.GetRound())
	var others []*api.Path
	if proto.Size(filter) > 0 {
		res, err := d.Host.GetEvent(ctx, &api.GetEventRequest{Id: e.GetId(), Round: e.GetRound()})
		if err == nil && res.GetEvent().GetTally().GetReported() > e.GetTally().GetReported() {
			round.Others, others, err = d.SampleOf(ctx, res.GetEvent(), nil, othersRead, false)
		}
		if err != nil {
			return nil, err
		}
	}
	if round.Trails, err = d.Host.Trails(ctx, slices.Concat(sample, round.Others).Paths(), round.Began, round.Closed); err != nil {
		return nil, err
	}
	if round.Holds, err = d.holdsOn(ctx, e, filter, paths, sample.AnyCutOff()); err != nil {
		return nil, err
	}
	if sample.AnyCutOff() || slices.ContainsFunc(round.Trails, wasCutOff) {
		place, err := d.faultOf(ctx, e)
		if err == nil {
			err = d.addHoldsOnOthers(ctx, e, round, others)
		}
		if err != nil {
			return nil, err
		}
		rider = round.Spare(sample, place.Clears)
	}
	sample.Follow(round)
	return rider, nil
}

// addHoldsOnOthers finds whose outage it is that has cut off paths outside the filter.
func (d *Assessor) addHoldsOnOthers(ctx context.Context, e *api.Event, round digest.Round, others []*api.Path) error {
	cut := map[host.Place]bool{}
	for _, t := range round.Trails {
		_, known := round.Holds[digest.Name{VP: t.VP, Dest: t.Dest}]
		cut[host.Place{VP: string(t.VP), Dest: t.Dest.String()}] = wasCutOff(t) && !known
	}
	if others = slices.DeleteFunc(others, func(p *api.Path) bool { return !cut[host.PlaceOf(p)] }); len(others) == 0 {
		return nil
	}
	holds, err := d.holdsOn(ctx, e, nil, others, false)
	maps.Copy(round.Holds, holds)
	return err
}

func (d *Assessor) faultOf(ctx context.Context, e *api.Event) (*fault.Place, error) {
	some, err := d.SomeOf(ctx, e.GetId(), e.GetRound())
	return fault.PlaceOf(d.Annotator().Territory, e, some), err
}

func wasCutOff(t route.Trail) bool {
	return t.Last.Stop.Broken() || slices.ContainsFunc(t.Stays, func(s route.Stay) bool { return s.Route.Stop.Broken() })
}

// SomeOf returns enough of a round's paths to show where its fault is.
func (d *Assessor) SomeOf(ctx context.Context, id uint64, round uint32) ([]*api.Path, error) {
	res, err := d.Host.GetEvent(ctx, &api.GetEventRequest{Id: id, Round: round, Top: 1})
	if err != nil {
		return nil, err
	}
	req := &api.ListPathsRequest{EventId: id, Round: round, States: host.Reported, Routes: true, OneIn: host.OneIn(res.GetEvent(), fault.SampleSize)}
	return host.Draw(ctx, d.Host.ListPaths, req, fault.SampleSize)
}

// holdsOn finds when later rounds of other events had some of a round's paths, since a path counts in one round at a time.
// Their routes tell whether they took over an outage too.
func (d *Assessor) holdsOn(ctx context.Context, e *api.Event, filter *api.PathFilter, paths []*api.Path, routes bool) (map[digest.Name][]digest.Hold, error) {
	events, err := d.AllEvents(ctx, &api.ListEventsRequest{Since: e.GetBeganAt(), Until: e.GetClosedAt(), NoBackground: true, Filter: &api.PathFilter{VantagePoint: filter.GetVantagePoint()}})
	if err != nil {
		return nil, err
	}
	holdOf := func(r *api.Event) digest.Stretch {
		return digest.Stretch{From: wire.Time(r.GetBeganAt()), To: wire.Time(r.GetClosedAt())}
	}
	own := holdOf(e)
	var later []*api.Event
	for _, other := range events {
		for _, r := range host.RoundsOf(other) {
			from := holdOf(r).From
			if r.GetId() != e.GetId() && r.GetMergedInto() == 0 && cmp.Or(cmp.Compare(from, own.From), cmp.Compare(r.GetId(), e.GetId())) > 0 && (own.To == 0 || from < own.To) {
				later = append(later, r)
			}
		}
	}
	length := func(r *api.Event) uint64 { return uint64(holdOf(r).To - holdOf(r).From) } // an open one is the longest
	slices.SortStableFunc(later, func(a, b *api.Event) int { return cmp.Compare(length(b), length(a)) })
	holds := map[digest.Name][]digest.Hold{}
	for _, r := range later[:min(len(later), MostLaterRounds)] {
		err := d.EachAlsoIn(ctx, &api.ListPathsRequest{EventId: r.GetId(), Round: r.GetRound(), Filter: filter, Routes: routes}, paths, func(p *api.Path) {
			dest, _ := route.ParseAddr(p.GetDestination()) // the server has just spelt it
			name := digest.Name{VP: route.VP(p.GetVantagePoint()), Dest: dest}
			holds[name] = append(holds[name], digest.Hold{Stretch: holdOf(r), New: host.HopsOf(p.GetNewRoute())})
		})
		if err != nil {
			return nil, err
		}
	}
	return holds, nil
}
