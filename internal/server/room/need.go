package room

import (
	"cmp"

	"google.golang.org/protobuf/proto"

	"changewatch.dev/changewatch/api"
)

type kind int

const (
	short kind = iota
	live
	long
	working
	kinds
)

// need is what an answer is expected to hold. Answers of a small, fixed size need nothing: the limit on calls bounds them.
type need struct {
	kind  kind
	bytes int64
}

// These are for a message in memory together with its encoding, and routes of 15 hops.
const (
	pathBytes    = 500
	routeBytes   = 1200
	detailsBytes = 4000 // of one route
	updateBytes  = 2 << 20
	unknownBytes = 8 << 20
	shortUpTo    = 1 << 20

	usualPage, streamPage, largestPage = 1000, 4000, 10_000
	// pagesInHand is what a listing needs at least: one page that is being sent, and the next.
	pagesInHand = 2
)

func needOf(request any) need {
	switch r := request.(type) {
	case *api.ListPathsRequest:
		if bytes := pageBytes(r, usualPage); bytes > shortUpTo {
			return need{long, bytes}
		}
		return need{short, shortUpTo}
	case *api.GetHistoryRequest: // most are a few rows, whatever their limit
		return need{short, shortUpTo / 8}
	case *api.ListEventsRequest, *api.ListVantagePointsRequest, *api.ListAlertsRequest, *api.GetQualityRequest, *api.ListExclusionsRequest, *api.ListWatchlistRequest:
		return need{short, shortUpTo}
	case *api.GetEventRequest:
		if r.GetTop() > usualPage {
			return need{long, unknownBytes}
		} else if r.GetTop() > 0 {
			return need{short, shortUpTo / 8}
		}
	case *api.MembershipRequest:
		return need{live, updateBytes}
	case *api.ListChangesRequest, *api.DescribeEventRequest, *api.ListUnreturnedRequest, *api.ListInventoryRequest,
		*api.ListNetworksRequest, *api.GetTopologyRequest, *api.GetImpactRequest, *api.ListDestinationsRequest, *api.GetSummaryRequest:
		return need{long, unknownBytes}
	}
	return need{}
}

func pageBytes(r *api.ListPathsRequest, usual uint32) int64 {
	var each int64
	if r.GetDetails() {
		each = detailsBytes
	} else if r.GetRoutes() {
		each = routeBytes
	}
	if r.GetEventId() != 0 { // the old route and the new
		each *= 2
	}
	return int64(min(cmp.Or(r.GetPageSize(), usual), largestPage)) * (pathBytes + each)
}

// held estimates the memory of a message and its encoding. Most fields take ten times their size on the wire.
func held(m proto.Message) int64 {
	if _, bitmaps := m.(*api.MembershipUpdate); bitmaps {
		return 4 * int64(proto.Size(m))
	}
	return 10 * int64(proto.Size(m))
}
