package export_test

import (
	"io"
	"strings"
	"testing"

	"changewatch.dev/changewatch/internal/formats/export"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/routetest"
)

func TestABulkHistoryRefusesAMixedTrace(t *testing.T) {
	rows, err := export.History(io.Discard, export.Bulk)
	if err != nil {
		t.Fatal(err)
	}
	r := export.Route{Record: route.Record{VP: "ams", Dest: routetest.Addr("x"), Trace: route.Trace{Route: routetest.Ending("A x", route.Reached), At: 1}}}
	if err := rows.Write(r); err != nil {
		t.Fatal(err)
	}
	r.Trace.Mixed = true
	if err := rows.Write(r); err == nil || !strings.Contains(err.Error(), "is mixed") {
		t.Fatalf("got %v", err)
	}
}
