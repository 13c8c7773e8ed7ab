package eval

import (
	"context"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"connectrpc.com/connect"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert/host"
	"changewatch.dev/changewatch/internal/alert/oncall"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/query"
	"changewatch.dev/changewatch/internal/store/catalog"
)

// ended is as much of a server as a report needs.
type ended struct {
	*query.Service
	unused
	run *Run
}

type unused struct{ host.Host }

func (e ended) ReadCatalog(_ context.Context, read func(*catalog.State)) (route.Time, error) {
	read(e.run.cluster.catalog)
	return e.run.clusterTime(), nil
}

// BenchmarkSummary times the report on 25 minutes in which two links flap, and then the same report again.
func BenchmarkSummary(b *testing.B) {
	text := "duration: 1500s\nbudget: 60\nnetwork: {routers: 5000, vantage_points: 8, destinations: 5000}\nevents:\n"
	for i := range 2 {
		text += fmt.Sprintf("- {at: %ds, size: %d, undo_after: 25s, repeat: 24, every: 60s}\n", 10+30*i, 2000+2000*i)
	}
	r := played(b, text)
	desk := oncall.New(ended{Service: r.cluster.api(r.clusterTime), run: r}, func(read func(*catalog.State)) { read(r.cluster.catalog) }, slog.Default())
	r.now += time.Hour
	for _, by := range []api.Grouping{api.Grouping_GROUPING_LINK, api.Grouping_GROUPING_LABEL} {
		for _, pass := range []string{"first", "again"} {
			began, req := time.Now(), &api.GetSummaryRequest{By: by}
			res, err := desk.GetSummary(b.Context(), req)
			for connect.CodeOf(err) == connect.CodeResourceExhausted {
				res, err = desk.GetSummary(b.Context(), req)
			}
			if err != nil {
				b.Fatal(err)
			}
			b.ReportMetric(time.Since(began).Seconds(), api.Name(by)+"-"+pass+"-s")
			b.ReportMetric(float64(res.GetAll().GetEvents()+res.GetAll().GetFlaps()), "rounds")
		}
	}
}
