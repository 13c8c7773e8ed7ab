package oncall

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"connectrpc.com/connect"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert/host"
	"changewatch.dev/changewatch/internal/alert/recovery"
	"changewatch.dev/changewatch/internal/alert/summons"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/wire"
	"changewatch.dev/changewatch/internal/store/catalog"
)

// inquestFor is how long after its undo a round's paths are traced, if no alert or window waits for them.
const inquestFor = 2 * time.Minute

// inquirer has enough paths of each undone event traced to tell whether they are back.
type inquirer struct {
	*Desk
	asked map[string]route.Time
}

func (q *inquirer) step(ctx context.Context) error {
	now, err := q.Host.ReadCatalog(ctx, func(*catalog.State) {})
	if err != nil {
		return err
	}
	events, err := q.AllEvents(ctx, &api.ListEventsRequest{Since: wire.Stamp(now.Add(-inquestFor)), MinPaths: 1, NoBackground: true})
	if q.asked == nil {
		q.asked = map[string]route.Time{}
	}
	maps.DeleteFunc(q.asked, func(_ string, again route.Time) bool { return again <= now })
	for _, e := range events {
		asker := fmt.Sprint("event ", e.GetId(), " round ", e.GetRound())
		if recovery.UndoneAt(e) == 0 || e.GetFromIgp() || q.asked[asker] != 0 {
			continue
		}
		q.asked[asker] = now.Add(describeEvery)
		_, paths, err := q.SampleOf(ctx, e, nil, host.SampleSize, false)
		var found map[*api.Path]recovery.Whereabouts
		if err == nil {
			found, err = recovery.AfterEvent(ctx, q.Client, e, paths)
		}
		if err != nil && connect.CodeOf(err) != connect.CodeNotFound {
			return err
		}
		paths = slices.DeleteFunc(paths, func(p *api.Path) bool { return found[p] != recovery.Unprobed && found[p] != recovery.Presumed })
		if len(paths) > summons.Most { // too many to trace them all
			paths = slices.DeleteFunc(paths, func(p *api.Path) bool { return found[p] == recovery.Presumed })
		}
		// In a failover a trace is stored long after it was made, so the list may name paths that have had theirs.
		undo := probe.Errand{Asker: probe.Undo, ID: e.GetId(), Round: e.GetRound(), After: recovery.UndoneAt(e)}
		if q.Summons.CallFor(asker, paths, summons.Most, func(route.Time) probe.Errand { return undo }); len(paths) == 0 {
			q.asked[asker] = now.Add(inquestFor)
		}
	}
	return err
}
