package impact

import (
	"cmp"
	"context"
	"slices"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert/digest"
	"changewatch.dev/changewatch/internal/alert/fault"
	"changewatch.dev/changewatch/internal/alert/host"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/cutoff"
	"changewatch.dev/changewatch/internal/server/wire"
	"changewatch.dev/changewatch/internal/store/catalog"
)

// withSpells adds to some rounds the times in which paths were cut off and none of them had those. Each counts as a round of no event.
// A report on the whole Internet leaves them out as it does the background, since some hosts are always down.
func (d *Assessor) withSpells(ctx context.Context, rounds []pastRound, req *api.GetSummaryRequest, span digest.Span, now route.Time) ([]pastRound, error) {
	f := req.GetFilter()
	if !req.GetBackground() && req.GetBy() != api.Grouping_GROUPING_LABEL && f.GetPrefix() == "" && f.GetAsn() == 0 && len(f.GetLabels()) == 0 {
		return rounds, nil
	}
	spells, err := d.Host.Spells(ctx, f, span.Since, span.Until)
	if err != nil || len(spells) == 0 {
		return rounds, err
	}
	told, err := d.toldBy(ctx, rounds, spells, now)
	if err != nil {
		return nil, err
	}
	unwatched, err := d.longLapses(ctx, []pastRound{{Round: &api.Round{BeganAt: wire.Stamp(span.Since)}}}, f.GetVantagePoint(), now)
	notes, dir := d.Annotator(), d.directory()
	for _, p := range spells {
		for _, dark := range without(stretchOf(p, now), slices.Concat(told[placeOf(p)], unwatched[p.VP])) {
			if dark.From > p.From && p.Traced.Sub(dark.From) < cutoff.LeastSpell || dark.To.Sub(dark.From) < cutoff.LeastSpell {
				continue // it may only have awaited the trace that found it back
			}
			r := pastRound{Round: &api.Round{BeganAt: wire.Stamp(dark.From), ClosedAt: wire.Stamp(dark.To), Cause: fault.OfSpell(notes.Territory, p).Cause()}}
			notes.Cause(r.Cause)
			r.Locality, r.labels = notes.Locality(r.Cause), map[string]digest.Spell{}
			r.all = digest.Spell{Phases: []digest.Phase{{Dark: p.Paths}}, Estimated: p.Paths > 1}
			for key, value := range dir.Labels(p.Dest) {
				if key != catalog.WeightLabel && (req.GetLabelKey() == "" || wire.LabelName(key) == wire.LabelName(req.GetLabelKey())) {
					r.labels[key+"="+value] = r.all
				}
			}
			rounds = append(rounds, r)
		}
	}
	return rounds, err
}

func placeOf(p cutoff.Path) host.Place { return host.Place{VP: string(p.VP), Dest: p.Dest.String()} }

func stretchOf(p cutoff.Path, now route.Time) digest.Stretch {
	return digest.Stretch{From: p.From, To: cmp.Or(p.To, now)}
}

// toldBy returns the times in which the rounds that cut paths off had those of some spells.
func (d *Assessor) toldBy(ctx context.Context, rounds []pastRound, spells []cutoff.Path, now route.Time) (map[host.Place][]digest.Stretch, error) {
	told := map[host.Place][]digest.Stretch{}
	rounds = slices.DeleteFunc(slices.Clone(rounds), func(r pastRound) bool {
		return !hasDark(r.all) && r.rider == nil
	})
	slices.SortStableFunc(rounds, func(a, b pastRound) int { return cmp.Compare(b.GetPaths(), a.GetPaths()) })
	for i, r := range rounds {
		during := digest.Stretch{From: wire.Time(r.GetBeganAt()), To: cmp.Or(wire.Time(r.GetClosedAt()), now)}
		its := slices.DeleteFunc(slices.Clone(spells), func(p cutoff.Path) bool { return stretchOf(p, now).To <= during.From || p.From >= during.To })
		if len(its) > 0 && i < MostLaterRounds {
			var err error
			if its, err = d.atPlaceOf(ctx, r, its); err != nil {
				return nil, err
			}
		}
		var unsure []*api.Path
		for _, p := range its {
			switch {
			case p.Event == r.event.GetId():
				told[placeOf(p)] = append(told[placeOf(p)], during)
			case i < MostLaterRounds: // the largest are asked about the paths whose changes they were not given
				unsure = append(unsure, &api.Path{VantagePoint: string(p.VP), Destination: p.Dest.String()})
			}
		}
		err := d.EachAlsoIn(ctx, &api.ListPathsRequest{EventId: r.event.GetId(), Round: r.GetNumber()}, unsure, func(p *api.Path) {
			told[host.PlaceOf(p)] = append(told[host.PlaceOf(p)], during)
		})
		if err != nil {
			return nil, err
		}
	}
	return told, nil
}

// atPlaceOf leaves out the spells that neither a round nor its rider has. It goes by the place that harmOf did,
// or a spell would count twice or not at all.
func (d *Assessor) atPlaceOf(ctx context.Context, r pastRound, spells []cutoff.Path) ([]cutoff.Path, error) {
	place, err := d.faultOf(ctx, inRound(r.event.GetId(), r.Round))
	if err != nil {
		return nil, err
	}
	var asked []*api.Path
	for _, p := range spells {
		asked = append(asked, &api.Path{VantagePoint: string(p.VP), Destination: p.Dest.String()})
	}
	// A spell's own way may be the round's detour, which does not show the place.
	before := map[host.Place]route.Route{}
	err = d.EachAlsoIn(ctx, &api.ListPathsRequest{EventId: r.event.GetId(), Round: r.GetNumber(), Routes: true}, asked, func(p *api.Path) {
		before[host.PlaceOf(p)] = host.HopsOf(p.GetOldRoute())
	})
	return slices.DeleteFunc(spells, func(p cutoff.Path) bool {
		if old := before[placeOf(p)]; len(old.Hops) > 0 && !old.Stop.Broken() {
			p.Way = old
		}
		rides := r.rider.has(p.Way) && p.From >= wire.Time(r.GetBeganAt())
		return !rides && len(p.Way.Hops) > 0 && place.Clears(p.Dest, p.Way, p.Short, p.From, p.Traced)
	}), err
}

// without returns the parts of a stretch that lie outside some others, which may go on.
func without(s digest.Stretch, others []digest.Stretch) (parts []digest.Stretch) {
	slices.SortFunc(others, func(a, b digest.Stretch) int { return cmp.Compare(a.From, b.From) })
	for _, o := range others {
		if end := min(o.From, s.To); end > s.From {
			parts = append(parts, digest.Stretch{From: s.From, To: end})
		}
		s.From = max(s.From, cmp.Or(o.To, s.To))
	}
	if s.From < s.To {
		parts = append(parts, s)
	}
	return parts
}
