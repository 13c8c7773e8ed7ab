package oncall

import (
	"context"
	"testing"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert/recovery"
	"changewatch.dev/changewatch/internal/alert/summons"
	"changewatch.dev/changewatch/internal/route"
)

// tracer passes on the time after which each call wants its trace.
type tracer struct {
	*scene
	wanted chan route.Time
}

func (h tracer) Trace(ctx context.Context, _ *api.TraceRequest) (*api.GetRouteResponse, error) {
	h.wanted <- summons.ErrandOf(ctx, h.now).After
	return &api.GetRouteResponse{}, nil
}

// A trace that waited out an election in its prober's spool is older than the next list.
func TestAnyTraceSinceAnUndoAnswersForItsPath(t *testing.T) {
	sideBySide(t)
	s := newScene(t, cut)
	s.undoUnseen(10)
	undo := recovery.UndoneAt(s.event)
	s.run(describeEvery)
	host := tracer{s, make(chan route.Time, 10)}
	q := &inquirer{Desk: New(host, s.watcher.Peek, s.watcher.Log)}
	if err := q.step(t.Context()); err != nil {
		t.Fatal(err)
	}
	if q.Summons.Serve(t.Context(), q.Host, "ams"); len(host.wanted) != 10 {
		t.Fatalf("%d of 10 paths were asked for", len(host.wanted))
	}
	if after := <-host.wanted; after != undo {
		t.Errorf("a trace from the first %v after the undo would be repeated", after.Sub(undo))
	}
}
