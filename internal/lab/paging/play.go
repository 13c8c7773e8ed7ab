package paging

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/wire"
)

const (
	hold = 30 * time.Second
	// moved is the rule on events, beside which each customer has one on outages, by its name. renamed is added to all by RenameRules.
	moved, renamed = "moved", "-renamed"
	// first is always a receiver, and later from AddWebhook on.
	first, later = "first", "later"
	// calm lets the probes confirm imported routes before the story begins.
	calm = 30 * time.Second
)

// Record is what the product said during a story.
type Record struct {
	Began time.Time
	// Notices are those of the first webhook, and Later those of the one that was added.
	Notices, Later []*api.Notice
	// DarkMinutes are by customer, as the report has them at the end.
	DarkMinutes map[string]float64
}

type play struct {
	*cluster
	*network
	pager *Pager
	// began is in Unix nanoseconds.
	began atomic.Int64
}

// Play must be called in a bubble of testing/synctest. The story is seeded, but the order in which goroutines run is not.
func Play(ctx context.Context, s *Story, pager *Pager, dir string, log *slog.Logger) (_ *Record, err error) {
	time.Sleep(time.Until(time.Date(2030, 1, 1, 12, 0, 0, 0, time.UTC))) // a bubble's clock starts before any release
	p, secret := &play{network: newNetwork(s), pager: pager}, filepath.Join(dir, "secret")
	p.began.Store(time.Now().Add(time.Hour).UnixNano())
	if err := os.WriteFile(secret, []byte(base64.StdEncoding.EncodeToString(make([]byte, 32))), 0o600); err != nil {
		return nil, err
	}
	alerts := alert.Config{
		Hold: new(hold), Rules: []alert.Rule{{Name: moved, MinPaths: 80}},
		Receivers: []alert.Receiver{{Name: first, Webhook: pager.URL + "/" + first, SecretFile: secret}},
	}
	for _, c := range s.Customers {
		alerts.Rules = append(alerts.Rules, alert.Rule{Name: c.name(), Labels: map[string]string{"customer": c.name()}, MinUnreachable: 1})
	}
	ctx, cancel := context.WithCancel(ctx)
	p.cluster, err = newCluster(ctx, dir, s.Servers, alerts, log)
	defer func() {
		cancel()
		err = errors.Join(err, p.wait())
	}()
	for _, step := range []func(context.Context) error{p.describe, p.learnRoutes, p.planWork, p.tell} {
		if err == nil {
			err = step(ctx)
		}
	}
	if err != nil {
		return nil, err
	}
	return p.record(ctx)
}

func (p *play) elapsed() time.Duration { return time.Since(time.Unix(0, p.began.Load())) }

func (p *play) sleepUntil(at time.Duration) { time.Sleep(at - p.elapsed()) }

func failure[T any](_ T, err error) error { return err }

// describe tells the cluster of the network, as an operator would.
func (p *play) describe(ctx context.Context) error {
	vps, dests, watchlist := &api.SetVantagePointsRequest{}, &api.UpdateDestinationsRequest{}, &api.SetWatchlistRequest{}
	origins := &api.SetOriginsRequest{Origins: []*api.Origin{{Prefix: "198.18.0.0/16", Asn: ownAS}}}
	networks := &api.SetNetworksRequest{Networks: []*api.Network{{Asn: ownAS, Relation: api.Relation_RELATION_OWN}}}
	for site := range sites {
		vps.Names = append(vps.Names, string(vantagePoint(site)))
	}
	for _, c := range p.Customers {
		for i := range c.Hosts {
			dests.Add = append(dests.Add, &api.Destination{Address: c.host(i).String(), Labels: map[string]string{"customer": c.name()}})
		}
		origins.Origins = append(origins.Origins, &api.Origin{Prefix: c.address(0).String() + "/24", Asn: c.asn()})
		networks.Networks = append(networks.Networks, &api.Network{Asn: c.asn(), Relation: api.Relation_RELATION_CUSTOMER})
		if c.Listed {
			watchlist.Rows = append(watchlist.Rows, &api.WatchlistRow{Destinations: "customer=" + c.name(), Interval: durationpb.New(20 * time.Second)})
		}
	}
	err := errors.Join(failure(p.SetVantagePoints(ctx, vps)), failure(p.UpdateDestinations(ctx, dests)), failure(p.SetOrigins(ctx, origins)),
		failure(p.SetNetworks(ctx, networks)), failure(p.SetWatchlist(ctx, watchlist)))
	if err != nil || !p.Story.Inventory {
		return err
	}
	return failure(p.SetInventory(ctx, &api.SetInventoryRequest{Interfaces: p.inventory}))
}

