package eval

import (
	"io"
	"os"
	"slices"
	"strings"
	"testing"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert/digest"
	words "changewatch.dev/changewatch/internal/cli/show"
	"changewatch.dev/changewatch/internal/lab/network"
	"changewatch.dev/changewatch/internal/lab/rival"
)

// The scenario's first event lowers a weight. Its traces are those of a failure of the link that this empties, so only that may be said.
func TestALinkThatBecomesCheaperIsNotTakenForAnothersFailure(t *testing.T) {
	if testing.Short() {
		t.Skip("it plays a whole night")
	}
	check := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	text, err := os.ReadFile("../../../scenarios/maintenance-night.yaml")
	check(err)
	strategy, err := rival.Named("changewatch")
	check(err)
	net, err := network.Build(parse(t, string(text)))
	check(err)
	run, err := Play(t.Context(), net, Config{Strategy: strategy, Shards: 4, Progress: io.Discard})
	check(err)

	s := run.cluster.api(run.clusterTime)
	list, err := s.ListEvents(t.Context(), &api.ListEventsRequest{NoBackground: true})
	check(err)
	res, err := s.GetEvent(t.Context(), &api.GetEventRequest{Id: list.Events[len(list.Events)-1].Id, Round: 1})
	check(err)
	e := res.GetEvent()
	changed := &api.ListPathsRequest{EventId: e.Id, Round: 1, States: []api.PathState{api.PathState_PATH_STATE_CHANGED}, Routes: true}
	page, err := s.ListPaths(t.Context(), changed)
	check(err)
	sample, err := digest.Read(page.Paths)
	check(err)
	e.Effect = sample.EffectOf(res)
	if where := words.Where(e); !strings.HasPrefix(where, "away from the link") || !strings.Contains(words.Candidates(e), "another way became better") {
		t.Fatalf("it is said to be %s: %s", where, words.Candidates(e))
	}
	port := e.Cause.Ends[len(e.Cause.Ends)-1].Address
	// The link may be named in either family, and the first page may have only the other.
	paths := page.Paths
	for page.NextPageToken != "" {
		changed.PageToken = page.NextPageToken
		page, err = s.ListPaths(t.Context(), changed)
		check(err)
		paths = append(paths, page.Paths...)
	}
	var left, stayed int
	for _, p := range paths {
		if slices.Contains(p.GetNewRoute().GetHops(), port) {
			stayed++
		} else if slices.Contains(p.GetOldRoute().GetHops(), port) { // the rest crossed the link the other way
			left++
		}
	}
	if left == 0 || stayed > 0 {
		t.Errorf("%d paths left %s, and %d cross it", left, port, stayed)
	}
}
