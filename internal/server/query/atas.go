package query

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/asn"
	"changewatch.dev/changewatch/internal/server/wire"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/event"
)

// hitsOrAtAS is hits, except that an event in the filter's AS or at its border counts with the paths to any origin.
func (a *answer) hitsOrAtAS(events []*event.Event, q search) ([]*api.Event, error) {
	var there, elsewhere []*event.Event
	var networks []byte
	a.store.Catalog(func(c *catalog.State) { networks = c.Setting(catalog.NetworksKey) })
	within, err := hopsOfAS(q.filter.AS, a.origins(), networks)
	if err != nil {
		return nil, err
	}
	for _, e := range events {
		if q.atAS(e, within) {
			there = append(there, e)
		} else {
			elsewhere = append(elsewhere, e)
		}
	}
	out, err := a.hits(elsewhere, q)
	if err != nil || len(there) == 0 {
		return out, err
	}
	q.filter.AS = 0
	more, err := a.hits(there, q)
	for _, e := range more {
		e.AtAsn, out = true, append(out, e)
	}
	slices.SortFunc(out, func(a, b *api.Event) int { return cmp.Compare(b.GetId(), a.GetId()) })
	return out, err
}

// hopsOfAS returns a test for the addresses that an AS announces, or that the table of networks gives it.
func hopsOfAS(as route.ASN, origins *asn.Table, networks []byte) (func(route.Addr) bool, error) {
	var table api.SetNetworksRequest
	err := proto.Unmarshal(networks, &table)
	told := map[route.Addr]bool{}
	for _, n := range table.GetNetworks() {
		for _, text := range n.GetAddresses() {
			addr, _ := wire.ParseAddr(text) // it was checked before it was stored
			told[addr] = n.GetAsn() == uint32(as)
		}
	}
	return func(hop route.Addr) bool { return told[hop] || origins.Of(hop) == as }, err
}

// atAS reports whether some round in the span of time was, or may have been, in the filter's AS or at its border.
func (q search) atAS(e *event.Event, within func(route.Addr) bool) bool {
	for number := e.Round - len(e.Rounds); number <= e.Round; number++ {
		r, _ := e.RoundOf(number)
		c := r.Cause
		there := slices.Contains(c.ASes, q.filter.AS) || slices.ContainsFunc(c.Ends, within) || !c.Sure && slices.ContainsFunc(r.Suspects, within)
		if there && r.Opened != 0 && q.spans(r.Began, r.Closed) {
			return true
		}
	}
	return false
}
