package oncall

import (
	"context"
	"errors"
	"maps"
	"net/netip"
	"slices"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert"
	"changewatch.dev/changewatch/internal/alert/foreign"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/asn"
	"changewatch.dev/changewatch/internal/server/listsync"
	"changewatch.dev/changewatch/internal/server/wire"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/codec"
)

const (
	// surveyEvery spaces the surveys, since each reads all that the routers have.
	surveyEvery = 5 * time.Second
	// askShardsFor bounds the time that one survey spends on the choice of targets.
	askShardsFor = 2 * time.Second
	// mostFollowed prefixes are asked of every router, with up to mostSuspect that no alert has yet.
	mostFollowed, mostSuspect = 1024, 64
	// mostTargets bounds the destinations that all alerts add together.
	mostTargets  = 256
	upstreamsKey = "bgp/upstreams"
)

// sentry shows the state of alerts the routes into customers' prefixes, and has the foreign ones probed.
type sentry struct {
	*Desk
	surveyed route.Time
	since    map[route.ASN]route.Time
	// suspect are the first few prefixes that had strays in the last survey, which an alert may be about to keep.
	suspect []netip.Prefix
	// watch was made from basis.
	watch     *foreign.Watch
	basis     basis
	customers map[route.ASN]bool
}

type basis struct {
	labels  *catalog.LabelsEdition
	edit    uint64
	origins *asn.Table
}

func (s *sentry) step(ctx context.Context) error {
	state, now, err := s.ReadAlerts(ctx)
	if err != nil || now.Sub(s.surveyed) < surveyEvery {
		return err
	}
	if now.Sub(s.surveyed) > time.Minute { // another server has led meanwhile
		s.since = nil
	}
	s.surveyed = now
	if s.mayBeForeign(ctx, state) {
		if err := s.survey(ctx, state, now); err != nil {
			return err
		}
	}
	return s.aim(ctx)
}

func (s *sentry) survey(ctx context.Context, state *alert.State, now route.Time) error {
	cfg := s.config()
	judge, stored, err := s.judge(ctx, cfg)
	if err != nil {
		return err
	}
	question := judge.Survey(now)
	for _, r := range state.ForeignRoutes() {
		question.Followed = append(question.Followed, r.Stray.Prefix)
	}
	question.Followed = append(question.Followed, s.suspect...)
	question.Followed = question.Followed[:min(len(question.Followed), mostFollowed)]
	found := s.Host.Survey(ctx, question)
	if judge.Learn(found.Routes, state.Accuses, now) {
		data, _ := codec.Marshal(judge.Learnt) // plain data always encodes
		if _, err := s.Host.Commit(ctx, &catalog.Entry{Swap: &catalog.Swap{Key: upstreamsKey, Old: stored, New: data}}); err != nil {
			return err
		}
	}
	survey := &alert.Survey{At: now, Findings: found, Strays: judge.Strays(found.Routes), Since: map[route.ASN]route.Time{}, Mixed: s.Host.Mixed()}
	s.suspect = nil
	for _, stray := range survey.Strays {
		if len(s.suspect) < mostSuspect {
			s.suspect = append(s.suspect, stray.Prefix)
		}
		if as := stray.Stranger(); s.since[as] != 0 {
			survey.Since[as] = s.since[as]
		} else {
			survey.Since[as] = now
		}
	}
	s.since = survey.Since
	imported := map[route.Addr]bool{}
	asking, cancel := context.WithTimeout(ctx, askShardsFor)
	defer cancel()
	survey.Detail = func(r *alert.ForeignRoute, taken []route.Addr) {
		r.Upstreams, r.Drawn = judge.UpstreamsOf(r.Stray.Customer.Origin), judge.Tracked(r.Stray.Prefix)
		if len(taken) < mostTargets {
			r.Target = s.target(asking, r.Stray, taken, imported)
		}
	}
	_, err = s.ChangeAlerts(ctx, func(_ route.Time, state *alert.State) error {
		state.FollowForeign(cfg, survey)
		return nil
	})
	return err
}

