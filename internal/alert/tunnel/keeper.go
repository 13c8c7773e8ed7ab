package tunnel

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/alert/inventory"
	"changewatch.dev/changewatch/internal/cli/show"
	"changewatch.dev/changewatch/internal/igp"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/event"
)

const (
	// checkEvery is how often a topology that stands is held against the routes.
	checkEvery = 10 * time.Second
	// disagreeFor is how long routes may lag behind a topology, or that behind them.
	disagreeFor = 20 * time.Second
	// awaitedFor is how long events wait for a stale topology. It outlasts a speaker's next try to connect to servers that were down.
	awaitedFor = 3 * time.Minute
	// mostLooks are the hints of one loss, and speaker sets them apart from an operator's.
	mostLooks, speaker = 16, 1
)

// Keeper sets aside a topology that routes speak against, and makes events of the links that leave one.
type Keeper struct {
	*inventory.Book
	// looked is the map that was last held against the routes, at lookedAt, and steps are theirs. They have disagreed since disagreeing, unless that is zero.
	looked                *igp.Map
	steps                 igp.Steps
	lookedAt, disagreeing route.Time
	// The topology that was given at given has been found stale since staleSince, unless that is zero.
	given, staleSince route.Time
	// detours is nil while the topology is set aside.
	detours *igp.Detours
	// hinted has the losses that are news, and at which probes have been sent.
	hinted map[string]bool
}

// Step does both.
func (k *Keeper) Step(ctx context.Context) error {
	if g := k.PeekIGP(); g.Map == nil {
		k.looked, k.disagreeing, k.detours = nil, 0, nil
		if !k.leftBehind() {
			return nil
		}
	}
	g, err := k.ReadIGP(ctx)
	if err != nil {
		return err
	}
	if k.abandoned(g) || g.Map == nil {
		k.Host.Submit(&igp.Docket{}) // it cannot say when a link is back
		k.detours = nil
		return k.look(ctx, &g)
	} else if err := k.look(ctx, &g); err != nil {
		return err
	} else if g.InForce() == nil {
		k.Host.Submit(&igp.Docket{Map: g.Map})
		return nil
	}
	docket := k.detours.Docket(g.Map, g.Now, k.steps)
	docket.Mixed = k.Host.Mixed()
	k.Host.Submit(docket)
	return k.hint(ctx, g)
}

// look holds the topology against the routes, if it has changed or that is due. It goes on without the shards that are silent.
func (k *Keeper) look(ctx context.Context, g *inventory.IGP) (err error) {
	if g.Map == nil {
		return k.check(ctx, g, nil)
	} else if g.Map == k.looked && g.Now.Sub(k.lookedAt) < checkEvery && (k.detours != nil || g.InForce() == nil) {
		return nil
	}
	var steps igp.Steps
	silent := k.Host.Silent(ctx)
	if len(silent) > 0 { // a part of the routes cannot speak against it
		steps, err = k.Host.Without(silent).CountSteps(ctx, g.Map.Hops())
	} else if steps, err = k.Steps(ctx, g.Map); err == nil {
		err = k.check(ctx, g, steps)
	}
	if err != nil {
		return err
	}
	if k.looked, k.lookedAt, k.steps = g.Map, g.Now, steps; g.InForce() == nil {
		k.detours = nil
		return nil
	}
	var open []*event.Event
	k.Peek(func(c *catalog.State) { open = openIn(c) })
	k.detours = cmp.Or(k.detours, &igp.Detours{})
	k.detours.Look(g.Map, g.Now, steps, len(silent) == 0, open)
	return nil
}

func openIn(c *catalog.State) []*event.Event {
	return c.Events().Pick(func(e *event.Event) bool { return e.Loss != nil && e.Status.Live() })
}

// abandoned reports whether a topology has been stale for awaitedFor. It counts from this keeper's first look, so that no stop of the servers ends an event.
func (k *Keeper) abandoned(g inventory.IGP) bool {
	if !g.Stale(g.Now) {
		return false
	} else if k.staleSince == 0 || k.given != g.At {
		k.given, k.staleSince = g.At, g.Now
	}
	return g.Now.Sub(k.staleSince) >= awaitedFor
}

// leftBehind reports whether a topology that was cleared has an open event or a disagreement.
func (k *Keeper) leftBehind() (left bool) {
	k.Peek(func(c *catalog.State) {
		left = c.Setting(inventory.DisagreementKey) != nil || len(openIn(c)) > 0
	})
	return left
}

// hint has probes look, once, where each new loss may show.
func (k *Keeper) hint(ctx context.Context, g inventory.IGP) error {
	hinted := map[string]bool{}
	var hints []event.Hint
	for _, loss := range g.Map.Losses(g.Now) {
		key := fmt.Sprint(loss.At, loss.Links)
		if hinted[key] = true; !k.hinted[key] {
			looks := loss.Looks(k.steps)
			for _, hop := range looks[:min(len(looks), mostLooks)] {
				hints = append(hints, event.Hint{Hops: []route.Addr{hop}, Speaker: speaker})
			}
		}
	}
	for some := range slices.Chunk(hints, mostLooks) {
		if _, err := k.Host.Commit(ctx, &catalog.Entry{Hints: some}); err != nil {
			return err
		}
	}
	k.hinted = hinted
	return nil
}

// check takes a topology back as soon as the routes agree with it.
func (k *Keeper) check(ctx context.Context, g *inventory.IGP, steps igp.Steps) error {
	why, err := k.disagreement(ctx, g.Map, steps)
	if err != nil {
		return err
	}
	if why == "" {
		k.disagreeing = 0
	} else if k.disagreeing == 0 {
		k.disagreeing = g.Now
	}
	if g.Disagreement == "" && g.Now.Sub(k.disagreeing) < disagreeFor {
		why = ""
	}
	if why != g.Disagreement {
		_, err = k.Change(ctx, inventory.DisagreementKey, func(route.Time, []byte) ([]byte, error) { return []byte(why), nil })
	}
	if err == nil {
		g.Disagreement = why
	}
	return err
}

// disagreement goes by current routes alone, since most that an event has moved stay where they were last traced.
func (k *Keeper) disagreement(ctx context.Context, m *igp.Map, steps igp.Steps) (string, error) {
	if m == nil {
		return "", nil
	}
	paths, contradicted := m.Survey(steps)
	all := paths[igp.Direct] + paths[igp.Hidden] + paths[igp.Contradicted]
	if all == 0 {
		return "no route shows two of its routers in a row. Load an inventory that has all their addresses, with prefix lengths", nil
	} else if paths[igp.Contradicted]*strayOneIn <= all {
		return "", nil
	}
	current, example, err := k.Host.CountCurrent(ctx, contradicted)
	if err != nil || current*strayOneIn <= all {
		return "", err
	}
	return fmt.Sprintf("current routes contradict it. Of %s steps between its routers, about %s are on none of its shortest ways, such as that from %s (%s) to %s (%s)",
		show.Number(all), show.Number(current), example.From, m.NameOf(example.From), example.To, m.NameOf(example.To)), nil
}
