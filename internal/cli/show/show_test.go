package show

import (
	"errors"
	"fmt"
	"iter"
	"strings"
	"testing"

	"changewatch.dev/changewatch/api"
)

func TestCountsAreGroupedAndAgreeWithTheirNoun(t *testing.T) {
	for n, want := range map[int]string{0: "0 paths", 1: "1 path", 999: "999 paths", 1000: "1,000 paths", 3141592: "3,141,592 paths"} {
		if got := Count(n, "path"); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

func TestOnlyAllIsAHundredPercent(t *testing.T) {
	e := &api.Event{Id: 7, Status: api.EventStatus_EVENT_STATUS_OPEN, Tally: &api.Tally{Reported: 1000, VantagePoints: 1, States: map[string]uint32{"changed": 999}}}
	if got, want := Standing(e), "; 99% verified"; !strings.HasSuffix(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestANameCannotDriveTheTerminal(t *testing.T) {
	const name = "core\x1b[2J\nforged row"
	var out strings.Builder
	Inventory(&out, &api.ListInventoryResponse{Interfaces: []*api.Interface{{Address: "192.0.2.1", Router: name}}})
	out.WriteString(Standing(&api.Event{Maintenance: name, Suspects: []*api.Suspect{{Address: "192.0.2.1", Name: name}}}))
	if text := out.String(); strings.Contains(text, "\x1b") || strings.Contains(text, "\nforged") || strings.Count(text, "forged row") != 3 {
		t.Errorf("wrote %q", text)
	}
}

func TestStatusGivesNoTotalsThatLackAShard(t *testing.T) {
	for _, available := range []bool{true, false} {
		var out strings.Builder
		Status(&out, &api.GetStatusResponse{Paths: 1234, Shards: []*api.Shard{{Available: true}, {Available: available}}})
		if text := out.String(); strings.Contains(text, "1,234") != available || strings.Contains(text, "not known") == available {
			t.Errorf("wrote:\n%s", text)
		}
	}
}

// listing yields pages of ten numbered paths, and then failure if that is set.
func listing(pages int, failure error) iter.Seq2[*api.ListPathsResponse, error] {
	return func(yield func(*api.ListPathsResponse, error) bool) {
		for i := range pages {
			page := &api.ListPathsResponse{}
			for j := range 10 {
				page.Paths = append(page.Paths, &api.Path{VantagePoint: "ams", Destination: fmt.Sprint(10*i + j)})
			}
			if !yield(page, nil) {
				return
			}
		}
		if failure != nil {
			yield(nil, failure)
		}
	}
}

func TestPathsStayInOrderUpToALimitOrAFailure(t *testing.T) {
	broken := errors.New("the stream broke")
	for _, c := range []struct {
		limit, want      int
		failure, wantErr error
	}{{0, 500, nil, nil}, {25, 25, broken, nil}, {0, 500, broken, broken}} {
		var out strings.Builder
		err := Paths(&out, listing(50, c.failure), c.limit, false)
		rows := strings.Split(strings.TrimSpace(out.String()), "\n")[1:]
		if !errors.Is(err, c.wantErr) || len(rows) != c.want {
			t.Fatalf("%+v: %d rows, and %v", c, len(rows), err)
		}
		for i, row := range rows {
			if strings.Fields(row)[1] != fmt.Sprint(i) {
				t.Fatalf("row %d is %q", i, row)
			}
		}
	}
}

func TestATraceIsNotCalledUntraced(t *testing.T) {
	var out strings.Builder
	Trace(&out, &api.GetRouteResponse{Staleness: api.Staleness_STALENESS_SUSPECTED, EventIds: []uint64{1}})
	if text := out.String(); !strings.Contains(text, "just measured") || strings.Contains(text, "not current") {
		t.Errorf("wrote %q", text)
	}
}
