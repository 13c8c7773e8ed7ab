package oncall

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"connectrpc.com/connect"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert"
	"changewatch.dev/changewatch/internal/alert/delay"
	"changewatch.dev/changewatch/internal/alert/host"
	"changewatch.dev/changewatch/internal/alert/inventory"
	"changewatch.dev/changewatch/internal/quality"
	"changewatch.dev/changewatch/internal/route"
)

// crier shows the state of alerts each minute's degradations.
type crier struct {
	*delay.Meter
	config  func() alert.Config
	through quality.Minute
}

func (c *crier) step(ctx context.Context) error {
	state, _, err := c.ReadQuality(ctx)
	if err != nil || state.Through == c.through {
		return err
	}
	cfg, notes, server := c.config(), routers{Annotator: c.Annotator()}, c.Host
	if silent := server.Silent(ctx); len(silent) > 0 {
		server = server.Without(silent)
	}
	alerts, _, err := c.ReadAlerts(ctx)
	if err != nil {
		return err
	}
	scopes := map[string]alert.Scope{}
	for _, w := range alerts.Windows {
		if plan := w.Plan.Is; len(state.Degradations) > 0 && plan.GetEnd().AsTime().After(state.Through.Start().Std()) {
			scopes[plan.GetName()] = notes.Inventory.Scope(plan.GetHops())
		}
	}
	if len(cfg.DegradationRules()) > 0 {
		if notes.successors, err = notes.successorsOf(ctx, server, state.Degradations); err != nil {
			return err
		}
	}
	var sights []alert.DegradationSight
	for _, d := range state.Degradations {
		sight := alert.DegradationSight{Degradation: delay.Degradation(notes.Annotator, d, state.Through)}
		link := sight.GetLatest().GetLink()
		sight.Site = alert.Site{Places: append(notes.PlacesOf(link), notes.NetworksOf(link)...), Scopes: scopes}
		if vp := sight.GetLatest().GetVantagePoint(); vp != "" {
			sight.Site.VantagePoints = []string{vp}
		}
		twins := notes.degradedTwins(d, state.Degradations)
		rules := slices.DeleteFunc(slices.Clone(cfg.DegradationRules()), func(r alert.Rule) bool { return !notes.Concerns(r, link) })
		if err := matchDegradation(ctx, server, rules, sight.Degradation, twins); err != nil {
			return err
		}
		sight.Rules = untoldOfLink(sight.GetRules(), slices.Concat(twins, notes.degradedReturns(d, state.Degradations)), alerts, sights)
		sights = append(sights, sight)
	}
	_, err = c.ChangeAlerts(ctx, func(now route.Time, s *alert.State) error {
		s.FollowDegradations(cfg, now, state.Through.Start(), sights)
		return nil
	})
	if err == nil {
		c.through = state.Through
	}
	return err
}

// degradedTwins returns the other degradations that are of the same link, in the same direction: that in the other IP version
// or, if its far end is silent, those that go by the other ports into its router.
func (t routers) degradedTwins(d *quality.Degradation, all []*quality.Degradation) []*quality.Degradation {
	link := d.Figures.Link
	if d.Ended != 0 || link.Hop.Local() {
		return nil
	}
	twins := t.Inventory.Twins(link.Hop)
	return slices.DeleteFunc(slices.Clone(all), func(o *quality.Degradation) bool {
		other := o.Figures.Link
		same := slices.Contains(twins, other.Hop) || link.Onward && t.oneRouter(d, o)
		return !same || o == d || o.Ended != 0 || other.Onward != link.Onward || other.Hop.Local()
	})
}

// degradedReturns returns those that began with a degradation, and lead the other way between its router and silence.
func (t routers) degradedReturns(d *quality.Degradation, all []*quality.Degradation) []*quality.Degradation {
	opposite := func(out, in *quality.Figures) bool {
		return out.Link.Onward && !in.Near.Answers() && out.Link.VP == in.Link.VP
	}
	return slices.DeleteFunc(slices.Clone(all), func(o *quality.Degradation) bool {
		return o.Ended != 0 || !beganTogether(d, o) || !opposite(&d.Figures, &o.Figures) && !opposite(&o.Figures, &d.Figures) || !t.oneRouter(d, o)
	})
}

// untoldOfLink leaves out the rules under which one of a link's twins has an alert, or is about to.
func untoldOfLink(rules []string, twins []*quality.Degradation, alerts *alert.State, sights []alert.DegradationSight) []string {
	without := func(d *api.Degradation) {
		if d.GetEndedAt() == nil && slices.ContainsFunc(twins, func(twin *quality.Degradation) bool { return delay.IDOf(twin) == d.GetId() }) {
			rules = slices.DeleteFunc(rules, func(rule string) bool { return slices.Contains(d.GetRules(), rule) })
		}
	}
	for _, a := range alerts.Degraded {
		without(a.Message.Is)
	}
	for _, sight := range sights {
		without(sight.Degradation)
	}
	return rules
}

// onward estimates how many of so many paths through some ports of a router go on to a hop that does not answer, or to their destination.
func onward(ctx context.Context, server host.Host, ports []string, filter *api.PathFilter, paths uint32) (uint32, error) {
	var read, found uint64
	req := &api.ListPathsRequest{Through: strings.Join(ports, ","), Filter: filter, Routes: true, OneIn: paths / host.SampleSize}
	err := host.EachListed(ctx, server.ListPaths, req, func(p *api.Path) {
		hops := p.GetRoute().GetHops()
		next := slices.IndexFunc(hops, func(hop string) bool { return slices.Contains(ports, hop) }) + 1
		if read++; next == len(hops) || hops[next] == "*" || hops[next] == p.GetDestination() {
			found++
		}
	})
	return uint32(uint64(paths) * found / max(read, 1)), err
}

// matchDegradation fills in the rules that match one that goes on, and its paths.
func matchDegradation(ctx context.Context, server host.Host, rules []alert.Rule, d *api.Degradation, twins []*quality.Degradation) (failure error) {
	q, hops := d.GetLatest(), []string{d.GetLatest().GetHop()}
	for _, twin := range twins {
		hops = append(hops, twin.Figures.Link.Hop.String())
	}
	count := func(through string, filter *api.PathFilter) uint32 {
		res, err := server.CountPaths(ctx, &api.ListPathsRequest{Through: through, Filter: filter})
		if connect.CodeOf(err) != connect.CodeNotFound { // a rule may name a vantage point that has not come yet, or has gone
			failure = cmp.Or(failure, err)
		}
		return res.GetPaths()
	}
	crossing := func(filter *api.PathFilter) uint32 {
		n := count(strings.Join(hops, ","), filter)
		if n == 0 || inventory.HasPort(q.GetLink()) {
			return n
		}
		n, err := onward(ctx, server, hops, filter, n) // they are the link's near end
		failure = cmp.Or(failure, err)
		return n
	}
	for _, rule := range rules {
		if d.GetEndedAt() != nil || !rule.Minds(q) {
			continue
		}
		filter, tracked := rule.Filter(), count("", rule.Filter())
		if filter.VantagePoint = cmp.Or(filter.VantagePoint, q.GetVantagePoint()); crossing(filter) >= rule.Least(tracked) {
			d.Rules = append(d.Rules, rule.Name)
		}
	}
	if len(d.Rules) > 0 {
		d.Paths = crossing(&api.PathFilter{VantagePoint: q.GetVantagePoint()})
	}
	return failure
}