// target passes over the addresses that an import tracks. It notes each that it has asked about.
func (s *sentry) target(ctx context.Context, stray foreign.Stray, taken []route.Addr, imported map[route.Addr]bool) (addr route.Addr) {
	for taken = slices.Clip(taken); ; taken = append(taken, addr) {
		ours := false
		s.Peek(func(c *catalog.State) {
			addr = stray.Target(c, taken)
			ours = c.IsTarget(addr)
		})
		if _, asked := imported[addr]; addr.Answers() && !ours && !asked {
			// The page must not wait for a shard, and one that does not answer most likely has no such path.
			res, _ := s.Host.ListPaths(ctx, &api.ListPathsRequest{Filter: &api.PathFilter{Prefix: addr.String()}})
			imported[addr] = slices.ContainsFunc(res.GetPaths(), func(p *api.Path) bool { return p.GetDestination() == addr.String() })
		}
		if !imported[addr] {
			return addr
		}
	}
}

// judge also returns the upstreams as they are stored.
func (s *sentry) judge(ctx context.Context, cfg alert.Config) (j *foreign.Judge, stored []byte, err error) {
	networks, _, err := s.ReadNetworks(ctx)
	if err != nil {
		return nil, nil, err
	}
	customers := networks.Customers()
	s.Peek(func(c *catalog.State) {
		if is := (basis{c.LabelsEdition(), c.LastEdit(), c.Origins()}); s.watch == nil || is != s.basis || !maps.Equal(customers, s.customers) {
			s.watch, s.basis, s.customers = foreign.NewWatch(c, customers), is, customers
		}
		stored = c.Setting(upstreamsKey)
	})
	j = &foreign.Judge{Watch: s.watch, Own: networks.Own, Expected: map[route.ASN]foreign.Expected{}}
	for _, e := range cfg.Expected {
		j.Expected[e.AS] = e
	}
	if stored != nil {
		err = codec.Unmarshal(stored, &j.Learnt)
	}
	return j, stored, err
}

// Disputed returns a test for the prefixes that have a foreign route which an alert tells of, or is about to. It is nil if there can be none.
func (d *Desk) Disputed(ctx context.Context) (func(netip.Prefix) bool, error) {
	state, now, err := d.ReadAlerts(ctx)
	if err != nil || !d.mayBeForeign(ctx, state) {
		return nil, err
	}
	judge, _, err := (&sentry{Desk: d}).judge(ctx, d.config())
	if err != nil {
		return nil, err
	}
	routes := d.Host.Survey(ctx, judge.Survey(now)).Routes
	judge.Learn(routes, state.Accuses, now)
	disputed := state.Disputed(d.config(), judge.Strays(routes))
	return func(prefix netip.Prefix) bool {
		_, watched := judge.Of(prefix)
		return watched && disputed(prefix)
	}, nil
}

// mayBeForeign spares a cluster with no BMP the reading of its customers.
func (d *Desk) mayBeForeign(ctx context.Context, state *alert.State) bool {
	return len(state.FiringForeign()) > 0 || len(d.Host.Survey(ctx, &asn.Survey{}).Routers) > 0
}

// aim brings the alerts' destinations in line with their targets. One entry changes those and the record of them,
// so none is left behind by a failover, and none that a person has removed comes back.
func (s *sentry) aim(ctx context.Context) error {
	stored, _, err := s.Setting(ctx, catalog.AlertKey)
	var had, wanted []string
	if err == nil && stored != nil {
		err = codec.Unmarshal(stored, &had)
	}
	state, _, errAlerts := s.ReadAlerts(ctx)
	if err = errors.Join(err, errAlerts); err != nil {
		return err
	}
	req := &api.UpdateDestinationsRequest{}
	for _, r := range state.ForeignRoutes() {
		if address := r.Target.String(); r.Probed() && !slices.Contains(wanted, address) {
			if wanted = append(wanted, address); !slices.Contains(had, address) {
				labels := catalog.TargetLabels(r.Stray.Prefix, r.Stray.Customer.Labels)
				if wire.CheckLabels(labels) != nil { // the customer's were as many or as long as may be
					labels = catalog.TargetLabels(r.Stray.Prefix, nil)
				}
				req.Add = append(req.Add, &api.Destination{Address: address, Labels: labels})
			}
		}
	}
	req.Remove = slices.DeleteFunc(had, func(address string) bool { return slices.Contains(wanted, address) })
	if len(req.Add)+len(req.Remove) == 0 {
		return nil
	}
	guard := catalog.GuardOf(catalog.AlertKey, stored)
	guard.Step = &catalog.Swap{Key: catalog.AlertKey, Old: stored}
	guard.Step.New, _ = codec.Marshal(wanted) // plain data always encodes
	_, err = s.Host.UpdateDestinations(listsync.Guarded(ctx, guard), req)
	return err
}
