package demo

import (
	"context"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/cli/show"
	"changewatch.dev/changewatch/internal/lab/stage"
)

// narrator says what the cluster has found, as any client learns it.
type narrator struct {
	*stage.Stage
	told map[uint64]telling
}

// telling is the last thing said about an open event.
type telling struct {
	at                 time.Duration
	reported, verified uint32
}

func (n *narrator) follow(ctx context.Context) {
	for cursor := ""; stage.Sleep(ctx, 200*time.Millisecond); {
		for update, err := range n.Client.Watch(ctx, &api.WatchEventsRequest{Cursor: cursor, Effects: true}) {
			if err != nil {
				break
			}
			cursor = update.Cursor
			for _, e := range update.Events {
				n.tell(e)
			}
		}
	}
}

func (n *narrator) tell(e *api.Event) {
	last, known := n.told[e.Id]
	now := telling{n.Clock(), e.Tally.GetReported(), e.Tally.GetStates()["changed"]}
	switch {
	case e.Status != api.EventStatus_EVENT_STATUS_OPEN:
		if delete(n.told, e.Id); known {
			n.Sayf("cluster: event %d is %s", e.Id, api.Name(e.Status))
		}
		return
	case !known:
		n.Sayf("cluster: event %d opens (%s)", e.Id, show.Where(e))
		last = telling{at: now.at - time.Hour}
		n.told[e.Id] = last
	}
	if now.worthSaying(last) {
		n.told[e.Id] = now
		n.Sayf("cluster: event %d moved %s; %s verified by a probe, %s inferred",
			e.Id, show.Extent(e.Tally), show.Number(now.verified), show.Number(e.Tally.GetStates()["inferred_changed"]))
	}
}

// worthSaying keeps to a line for each real step: quickly while paths are being found, slowly while they are verified.
func (t telling) worthSaying(last telling) bool {
	since, found := t.at-last.at, max(t.reported, last.reported)-min(t.reported, last.reported)
	return found > last.reported/20 && since >= time.Second || (found > 0 || t.verified != last.verified) && since >= 8*time.Second
}
