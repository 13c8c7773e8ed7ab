package fit_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/server"
	"changewatch.dev/changewatch/internal/server/servertest"
)

const (
	paths, depth = 1200, 1200
	hops         = 30
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func address(i, j int) string {
	return fmt.Sprintf("2001:db8:1111:2222:3333:4444:%x:%x", 0x1000+i, 0x1000+j)
}

// stock imports long IPv6 routes whose hops have long names. The first path also has a deep history.
func stock(t *testing.T, c api.ChangewatchClient) {
	records, names := &api.ImportRequest{}, &api.SetInventoryRequest{}
	record := func(dest, way int, at time.Time) {
		r := &api.Route{Stop: api.Stop_STOP_GAP, MeasuredAt: timestamppb.New(at)}
		for ttl := range hops {
			r.Hops, r.Details = append(r.Hops, address(ttl, way)), append(r.Details, &api.Hop{RttMs: 1.5})
		}
		records.Records = append(records.Records, &api.Record{VantagePoint: "ams", Destination: address(999, dest), Route: r})
	}
	for i := range depth - 1 {
		record(0, 1+i%2, time.Now().Add(time.Duration(i-2*depth)*time.Second))
	}
	for i := range paths {
		record(i, 0, time.Now().Add(-time.Minute))
	}
	for i := range 3 * hops {
		names.Interfaces = append(names.Interfaces, &api.Interface{Address: address(i/3, i%3), Router: strings.Repeat("r", 100), Site: strings.Repeat("s", 100)})
	}
	must(c.Import(t.Context(), records))
	must(c.SetInventory(t.Context(), names))
}

func TestEveryPageFitsAndNoRowIsLost(t *testing.T) {
	cluster, ctx := servertest.Start(t, 1, server.Config{}), t.Context()
	c := api.NewChangewatchClient(http.DefaultClient, "http://"+cluster.Addresses[0], connect.WithReadMaxBytes(4<<20))
	stock(t, c)
	seen, pages := map[string]int{}, 0
	check := func(what string, rows int) {
		t.Helper()
		total := 0
		for _, n := range seen {
			total += n
		}
		if len(seen) != rows || total != rows || pages < 2 {
			t.Errorf("%s: %d rows, %d of them distinct, in %d pages; want %d", what, total, len(seen), pages, rows)
		}
		seen, pages = map[string]int{}, 0
	}
	notePaths := func(page *api.ListPathsResponse) {
		pages++
		for _, p := range page.GetPaths() {
			seen[p.GetDestination()]++
		}
	}
	noteChanges := func(rows []*api.Change) {
		pages++
		for _, c := range rows {
			seen[fmt.Sprint(c.GetDestination(), c.GetRoute().GetMeasuredAt().AsTime())]++
		}
	}

	for req := (&api.ListPathsRequest{Details: true, PageSize: 10_000}); pages == 0 || req.GetPageToken() != ""; {
		page := must(c.ListPaths(ctx, req))
		notePaths(page)
		req.PageToken = page.GetNextPageToken()
	}
	check("ListPaths", paths)

	stream := must(c.StreamPaths(ctx, &api.ListPathsRequest{Details: true}))
	for stream.Receive() {
		notePaths(stream.Msg())
	}
	check(fmt.Sprint("StreamPaths ", stream.Err()), paths)

	for req := (&api.ListChangesRequest{FirstRoutes: true, PageSize: 10_000}); pages == 0 || req.GetPageToken() != ""; {
		page := must(c.ListChanges(ctx, req))
		noteChanges(page.GetChanges())
		req.PageToken = page.GetNextPageToken()
	}
	check("ListChanges", paths+depth-1)

	for req, more := (&api.GetHistoryRequest{VantagePoint: "ams", Destination: address(999, 0), Limit: 10_000}), true; more; {
		page := must(c.GetHistory(ctx, req))
		noteChanges(page.GetChanges())
		req.Until, more = page.GetChanges()[0].GetRoute().GetMeasuredAt(), page.GetTruncated()
	}
	check("GetHistory", depth)
}

func TestLongListsComeInPagesToThoseWhoAsk(t *testing.T) {
	cluster, ctx := servertest.Start(t, 1, server.Config{Shards: 1}), t.Context()
	const rows = 12_000
	names, barred, name := &api.SetInventoryRequest{}, &api.UpdateExclusionsRequest{}, strings.Repeat("n", 128)
	for i := range rows {
		names.Interfaces = append(names.Interfaces, &api.Interface{Address: address(0, i), Router: name, Name: name, Site: name})
		barred.Add = append(barred.Add, address(0, i)+"/128")
	}
	must(cluster.Client.SetInventory(ctx, names))
	must(cluster.Client.UpdateExclusions(ctx, barred))

	c := api.NewChangewatchClient(http.DefaultClient, "http://"+cluster.Addresses[0], connect.WithReadMaxBytes(4<<20))
	first := must(c.ListInventory(ctx, &api.ListInventoryRequest{PageSize: rows}))
	if n := len(first.GetInterfaces()); n >= 10_000 || first.GetNextPageToken() == "" {
		t.Errorf("a page of %d interfaces, with the token %q", n, first.GetNextPageToken())
	}
	for _, list := range []*api.ListInventoryResponse{must(cluster.Client.Inventory(ctx, "N")), must(cluster.Client.ListInventory(ctx, &api.ListInventoryRequest{}))} {
		if !proto.Equal(&api.SetInventoryRequest{Interfaces: list.GetInterfaces()}, names) || list.GetNextPageToken() != "" || list.GetAsOf() == nil {
			t.Errorf("%d of %d interfaces, with the token %q", len(list.GetInterfaces()), rows, list.GetNextPageToken())
		}
	}
	for _, list := range []*api.ListExclusionsResponse{must(cluster.Client.Exclusions(ctx)), must(c.ListExclusions(ctx, &api.ListExclusionsRequest{}))} {
		if !slices.Equal(list.GetPrefixes(), barred.GetAdd()) {
			t.Errorf("%d of %d exclusions", len(list.GetPrefixes()), rows)
		}
	}

	// A page goes on from the right place, even if the row that its token names has gone.
	page := must(c.ListExclusions(ctx, &api.ListExclusionsRequest{PageSize: 2}))
	must(c.UpdateExclusions(ctx, &api.UpdateExclusionsRequest{Remove: barred.GetAdd()[:3]}))
	if page = must(c.ListExclusions(ctx, &api.ListExclusionsRequest{PageSize: 2, PageToken: page.GetNextPageToken()})); !slices.Equal(page.GetPrefixes(), barred.GetAdd()[3:5]) {
		t.Errorf("the second page holds %v", page.GetPrefixes())
	}
	if _, err := c.ListExclusions(ctx, &api.ListExclusionsRequest{PageToken: "x"}); connect.CodeOf(err) != connect.CodeInvalidArgument {
		t.Errorf("a made-up token gave %v", err)
	}
}
