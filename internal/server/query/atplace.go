package query

import (
	"cmp"
	"context"
	"slices"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/ports"
	"changewatch.dev/changewatch/internal/store/event"
)

// Places knows the operator's routers and networks.
type Places interface {
	// Presence returns a test of whether a cause is at a hop or, if that is empty, in an AS or at its border.
	Presence(ctx context.Context, hop string, as route.ASN) (func(*api.Cause, ...*api.Suspect) api.Presence, error)
	// HiddenAt returns the steps that cross some hops unseen.
	HiddenAt(ctx context.Context, hops []route.Addr) (route.Crossings, error)
	// PeekPorts returns the inventory as this server has it, without waiting.
	PeekPorts() ports.Inventory
}

type finder func([]*event.Event, search) ([]*api.Event, error)

// finderFor returns what picks a listing's events. One that is at the filter's AS counts with the paths to any origin.
func (a *answer) finderFor(req *api.ListEventsRequest) (finder, error) {
	atAS := req.GetOrAtAsn() && req.GetFilter().GetAsn() != 0
	if !atAS && req.GetHop() == "" {
		return a.hits, nil
	} else if atAS && req.GetHop() != "" {
		return nil, invalid("ask for the events at a hop or at an AS, not both")
	}
	presence, err := a.Places.Presence(a.ctx, req.GetHop(), route.ASN(req.GetFilter().GetAsn()))
	return func(events []*event.Event, q search) (out []*api.Event, err error) {
		var there, elsewhere []*event.Event
		rounds, origins := map[[2]uint64]*api.Presence{}, a.origins()
		for _, e := range events {
			before := len(rounds)
			for _, m := range eventMessage(e, origins).GetRounds() {
				r, _ := e.RoundOf(int(m.GetNumber()))
				if p := presence(m.GetCause(), suspects(r.Suspects, origins)...); p != 0 && q.spans(r.Began, r.Closed) {
					rounds[[2]uint64{uint64(e.ID), uint64(m.GetNumber())}] = &p
				}
			}
			if len(rounds) > before {
				there = append(there, e)
			} else {
				elsewhere = append(elsewhere, e)
			}
		}
		if atAS {
			out, err = a.hits(elsewhere, q)
			q.filter.AS = 0
		}
		if err != nil || len(there) == 0 {
			return out, err
		}
		more, err := a.hits(there, q)
		for _, e := range more {
			e.AtAsn, out = atAS, append(out, e)
			for _, r := range e.GetRounds() {
				r.Presence = rounds[[2]uint64{e.GetId(), uint64(r.GetNumber())}]
			}
		}
		slices.SortFunc(out, func(a, b *api.Event) int { return cmp.Compare(b.GetId(), a.GetId()) })
		return out, err
	}, err
}
