// Package fit keeps every page of the public API within what gRPC clients accept by default.
//
// How large a row is depends on its addresses, its details and the names that are added last, so no count of rows
// would do. A finished page is measured instead. One that is too large is cut, or in a stream sent in parts.
package fit

import (
	"context"
	"slices"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/server/wire"
)

const (
	// most is gRPC's default limit on a message that is received.
	most = 4 << 20
	// room leaves some for a page's token and time, and frame is the most that a row takes besides its own fields.
	room  = most - 16<<10
	frame = 6
)

// Interceptor must come before any that adds to an answer.
type Interceptor struct{}

// WrapUnary cuts pages.
func (Interceptor) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, req connect.AnyRequest) (connect.AnyResponse, error) {
		res, err := next(ctx, req)
		if err == nil {
			cut(req.Any(), res.Any())
		}
		return res, err
	}
}

// WrapStreamingHandler splits pages.
func (Interceptor) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, conn connect.StreamingHandlerConn) error {
		return next(ctx, &splitter{StreamingHandlerConn: conn})
	}
}

// WrapStreamingClient does nothing.
func (Interceptor) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}

type splitter struct {
	connect.StreamingHandlerConn
	// cursor is how far a watcher has come. It moves only with the last part of an update.
	cursor string
}

func (s *splitter) Receive(message any) error {
	err := s.StreamingHandlerConn.Receive(message)
	if req, ok := message.(*api.WatchEventsRequest); ok && err == nil {
		s.cursor = req.GetCursor()
	}
	return err
}

func (s *splitter) Send(message any) error {
	switch m := message.(type) {
	case *api.ListPathsResponse:
		if rest := splitPaths(m); rest != nil {
			return s.sendBoth(m, rest)
		}
	case *api.WatchEventsResponse:
		if n := fitting(m.GetEvents(), room); n < len(m.GetEvents()) {
			first := &api.WatchEventsResponse{AsOf: m.AsOf, Events: m.Events[:n], Cursor: s.cursor}
			return s.sendBoth(first, &api.WatchEventsResponse{AsOf: m.AsOf, Events: m.Events[n:], Cursor: m.Cursor})
		}
		s.cursor = m.GetCursor()
	}
	return s.StreamingHandlerConn.Send(message)
}

func (s *splitter) sendBoth(first, rest any) error {
	if err := s.Send(first); err != nil {
		return err
	}
	return s.Send(rest)
}

func cut(request, answer any) {
	switch page := answer.(type) {
	case *api.ListPathsResponse:
		for splitPaths(page) != nil {
			continue
		}
	case *api.ListEventsResponse:
		wire.CutEvents(page, fitting(page.GetEvents(), room))
	case *api.ListChangesResponse:
		if n := fitting(page.GetChanges(), room); n < len(page.GetChanges()) {
			n = firstOfItsTime(page.Changes, n)
			page.Changes, page.NextPageToken = page.Changes[:n], placeOf(page.Changes[n]).Token()
		}
	case *api.ListInventoryResponse:
		// A client that asks for no pages would take a part for the whole.
		if n := fitting(page.GetInterfaces(), room); n < len(page.GetInterfaces()) && request.(*api.ListInventoryRequest).GetPageSize() > 0 {
			page.Interfaces, page.NextPageToken = page.Interfaces[:n], page.Interfaces[n].GetAddress()
		}
	case *api.ListDestinationsResponse:
		if n := fitting(page.GetDestinations(), room); n < len(page.GetDestinations()) {
			page.Destinations, page.NextPageToken = page.Destinations[:n], page.Destinations[n].GetAddress()
		}
	case *api.GetHistoryResponse:
		rows := page.GetChanges()
		slices.Reverse(rows) // it is the newest that are kept
		if n := fitting(rows, room); n < len(rows) {
			page.Changes, page.Truncated = rows[:firstOfItsTime(rows, n)], true
		}
		slices.Reverse(page.GetChanges())
	}
}

// fitting returns how many of the rows fit, and never none of some.
func fitting[M proto.Message](rows []M, bytes int) int {
	for i, row := range rows {
		if bytes -= proto.Size(row) + frame; bytes < 0 {
			return max(i, 1)
		}
	}
	return len(rows)
}

func placeOf(c *api.Change) wire.Place {
	place := wire.PlaceOf(c)
	place.At = wire.Time(c.GetRoute().GetMeasuredAt())
	return place
}

// firstOfItsTime moves a cut back, so that it parts no two rows that a path has for one time.
func firstOfItsTime(rows []*api.Change, n int) int {
	for n > 1 && placeOf(rows[n-1]) == placeOf(rows[n]) {
		n--
	}
	return n
}

// splitPaths leaves in a page about what fits, and returns the rest. It returns nil if all fits.
func splitPaths(page *api.ListPathsResponse) *api.ListPathsResponse {
	size := proto.Size(page)
	if size <= room || len(page.Paths) < 2 {
		return nil
	}
	// A compact page's rows share its table, so they cannot be measured one by one.
	n := max(1, int(0.95*room/float64(size)*float64(len(page.Paths))))
	rest := &api.ListPathsResponse{AsOf: page.AsOf, Paths: page.Paths[n:], NextPageToken: page.NextPageToken, HopTable: page.HopTable, EventId: page.EventId, Round: page.Round}
	page.Paths = page.Paths[:n]
	wire.SetNextPage(page, wire.PlaceOf(rest.Paths[0]).Token())
	wire.TrimHopTable(page)
	wire.TrimHopTable(rest)
	return rest
}
