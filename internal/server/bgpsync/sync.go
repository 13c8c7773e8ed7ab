// Package bgpsync keeps the destinations and origins in line with a BGP table.
//
// A sync first records what it means the cluster to have, and then sends what that lacks. So one that is cut short is
// finished by the next, one that is sent twice changes nothing more, and no part of one lands after a later one has begun,
// or after anyone else has changed the origins.
package bgpsync

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/asn"
	"changewatch.dev/changewatch/internal/server/listsync"
	"changewatch.dev/changewatch/internal/server/query"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/codec"
	"changewatch.dev/changewatch/internal/store/target"
)

const (
	key = catalog.SyncKey

	defaultCap, largestCap = 250_000, 2_000_000
	defaultKeep            = 24 * time.Hour
	// readAtOnce is how many destinations are looked up in one hold of the catalog.
	readAtOnce = 8192
)

// Host is the server that syncs.
type Host interface {
	listsync.Host
	ListNetworks(context.Context, *api.ListNetworksRequest) (*api.ListNetworksResponse, error)
	// Disputed returns a test for the prefixes that have a foreign route, or nil.
	Disputed(context.Context) (func(netip.Prefix) bool, error)
	// Replies says what the destinations that have routes do with probes.
	Replies(context.Context) (map[route.Addr]query.Response, error)
}

// record is what the catalog remembers of the last sync.
type record struct {
	Entries []entry `cbor:"1,keyasint,omitempty"`
	// Going are destinations that may be still to remove.
	Going []netip.Prefix `cbor:"2,keyasint,omitempty"`
	Cap   int            `cbor:"3,keyasint"`
	// Sizes are the table's prefixes in IPv4 and IPv6.
	Sizes [2]int `cbor:"4,keyasint"`
	// Held are kept in the origins for now, and Own are the origins of own space that syncs brought. Both are in order.
	Held []withdrawal   `cbor:"5,keyasint,omitempty"`
	Own  []netip.Prefix `cbor:"6,keyasint,omitempty"`
	// Load names the load of the origins to which Own was added.
	Load string `cbor:"7,keyasint,omitempty"`
}

// entry is a prefix that syncs track.
type entry struct {
	Prefix netip.Prefix `cbor:"1,keyasint"`
	Target route.Addr   `cbor:"2,keyasint"`
	// Trial is tracked beside a silent target, and Tried counts such addresses.
	Trial route.Addr `cbor:"3,keyasint,omitzero"`
	Tried int        `cbor:"4,keyasint,omitempty"`
	// Withdrawn is when it was found to have left the table.
	Withdrawn route.Time `cbor:"5,keyasint,omitempty"`
	// Labels are on their way to a new target.
	Labels map[string]string `cbor:"6,keyasint,omitzero"`
}

// rows returns the entry's destinations as they are listed, the target first.
func (e entry) rows() []netip.Prefix {
	rows := []netip.Prefix{netip.PrefixFrom(e.Target.IP(), e.Prefix.Bits())}
	if e.Trial.Answers() {
		rows = append(rows, netip.PrefixFrom(e.Trial.IP(), e.Prefix.Bits()))
	}
	return rows
}

// cluster is what a sync starts from.
type cluster struct {
	record
	stored []byte
	now    route.Time
	common []route.Addr
	// atEach are not common, but were added at every vantage point by name.
	atEach   []route.Addr
	excluded []netip.Prefix
	origins  *asn.Table
	// load changes whenever anyone else replaces the origins.
	load string
	// listed are the record's destinations that the cluster has from syncs, with the labels that those gave.
	listed   map[route.Addr]listing
	replies  map[route.Addr]query.Response
	networks []*api.Network
	disputed func(netip.Prefix) bool
}

type listing struct {
	prefix netip.Prefix
	labels map[string]string
	// shared says that a person or the list wants it at every vantage point too.
	shared bool
}

