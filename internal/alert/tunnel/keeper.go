package tunnel

import (
	"context"
	"fmt"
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
	// checked is the map that was last held against the routes, at checkedAt. They have disagreed since disagreeing, unless that is zero.
	checked                *igp.Map
	checkedAt, disagreeing route.Time
	// The topology that was given at given has been found stale since staleSince, unless that is zero.
	given, staleSince route.Time
	// weighed has the events of the losses that are news. It is nil for one that has moved no path unseen.
	weighed map[string]*event.Event
}

// Step does both.
func (k *Keeper) Step(ctx context.Context) error {
	if g := k.PeekIGP(); g.Map == nil {
		k.checked, k.disagreeing = nil, 0
		if !k.leftBehind() {
			return nil
		}
	}
	g, err := k.ReadIGP(ctx)
	if err != nil {
		return err
	}
	docket := &igp.Docket{Map: g.Map}
	if k.abandoned(g) {
		docket.Map = nil // it cannot say when a link is back
	}
	defer k.Host.Submit(docket) // events close even while some shard cannot be asked
	if err := k.check(ctx, &g); err != nil || g.InForce() == nil {
		return err
	}
	weighed := map[string]*event.Event{}
	for _, loss := range g.Map.Losses(g.Now) {
		key := fmt.Sprint(loss.At, loss.Links)
		e, known := k.weighed[key]
		if !known {
			if e, err = k.weigh(ctx, g.Map, loss); err != nil {
				return err
			}
		}
		if weighed[key] = e; e != nil {
			docket.Openings = append(docket.Openings, *e)
		}
	}
	k.weighed = weighed
	return nil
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
		left = c.Setting(inventory.DisagreementKey) != nil || len(c.Events().Pick(func(e *event.Event) bool { return e.Loss != nil && e.Status.Live() })) > 0
	})
	return left
}

// weigh has probes look where a loss may show, and returns the event of the paths on which it cannot.
func (k *Keeper) weigh(ctx context.Context, m *igp.Map, loss *igp.Loss) (*event.Event, error) {
	steps, err := k.Steps(ctx, m)
	if err != nil {
		return nil, err
	}
	unseen, looks := loss.Weigh(steps)
	var hints []event.Hint
	for _, hop := range looks[:min(len(looks), mostLooks)] {
		hints = append(hints, event.Hint{Hops: []route.Addr{hop}, Speaker: speaker})
	}
	if len(hints) > 0 {
		_, err = k.Host.Commit(ctx, &catalog.Entry{Hints: hints})
	}
	if err != nil || len(unseen) == 0 {
		return nil, err
	}
	return new(loss.Opening(unseen, steps)), nil
}

// check takes a topology back as soon as the routes agree with it.
func (k *Keeper) check(ctx context.Context, g *inventory.IGP) error {
	if g.Map != nil && g.Map == k.checked && g.Now.Sub(k.checkedAt) < checkEvery {
		return nil
	}
	why, err := k.disagreement(ctx, g.Map)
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
		k.checked, k.checkedAt, g.Disagreement = g.Map, g.Now, why
	}
	return err
}

// disagreement goes by current routes alone, since most that an event has moved stay where they were last traced.
func (k *Keeper) disagreement(ctx context.Context, m *igp.Map) (string, error) {
	if m == nil {
		return "", nil
	}
	steps, err := k.Steps(ctx, m)
	if err != nil {
		return "", err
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
