package fit

import (
	"fmt"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"changewatch.dev/changewatch/api"
)

func TestThePartsOfACompactPageHaveTheirOwnTables(t *testing.T) {
	page := &api.ListPathsResponse{}
	for i := range uint32(5000) {
		page.HopTable = append(page.HopTable, fmt.Sprintf("%01000d", i))
		page.Paths = append(page.Paths, &api.Path{Route: &api.Route{HopRefs: []uint32{i}, Choices: []*api.Choice{{OtherRefs: []uint32{0}}}}})
	}
	whole := proto.CloneOf(page)
	rest := splitPaths(page)
	if max(proto.Size(page), proto.Size(rest)) > most {
		t.Errorf("the parts take %d and %d bytes", proto.Size(page), proto.Size(rest))
	}
	whole.Expand()
	page.Expand()
	rest.Expand()
	if !proto.Equal(whole, &api.ListPathsResponse{Paths: append(page.Paths, rest.Paths...)}) {
		t.Error("the parts do not add up to the page")
	}
}

type recorder struct {
	connect.StreamingHandlerConn
	sent []*api.WatchEventsResponse
}

func (r *recorder) Send(m any) error {
	r.sent = append(r.sent, m.(*api.WatchEventsResponse))
	return nil
}

func TestAWatchersCursorMovesOnlyWithTheLastPart(t *testing.T) {
	update, out := &api.WatchEventsResponse{Cursor: "after"}, &recorder{}
	for range 5000 {
		update.Events = append(update.Events, &api.Event{Headline: strings.Repeat("x", 1000)})
	}
	if err := (&splitter{out, "before"}).Send(update); err != nil || len(out.sent) != 2 {
		t.Fatalf("%d parts, and %v", len(out.sent), err)
	}
	if a, b := out.sent[0], out.sent[1]; a.Cursor != "before" || b.Cursor != "after" || len(a.Events)+len(b.Events) != 5000 || proto.Size(a) > most {
		t.Errorf("the parts have %d and %d events, at %q and %q", len(a.Events), len(b.Events), a.Cursor, b.Cursor)
	}
}
