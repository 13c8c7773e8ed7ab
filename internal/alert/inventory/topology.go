package inventory

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert/host"
	"changewatch.dev/changewatch/internal/igp"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/wire"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/codec"
)

// The settings of the IGP's topology, which begin with the third cluster version. The large one changes only with the network.
const (
	// TopologyKey has an igp.Record, and HeardKey a Heard.
	TopologyKey, HeardKey = "igp/topology", "igp/heard"
	// DisagreementKey has a sentence, while routes speak against the topology.
	DisagreementKey = "igp/disagreement"
)

// Heard says who last gave the topology.
type Heard struct {
	Source   string        `cbor:"1,keyasint"`
	At       route.Time    `cbor:"2,keyasint"`
	FreshFor time.Duration `cbor:"3,keyasint"`
}

// Stale reports whether it is too long ago.
func (h Heard) Stale(now route.Time) bool { return now.Sub(h.At) > h.FreshFor }

// IGP is the topology as it stands. Its Map is nil if there is none.
type IGP struct {
	Map *igp.Map
	Heard
	Disagreement string
	Now          route.Time
}

// SetAside returns why nothing is inferred from the topology, or nothing.
func (g IGP) SetAside() string {
	if g.Map != nil && g.Stale(g.Now) {
		return fmt.Sprintf("it was last given %s ago, by %s, and is good for %s", g.Now.Sub(g.At).Round(time.Second), cmp.Or(g.Source, "a write that failed"), g.FreshFor)
	}
	return g.Disagreement
}

// InForce returns the map, or nil if there is none to go by.
func (g IGP) InForce() *igp.Map {
	if g.SetAside() != "" {
		return nil
	}
	return g.Map
}

// drawn remembers the map of one record and inventory.
type drawn struct {
	mu                sync.Mutex
	record, inventory []byte
	*igp.Map
}

// igpIn returns what decodes the topology once the catalog has been let go.
func (d *Book) igpIn(c *catalog.State) func(now route.Time) (IGP, error) {
	record, heard, disagreement, names := c.Setting(TopologyKey), c.Setting(HeardKey), c.Setting(DisagreementKey), c.Setting(inventoryKey)
	return func(now route.Time) (g IGP, err error) {
		if len(record) == 0 {
			return IGP{Now: now}, nil
		}
		g = IGP{Disagreement: string(disagreement), Now: now}
		_ = codec.Unmarshal(heard, &g.Heard) // without it, the topology is stale
		g.Map, err = d.draw(record, names)
		return g, err
	}
}

func (d *Book) draw(record, names []byte) (*igp.Map, error) {
	last := &d.drawn
	last.mu.Lock()
	defer last.mu.Unlock()
	if !bytes.Equal(last.record, record) || !bytes.Equal(last.inventory, names) {
		var r igp.Record
		inv, err := d.inventory.Of(names, decodeInventory)
		if err = cmp.Or(err, codec.Unmarshal(record, &r)); err != nil {
			return nil, err
		}
		last.record, last.inventory, last.Map = record, names, igp.NewMap(r, inv.Inventory)
	}
	return last.Map, nil
}

// ReadIGP returns the topology as it stands now.
func (d *Book) ReadIGP(ctx context.Context) (IGP, error) {
	var decode func(route.Time) (IGP, error)
	now, err := d.Host.ReadCatalog(ctx, func(c *catalog.State) { decode = d.igpIn(c) })
	if err != nil {
		return IGP{}, err
	}
	return decode(now)
}

// PeekIGP is ReadIGP for this server's own copy, which may be old, and is judged by the time of its last entry.
// It has no map if that cannot be decoded.
func (d *Book) PeekIGP() IGP {
	var decode func(route.Time) (IGP, error)
	var now route.Time
	d.Peek(func(c *catalog.State) { decode, now = d.igpIn(c), c.Now() })
	g, _ := decode(now)
	return g
}

// Steps returns how many paths take each step that ends at one of a map's routers. A count that was kept would lack acknowledged routes.
func (d *Book) Steps(ctx context.Context, m *igp.Map) (igp.Steps, error) {
	return d.Host.CountSteps(ctx, m.Hops())
}

// HiddenAt returns the steps that cross some hops unseen, by the topology.
func (d *Book) HiddenAt(ctx context.Context, hops []route.Addr) (route.Crossings, error) {
	if m := d.PeekIGP().Map; m == nil || len(m.At(hops)) == 0 {
		return nil, nil
	}
	g, err := d.ReadIGP(ctx)
	m := g.InForce()
	if m == nil {
		return nil, err
	}
	steps, err := d.Steps(ctx, m)
	return m.Crossings(steps, m.At(hops)), err
}

// AddHiddenHops gives an answer about a path's present route the routers that this does not show.
func (d *Book) AddHiddenHops(ctx context.Context, res *api.GetRouteResponse) error {
	if d.PeekIGP().Map == nil || res.GetRoute() == nil || res.GetStaleness() == api.Staleness_STALENESS_PAST {
		return nil
	}
	g, err := d.ReadIGP(ctx)
	m := g.InForce()
	if m == nil {
		return err
	}
	for i, step := range host.HopsOf(res.GetRoute()).Steps() {
		for _, hop := range m.Between(step) {
			out := &api.HiddenHop{BeforeTtl: uint32(i + 1), Router: hop.Router, Share: hop.Share}
			if res.HiddenHops = append(res.HiddenHops, out); hop.Addr.Answers() {
				out.Address = hop.Addr.String()
			}
		}
	}
	return nil
}

// GetTopology returns it, with how it stands.
func (d *Book) GetTopology(ctx context.Context, _ *api.GetTopologyRequest) (*api.GetTopologyResponse, error) {
	g, err := d.ReadIGP(ctx)
	if err != nil {
		return nil, err
	}
	res := &api.GetTopologyResponse{AsOf: wire.Stamp(g.Now), Source: g.Source, HeardAt: wire.Stamp(g.At), SetAside: g.SetAside()}
	if g.Map != nil {
		res.Topology = wire.Topology(g.Map.Topology)
		for _, gone := range g.Map.Gone {
			res.Gone = append(res.Gone, &api.GoneLink{Link: wire.TopologyLink(gone.Link), LeftAt: wire.Stamp(gone.At)})
		}
	}
	return res, nil
}
