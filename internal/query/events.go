package query

import (
	"context"
	"math"
	"slices"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/asn"
	"changewatch.dev/changewatch/internal/catalog"
	"changewatch.dev/changewatch/internal/event"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/wire"
)

const (
	usualEvents = 100
	mostEvents  = 1000
	// mostEventsScanned ends a page for which a filter finds few events.
	mostEventsScanned = 4000
)

// shown reports whether clients may hear of an event.
func shown(e *event.Event) bool { return e != nil && e.Opened != 0 }

// resolve follows merges. It returns nil if there is no such event.
func resolve(book *event.Book, id event.ID) *event.Event {
	e := book.Get(id)
	for e != nil && e.Status == event.Merged {
		e = book.Get(e.Into)
	}
	return e
}

func (a *answer) findEvent(id uint64) (e *event.Event, err error) {
	err = a.catalog(func(c *catalog.State) { e = resolve(c.Events(), event.ID(id)) })
	if err == nil && !shown(e) {
		return nil, notFound("there is no event %d", id)
	}
	return e, err
}

func eventMessage(e *event.Event, origins *asn.Table) *api.Event {
	out := &api.Event{
		Id: uint64(e.ID), Status: api.EventStatus(e.Status), Round: uint32(e.Round), MergedInto: uint64(e.Into),
		FirstSeen: wire.Stamp(e.FirstSeen), BeganAt: wire.Stamp(e.Began), OpenedAt: wire.Stamp(e.Opened), ClosedAt: wire.Stamp(e.Closed),
	}
	for _, addr := range e.Suspects {
		out.Suspects = append(out.Suspects, &api.Suspect{Address: addr.String(), Asn: uint32(origins.Of(addr))})
	}
	return out
}

// ListEvents returns a page of events, newest first.
func (s *Service) ListEvents(ctx context.Context, req *api.ListEventsRequest) (*api.ListEventsResponse, error) {
	size, err := pageSize(req.GetPageSize(), usualEvents, mostEvents)
	if err != nil {
		return nil, err
	}
	f, err := parseFilter(req.GetFilter())
	if err != nil {
		return nil, err
	}
	a, res := s.begin(ctx), &api.ListEventsResponse{}
	rest, err := a.candidates(req)
	if err != nil {
		return nil, err
	}
	least := req.GetMinPaths()
	if !f.empty() {
		least = max(least, 1)
	}
	for scanned := 0; len(rest) > 0 && len(res.Events) < size && scanned < mostEventsScanned; {
		n := size
		if least > 0 {
			n = mostEvents
		}
		events, err := a.tallied(rest[:min(n, len(rest))], f)
		if err != nil {
			return nil, err
		}
		for _, e := range events {
			if len(res.Events) == size {
				break
			}
			if rest, scanned = rest[1:], scanned+1; e.GetTally().GetReported() >= least {
				res.Events = append(res.Events, e)
			}
		}
	}
	if len(rest) > 0 {
		res.NextPageToken = token(rest[0].ID)
	} else if len(res.Events) == 0 && (!f.empty() || req.GetCoverage()) {
		if res.Coverage, err = a.coverage(f); err != nil {
			return nil, err
		}
	}
	res.AsOf = a.asOf()
	return res, nil
}

// candidates returns the events that pass the tests which need no shard, newest first.
func (a *answer) candidates(req *api.ListEventsRequest) (events []*event.Event, err error) {
	newest := event.ID(math.MaxUint64)
	if err := parseToken(req.GetPageToken(), &newest); err != nil {
		return nil, err
	}
	if err := a.catalog(func(c *catalog.State) { events = c.Events().All() }); err != nil {
		return nil, err
	}
	since, until := instant(req.GetSince()), instant(req.GetUntil())
	events = slices.DeleteFunc(events, func(e *event.Event) bool {
		return !shown(e) || e.Status == event.Merged || e.ID > newest ||
			len(req.GetStatuses()) > 0 && !slices.Contains(req.GetStatuses(), api.EventStatus(e.Status)) ||
			e.Closed != 0 && e.Closed < since || until != 0 && e.FirstSeen >= until
	})
	slices.Reverse(events)
	return events, nil
}

// GetEvent returns one event.
func (s *Service) GetEvent(ctx context.Context, req *api.GetEventRequest) (*api.GetEventResponse, error) {
	a := s.begin(ctx)
	e, err := a.findEvent(req.GetId())
	if err != nil {
		return nil, err
	}
	sums, err := a.sums([]*event.Event{e}, filter{})
	if err != nil {
		return nil, err
	}
	first := e.Example
	res := &api.GetEventResponse{Event: eventMessage(e, a.origins()), Example: &api.Change{
		VantagePoint: string(first.VP), Destination: first.Dest.String(), Fate: api.Fate_FATE_IN_EVENT, EventId: uint64(e.ID), OwnFlow: true,
		Route: wire.Route(route.Trace{Route: first.New, At: first.At}), Previous: wire.Route(route.Trace{Route: first.Old}),
		Zones: wire.Zones(route.Diff(first.Old, first.New)),
	}}
	res.Event.Tally = sums[0].message()
	// A lead that was added a moment ago is not yet one that the event accounts for.
	for _, lead := range e.Leads[:len(e.Leads)-sums[0].Unfollowed] {
		if lead.Only == "" {
			res.Leads = append(res.Leads, lead.Hop.String())
		}
	}
	if req.GetTop() > 0 {
		if err := a.rank(e, int(req.GetTop()), res); err != nil {
			return nil, err
		}
	}
	res.AsOf = a.asOf()
	return res, nil
}
