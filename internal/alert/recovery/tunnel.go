package recovery

import (
	"context"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert/host"
	"changewatch.dev/changewatch/internal/server/wire"
)

// inTunnel judges the paths of a round that the IGP's topology gave. They show their old hops on either way, so only the topology can tell.
func inTunnel(ctx context.Context, d *host.Client, e *api.Event, paths []*api.Path) (map[*api.Path]Whereabouts, error) {
	where := map[api.EventStatus]Whereabouts{api.EventStatus_EVENT_STATUS_OPEN: Away, api.EventStatus_EVENT_STATUS_UNDONE: Presumed}[e.GetStatus()]
	found, named := make(map[*api.Path]Whereabouts, len(paths)), make(map[[2]string]*api.Path, len(paths))
	for _, p := range paths {
		found[p], named[[2]string{p.GetVantagePoint(), p.GetDestination()}] = where, p
	}
	if where != Presumed {
		return found, nil
	}
	others, err := d.AllEvents(ctx, &api.ListEventsRequest{Statuses: []api.EventStatus{api.EventStatus_EVENT_STATUS_OPEN}, NoBackground: true})
	for i := 0; i < len(others) && err == nil; i++ {
		if heir := others[i]; inherits(heir, e) {
			err = d.EachAlsoIn(ctx, &api.ListPathsRequest{EventId: heir.GetId(), Round: heir.GetRound()}, paths, func(p *api.Path) {
				if ours := named[[2]string{p.GetVantagePoint(), p.GetDestination()}]; ours != nil {
					found[ours] = Away
				}
			})
		}
	}
	return found, err
}

// inherits reports whether an open event's link was down as a round ended, and was no detour's: it took paths over then, or failed with the round's own.
func inherits(heir, e *api.Event) bool {
	began, closed := wire.Time(heir.GetBeganAt()), wire.Time(e.GetClosedAt())
	return heir.GetFromIgp() && began <= closed &&
		(wire.Time(heir.GetOpenedAt()) >= closed || began == wire.Time(e.GetBeganAt()))
}
