package impact

import (
	"context"
	"testing"

	"google.golang.org/protobuf/proto"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert/host"
	"changewatch.dev/changewatch/internal/alert/host/hosttest"
	"changewatch.dev/changewatch/internal/alert/inventory"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/asn"
	"changewatch.dev/changewatch/internal/store/catalog"
)

// reranked counts how often an event is ranked.
type reranked struct {
	hosttest.MovedOn
	catalog *catalog.State
	ranked  int
}

func (h *reranked) ReadCatalog(_ context.Context, read func(*catalog.State)) (route.Time, error) {
	read(h.catalog)
	return 1, nil
}

func (h *reranked) GetEvent(context.Context, *api.GetEventRequest) (*api.GetEventResponse, error) {
	h.ranked++
	return &api.GetEventResponse{Event: hosttest.UndoneEvent()}, nil
}

func TestWhoWasHitIsWorkedOutAgainOnceTheirNamesChange(t *testing.T) {
	server := &reranked{catalog: catalog.New()}
	d := assessorOf(server)
	list := func(want int) {
		t.Helper()
		if _, err := d.AddEffects(t.Context(), []*api.Event{hosttest.UndoneEvent()}, nil); err != nil || server.ranked != want {
			t.Fatalf("the event has been ranked %d times, want %d: %v", server.ranked, want, err)
		}
	}
	list(1)
	list(1)
	server.catalog.Do(&catalog.Entry{Origins: &asn.Table{}})
	list(2)
}

func TestAnEffectIsWorkedOutAgainOnceAVantagePointsLabelMoves(t *testing.T) {
	server := &reranked{catalog: catalog.New()}
	d, filter := assessorOf(server), &api.PathFilter{VantagePointLabels: map[string]string{"role": "main"}}
	before, _ := d.keyOf(t.Context(), hosttest.UndoneEvent(), filter)
	server.catalog.Do(&catalog.Entry{Rules: &catalog.RuleChange{VPs: []route.VP{"ams"}, Labels: filter.VantagePointLabels}})
	if after, err := d.keyOf(t.Context(), hosttest.UndoneEvent(), filter); err != nil || after == before {
		t.Errorf("the old effect is still found: %v", err)
	}
}

func TestALaterEventDoesNotUndoARecovery(t *testing.T) {
	res := &api.GetEventResponse{Event: hosttest.UndoneEvent()}
	_, err := (&Assessor{Book: &inventory.Book{Client: &host.Client{Host: hosttest.MovedOn{}}}}).Assess(t.Context(), res, nil)
	got := res.GetRecovery()
	if want := (&api.Recovery{Back: 300, Away: 100, Unsure: 200, Sampled: 6}); err != nil || !proto.Equal(got, want) {
		t.Errorf("got %v and %v, want %v", got, err, want)
	}
}

func assessorOf(h host.Host) *Assessor {
	return &Assessor{Book: &inventory.Book{Client: &host.Client{Host: h}}}
}
