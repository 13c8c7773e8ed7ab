package stage

import (
	"io"
	"testing"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/lab/network"
	"changewatch.dev/changewatch/internal/lab/scenario"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server"
	"changewatch.dev/changewatch/internal/server/servertest"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func TestAcknowledgedPathsOfABulkImportThatVanishAreLost(t *testing.T) {
	net := must(network.Build(must(scenario.Parse([]byte(`
network: {routers: 1000, vantage_points: 3, destinations: 200, noise: none}
events: []
faults: [{kind: bulk_import}]`), "test.yaml"))))
	s := &Stage{Net: net, Servers: servertest.Start(t, 1, server.Config{}).Addresses, cfg: Config{Dir: t.TempDir(), Progress: io.Discard}}
	s.Client = must(s.Dial(s.Servers...))
	defer s.Client.Close()
	must(0, s.prepareBulk(net.Imports(route.TimeOf(time.Now().Add(-importAge)))))
	expect := func(wantAcked, wantLost int) {
		t.Helper()
		if acked, lost, err := s.CheckBulk(t.Context()); acked != wantAcked || lost != wantLost || err != nil {
			t.Fatalf("%d paths were acknowledged and %d lost, not %d and %d: %v", acked, lost, wantAcked, wantLost, err)
		}
	}
	expect(0, 0)

	end := must(s.importBulk(t.Context(), []int{0}))
	servertest.Await(t, "the import", func() bool {
		left, _ := s.bulk.progress()
		return len(left) == 0
	})
	must(0, end())
	expect(600, 0)

	must(s.Client.RemoveVantagePoints(t.Context(), &api.RemoveVantagePointsRequest{Names: []string{string(copyOf(net.VPs[1].Name))}}))
	expect(600, 200)
}