func read(ctx context.Context, host Host) (c cluster, err error) {
	networks, err := host.ListNetworks(ctx, &api.ListNetworksRequest{})
	if err == nil {
		c.disputed, err = host.Disputed(ctx)
	}
	if c.networks = networks.GetNetworks(); err != nil {
		return c, err
	}
	c.now, err = host.ReadCatalog(ctx, func(cat *catalog.State) {
		c.stored, c.common, c.excluded, c.origins = cat.Setting(key), cat.Common(), cat.Rules().Excluded, cat.Origins()
		c.load, c.atEach = loadOf(cat.Setting(catalog.TurnKey)), cat.Wanted().NamedAtEach(cat.VPs())
		if cat.Setting(catalog.AlertKey) != nil {
			c.common = slices.DeleteFunc(slices.Clone(c.common), func(addr route.Addr) bool { return cat.Wanted().Wants(addr).Passing() })
		}
	})
	if err == nil && c.stored != nil {
		err = codec.Unmarshal(c.stored, &c.record)
	}
	if err != nil {
		return c, err
	}
	rows := slices.Clone(c.Going)
	for _, e := range c.Entries {
		rows = append(rows, e.rows()...)
	}
	c.listed = make(map[route.Addr]listing, len(rows))
	for some := range slices.Chunk(rows, readAtOnce) {
		_, err := host.ReadCatalog(ctx, func(cat *catalog.State) {
			for _, row := range some {
				addr := route.AddrOf(row.Addr())
				wants := cat.Wanted().Wants(addr)
				if own, found := wants.Latest(target.Sync); found {
					c.listed[addr] = listing{own.Prefix(addr), own.Labels, slices.ContainsFunc(wants, func(w target.Want) bool { return w.By < target.Sync && w.Where.All })}
				}
			}
		})
		if err != nil {
			return c, err
		}
	}
	c.replies, err = host.Replies(ctx)
	return c, err
}

// Run syncs to a table, which stands in for the request's own.
func Run(ctx context.Context, host Host, table *asn.Table, req *api.SyncDestinationsRequest) (*api.SyncDestinationsResponse, error) {
	summary, err := run(ctx, host, table, req)
	if errors.Is(err, catalog.ErrOvertaken) {
		return nil, refuse(connect.CodeUnavailable, "another sync began meanwhile, or the origins were changed: sync again")
	}
	return summary, err
}

func run(ctx context.Context, host Host, table *asn.Table, req *api.SyncDestinationsRequest) (_ *api.SyncDestinationsResponse, err error) {
	if err := listsync.NeedWants(ctx, host); err != nil {
		return nil, err
	}
	if !req.GetDryRun() {
		if ctx, err = takeTurn(ctx, host); err != nil {
			return nil, err
		}
	}
	c, err := read(ctx, host)
	if err != nil {
		return nil, err
	}
	p, err := newPlan(ctx, c, table, req)
	if err != nil {
		return nil, err
	}
	summary := p.summary
	if !req.GetDryRun() {
		err = p.steps().carryOut(ctx, host, summary)
	}
	return summary, err
}

// takeTurn returns a context whose writes land only while what is read from now on still holds.
func takeTurn(ctx context.Context, host Host) (context.Context, error) {
	turn := &catalog.Swap{Key: catalog.TurnKey}
	if _, err := host.ReadCatalog(ctx, func(cat *catalog.State) { turn.Old = cat.Setting(turn.Key) }); err != nil {
		return nil, err
	}
	turn.New = []byte(cmp.Or(loadOf(turn.Old), rand.Text()) + " " + rand.Text())
	out, err := host.Commit(ctx, &catalog.Entry{Swap: turn})
	if err == nil && !out.Swapped {
		err = catalog.ErrOvertaken
	}
	return listsync.Guarded(ctx, catalog.GuardOf(turn.Key, turn.New)), err
}

// loadOf returns the first word of a turn. Each turn hands it on, until a load of the origins clears the setting.
func loadOf(turn []byte) string {
	load, _, _ := strings.Cut(string(turn), " ")
	return load
}

func refuse(code connect.Code, format string, args ...any) error {
	return connect.NewError(code, fmt.Errorf(format, args...))
}