// importRoutes imports some customers' routes as they were at one time, under another date.
func (p *play) importRoutes(ctx context.Context, of func(Customer) bool, asAt time.Duration, dated time.Time) error {
	req := &api.ImportRequest{}
	for _, c := range p.Customers {
		for i := 0; i < sites*c.Hosts && of(c); i++ {
			site, host := i%sites, i/sites
			r := p.way(site, c, host, asAt)
			r.Hops = r.Hops[:min(len(r.Hops), 12)]
			req.Records = append(req.Records, wire.Record(route.Record{VP: vantagePoint(site), Dest: c.host(host), Trace: route.Trace{Route: r, At: route.TimeOf(dated)}, OwnFlow: true}))
		}
	}
	if len(req.Records) == 0 {
		return nil
	}
	return failure(p.Import(ctx, req))
}

func (p *play) learnRoutes(ctx context.Context) error {
	if err := p.importRoutes(ctx, func(c Customer) bool { return c.Imported }, -1, time.Now().Add(-time.Hour)); err != nil {
		return err
	}
	for site := range sites {
		p.probe(ctx, &port{network: p.network, site: site, elapsed: p.elapsed})
	}
	for range 60 {
		time.Sleep(5 * time.Second)
		list, err := p.ListPaths(ctx, &api.ListPathsRequest{Routes: true, PageSize: 10_000})
		if err == nil && !slices.ContainsFunc(list.GetPaths(), func(path *api.Path) bool { return path.GetRoute().GetMeasuredAt() == nil }) {
			p.began.Store(time.Now().Add(calm).UnixNano())
			return nil
		}
	}
	return errors.New("the routes were not discovered in five minutes")
}

func windowName(fault int) string { return fmt.Sprint("work-", fault) }

func (p *play) planWork(ctx context.Context) (err error) {
	began := time.Unix(0, p.began.Load())
	for i, f := range p.Faults {
		if f.Window == nil {
			continue
		}
		ends := [2]string{coreOf(f.At), borderAt(f.At)}
		if f.Kind == Port {
			ends = [2]string{borderAt(p.Customers[f.At].Border), p.Customers[f.At].edge()}
		}
		err = errors.Join(err, failure(p.SetWindow(ctx, &api.SetWindowRequest{Window: &api.Window{
			Name: windowName(i), Start: timestamppb.New(began.Add(f.Window.From)), End: timestamppb.New(began.Add(f.Window.To)),
			Hops: []string{p.ports[ends].String()}, AllowUnreachable: !f.Strict,
		}})))
	}
	return err
}

// tell plays the story, and goes on until no alert is open or one has outlasted it.
func (p *play) tell(ctx context.Context) error {
	for _, u := range p.Upsets {
		p.sleepUntil(u.At)
		if err := p.upset(ctx, u.Act); err != nil {
			return fmt.Errorf("%s: %w", u.Act, err)
		}
	}
	p.sleepUntil(p.end() + lateNotice)
	for p.elapsed() <= p.end()+closeWithin && len(openAfter(p.pager.notices(first))) > 0 {
		time.Sleep(5 * time.Second)
	}
	return nil
}

func (p *play) upset(ctx context.Context, act Act) error {
	alerts := p.alerts
	switch act {
	case Crash:
		address := p.crash()
		time.Sleep(downtime)
		return p.start(ctx, address)
	case Restore:
		return p.restore(ctx)
	case ImportTruth:
		return p.importRoutes(ctx, p.Faults[0].concerns, p.elapsed()-5*time.Second, time.Now().Add(-5*time.Second))
	case ImportStale:
		return p.importRoutes(ctx, p.Faults[0].concerns, -1, time.Now())
	case Remove:
		for _, c := range p.Customers {
			if !slices.ContainsFunc(p.Faults, func(f Fault) bool { return f.concerns(c) }) {
				return failure(p.UpdateDestinations(ctx, &api.UpdateDestinationsRequest{Remove: []string{c.host(c.Hosts - 1).String()}}))
			}
		}
	case RenameRules:
		alerts.Rules = slices.Clone(alerts.Rules)
		for i := range alerts.Rules {
			alerts.Rules[i].Name += renamed
		}
	case AddWebhook:
		alerts.Receivers = []alert.Receiver{alerts.Receivers[0], {Name: later, Webhook: p.pager.URL + "/" + later, SecretFile: alerts.Receivers[0].SecretFile}}
	}
	return p.reload(alerts)
}

func (p *play) record(ctx context.Context) (*Record, error) {
	r := &Record{Began: time.Unix(0, p.began.Load()), Notices: p.pager.notices(first), Later: p.pager.notices(later), DarkMinutes: map[string]float64{}}
	report, err := p.GetSummary(ctx, &api.GetSummaryRequest{Since: timestamppb.New(r.Began), By: api.Grouping_GROUPING_LABEL, LabelKey: "customer"})
	for _, row := range report.GetRows() {
		r.DarkMinutes[strings.TrimPrefix(row.GetName(), "customer=")] = row.GetDarkMinutes()
	}
	return r, err
}
