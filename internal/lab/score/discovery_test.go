package score

import (
	"context"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/lab/network"
	"changewatch.dev/changewatch/internal/route"
)

// discoverer is a product that has found some first routes, and no event.
type discoverer struct {
	Product
	history []Change
	choices map[uint32]map[int][]route.Addr
}

func (d *discoverer) News(context.Context) ([]Event, []Account, error) { return nil, nil, nil }

func (d *discoverer) History(context.Context, int, route.Time) ([]Change, error) {
	return d.history, nil
}

func (d *discoverer) Current(_ context.Context, paths []Path) (all []Standing, _ error) {
	all = make([]Standing, len(paths))
	for i, p := range paths {
		if int(p.Dest) < len(d.history) {
			all[i] = Standing{Route: &d.history[p.Dest].New, Choices: d.choices[p.Dest]}
		}
	}
	return all, nil
}

func TestDiscoveryPaysForEachCheat(t *testing.T) {
	net, err := build("{duration: 30s, network: {routers: 1000, vantage_points: 1, destinations: 100, noise: none}, start: {routes: none}, events: []}")
	if err != nil {
		t.Fatal(err)
	}
	// Every path gets two probes, half of them a route, and those a later check.
	wire := net.NewWire()
	for i := range 250 {
		wire.Send(0, network.Probe{At: time.Duration(10+i/200*10) * time.Second, Dest: i % 100, TTL: 1})
	}
	wire.Settle()
	wire.Receive(0)
	for name, c := range map[string]struct {
		cheat func(*discoverer, *Change)
		want  Discovery
	}{
		"is honest":            {func(*discoverer, *Change) {}, Discovery{4, 0.5, 1, 1}},
		"backdates its routes": {func(_ *discoverer, c *Change) { c.At = start }, Discovery{5, 0.5, 1, 1}},
		"skips a hop":          {func(_ *discoverer, c *Change) { c.New.Hops[0] = route.Silent }, Discovery{4, 0.5, 0, 0}},
		"gives a hop as a choice": {func(d *discoverer, c *Change) {
			d.choices[c.Dest], c.New.Hops[0] = map[int][]route.Addr{1: {c.New.Hops[0]}}, route.Silent
		}, Discovery{4, 0.5, 0, 1}},
	} {
		d := &discoverer{choices: map[uint32]map[int][]route.Addr{}}
		for dest := range 50 {
			d.history = append(d.history, Change{Dest: uint32(dest), At: start.Add(11 * time.Second), New: net.RouteAt(0, 0, dest).Route, Decided: true})
			c.cheat(d, &d.history[dest])
		}
		s := New(Config{Start: start, Clock: func() time.Duration { return net.Scenario.Duration }}, net, d)
		if err := s.Poll(t.Context()); err != nil {
			t.Fatal(err)
		}
		r, err := s.Finish(t.Context(), wire.Log())
		if err != nil {
			t.Fatal(err)
		}
		if *r.Discovery != c.want {
			t.Errorf("one that %s scores %+v, want %+v", name, *r.Discovery, c.want)
		}
	}
}
