// Package host is how the parts of alerting reach the server that they work in: its public API, and the settings of its catalog.
package host

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"connectrpc.com/connect"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert"
	"changewatch.dev/changewatch/internal/igp"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/asn"
	"changewatch.dev/changewatch/internal/route/border"
	"changewatch.dev/changewatch/internal/route/cutoff"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/watched"
)

const (
	// Tick is how often the leader looks for work.
	Tick = time.Second
	// LongestRest bounds the wait after a failure.
	LongestRest = 30 * time.Second
	// complainEvery bounds the log lines about one kind of failure.
	complainEvery = time.Minute
)

// Paths lists and counts them.
type Paths interface {
	ListPaths(context.Context, *api.ListPathsRequest) (*api.ListPathsResponse, error)
	CountPaths(context.Context, *api.ListPathsRequest) (*api.CountPathsResponse, error)
}

// Host is the server.
type Host interface {
	ListEvents(context.Context, *api.ListEventsRequest) (*api.ListEventsResponse, error)
	GetEvent(context.Context, *api.GetEventRequest) (*api.GetEventResponse, error)
	Paths
	// Among has only the paths that are chosen by their own lapses, and cross a region. Either may be nil.
	Among(*watched.Own, *border.Region) Paths
	// ListCutShort lists only those of an event's paths that were traced as cut off.
	ListCutShort(context.Context, *api.ListPathsRequest) (*api.ListPathsResponse, error)
	// CutOff returns the paths that are cut off now, or one in so many where they are not few.
	CutOff(ctx context.Context, of *api.PathFilter, oneIn uint32) (cutoff.Set, error)
	// Spells is CutOff for a span of time.
	Spells(ctx context.Context, of *api.PathFilter, since, until route.Time) ([]cutoff.Path, error)
	GetHistory(context.Context, *api.GetHistoryRequest) (*api.GetHistoryResponse, error)
	Trace(context.Context, *api.TraceRequest) (*api.GetRouteResponse, error)

	// Trails returns the traces that paths had between two times, of which the second may be zero.
	Trails(ctx context.Context, paths map[route.VP][]route.Addr, since, until route.Time) ([]route.Trail, error)
	// Lapses returns the times since some moment in which the vantage points of some paths measured nothing, and then the paths' own lapses.
	Lapses(ctx context.Context, of *api.PathFilter, since route.Time) (map[route.VP][]watched.Lapse, error)
	Crossing(context.Context, border.Place, func(*api.Cause) bool, *api.GetImpactRequest) (*api.GetImpactResponse, error)
	// CountSteps returns how many paths come to some hops by each step.
	CountSteps(ctx context.Context, hops []route.Addr) (map[route.Step]int, error)
	// CountCurrent estimates how many current routes take some steps, and names one of those.
	CountCurrent(context.Context, route.Crossings) (paths int, example route.Step, err error)
	// Submit has the pool rule on a docket, if this server runs that.
	Submit(*igp.Docket)
	// Silent returns the shards that cannot be read now, and Without a Host whose answers lack their paths.
	Silent(context.Context) []int
	Without(shards []int) Host
	ShardOf(route.VP) int
	// Probing returns the vantage points that should be.
	Probing(context.Context) ([]*api.VantagePoint, error)

	// Survey asks all servers what their routers have in some prefixes.
	Survey(context.Context, *asn.Survey) *asn.Findings
	UpdateDestinations(context.Context, *api.UpdateDestinationsRequest) (*api.Ack, error)

	// Mixed reports whether servers of the last release may still lead.
	Mixed() bool
	LeadsCatalog() bool
	// ReadCatalog reads the catalog once it is up to date, and returns when that was.
	ReadCatalog(context.Context, func(*catalog.State)) (route.Time, error)
	// Commit may apply an entry twice, or fail although it was applied.
	Commit(context.Context, *catalog.Entry) (*catalog.Outcome, error)
}

// Client is a Host with what all its users share. It is safe for concurrent use.
type Client struct {
	Host Host
	// Peek reads the catalog as this server has it, without waiting.
	Peek   func(func(*catalog.State))
	Log    *slog.Logger
	alerts Decoded[*alert.State]
}

// Repeat runs a step at each tick while this server leads. A slow step rests for longer, and so does one that fails.
func (d *Client) Repeat(ctx context.Context, doing string, step func(context.Context) error) {
	var complained time.Time
	for rest := Tick; ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(rest):
		}
		if !d.Host.LeadsCatalog() {
			rest = Tick
			continue
		}
		began := time.Now()
		err := step(ctx)
		if err == nil {
			rest = min(max(Tick, 2*time.Since(began)), 5*Tick)
			continue
		}
		if connect.CodeOf(err) != connect.CodeUnavailable { // an election passes sooner than other trouble
			rest = min(2*rest, LongestRest)
		}
		if ctx.Err() == nil {
			d.Complain(&complained, doing, err)
		}
	}
}

func (d *Client) Complain(last *time.Time, doing string, err error) {
	if time.Since(*last) > complainEvery {
		*last = time.Now()
		d.Log.Warn(doing+" failed, and will be tried again", "cause", err)
	}
}

func Refuse(code connect.Code, format string, args ...any) error {
	return connect.NewError(code, fmt.Errorf(format, args...))
}
