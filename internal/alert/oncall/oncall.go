// Package oncall is the part of a server that works for the operator on call: it describes events, keeps the
// inventory and the maintenance windows and, on the catalog's leader, raises alerts and records events' progress.
//
// It reads events through the public API, and keeps all that it must remember in the catalog's settings.
package oncall

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert"
	"changewatch.dev/changewatch/internal/alert/notify"
	"changewatch.dev/changewatch/internal/quality"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/border"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/watched"
)

const (
	// tick is how often the leader looks for work.
	tick = time.Second
	// longestRest bounds the wait after a failure.
	longestRest = 30 * time.Second
	// complainEvery bounds the log lines about one kind of failure.
	complainEvery = time.Minute
)

// Paths lists and counts them.
type Paths interface {
	ListPaths(context.Context, *api.ListPathsRequest) (*api.ListPathsResponse, error)
	CountPaths(context.Context, *api.ListPathsRequest) (*api.CountPathsResponse, error)
}

// Host is the server that a Desk works in.
type Host interface {
	ListEvents(context.Context, *api.ListEventsRequest) (*api.ListEventsResponse, error)
	GetEvent(context.Context, *api.GetEventRequest) (*api.GetEventResponse, error)
	Paths
	// Among has only the paths that are chosen by their own lapses, and cross a region. Either may be nil. It must wait for an upgrade's end.
	Among(*watched.Own, *border.Region) Paths
	// ListCutShort lists only those of an event's paths that were traced as cut off. It must wait for an upgrade's end.
	ListCutShort(context.Context, *api.ListPathsRequest) (*api.ListPathsResponse, error)
	GetHistory(context.Context, *api.GetHistoryRequest) (*api.GetHistoryResponse, error)
	Trace(context.Context, *api.TraceRequest) (*api.GetRouteResponse, error)

	// Trails returns the traces that paths had between two times, of which the second may be zero. It has none while an upgrade rolls.
	Trails(ctx context.Context, paths map[route.VP][]route.Addr, since, until route.Time) ([]route.Trail, error)
	// Lapses returns the times since some moment in which the vantage points of some paths measured nothing, and then the paths' own lapses.
	Lapses(ctx context.Context, of *api.PathFilter, since route.Time) (map[route.VP][]watched.Lapse, error)
	Crossing(context.Context, border.Place, func(*api.Cause) bool, *api.GetImpactRequest) (*api.GetImpactResponse, error)
	// Silent returns the shards that cannot be read now, and Without a Host whose answers lack their paths.
	Silent(context.Context) []int
	Without(shards []int) Host
	ShardOf(route.VP) int
	// Probing returns the vantage points that should be.
	Probing(context.Context) ([]*api.VantagePoint, error)

	// Upgrading reports whether the cluster has yet to reach its second version.
	Upgrading() bool
	LeadsCatalog() bool
	// ReadCatalog reads the catalog once it is up to date, and returns when that was.
	ReadCatalog(context.Context, func(*catalog.State)) (route.Time, error)
	// Commit may apply an entry twice, or fail although it was applied.
	Commit(context.Context, *catalog.Entry) (*catalog.Outcome, error)
}

// Desk has the methods of the public API that oncall.proto describes. It is safe for concurrent use.
type Desk struct {
	host Host
	// peek reads the catalog as this server has it, without waiting.
	peek  func(func(*catalog.State))
	log   *slog.Logger
	setup atomic.Pointer[setup]

	inventory decoded[inventory]
	networks  decoded[networks]
	alerts    decoded[*alert.State]
	quality   decoded[quality.State]
	effects   effects
	harms     harms
	summons   *summons
	// resumes has when each webhook has asked to be sent anything again, in case that cannot be stored. One courier at a time uses each.
	resumes sync.Map
}

// setup is one configuration, with its secrets read.
type setup struct {
	alert.Config
	receivers []*notify.Receiver
	// replaced is closed once there is another.
	replaced chan struct{}
}

// New returns a Desk with the default alert rules and no receivers.
func New(host Host, peek func(func(*catalog.State)), log *slog.Logger) *Desk {
	d := &Desk{host: host, peek: peek, log: log, summons: &summons{}}
	d.setup.Store(&setup{replaced: make(chan struct{})})
	return d
}

// SetAlerts puts a configuration in force. If it is wrong, the one before stays.
func (d *Desk) SetAlerts(cfg alert.Config) error {
	receivers, err := notify.Load(cfg)
	if err == nil {
		close(d.setup.Swap(&setup{cfg, receivers, make(chan struct{})}).replaced)
	}
	return err
}

// Attend does the leader's work whenever this server leads the catalog, until ctx ends.
func (d *Desk) Attend(ctx context.Context) {
	var jobs sync.WaitGroup
	defer jobs.Wait()
	jobs.Go(func() { d.repeat(ctx, "judging events for alerts", (&watcher{Desk: d}).step) })
	jobs.Go(func() { d.repeat(ctx, "recording the progress of events", (&recorder{Desk: d}).step) })
	jobs.Go(func() { d.repeat(ctx, "counting the paths that maintenance left behind", (&reckoner{Desk: d}).step) })
	jobs.Go(func() { d.repeat(ctx, "filing what routers have said", (&clerk{Desk: d}).step) })
	jobs.Go(func() { d.repeat(ctx, "judging delay and loss for alerts", (&crier{Desk: d}).step) })
	jobs.Go(func() { d.repeat(ctx, "finding the paths to trace after an undo", (&inquirer{Desk: d}).step) })
	jobs.Go(func() {
		d.repeat(ctx, "tracing paths after an undo", func(ctx context.Context) error {
			for _, vp := range d.summons.unserved() {
				jobs.Go(func() { d.serve(ctx, vp) })
			}
			return nil
		})
	})
	for ctx.Err() == nil {
		d.deliver(ctx, d.setup.Load())
	}
}

// repeat runs a step at each tick while this server leads. A slow step rests for longer, and so does one that fails.
func (d *Desk) repeat(ctx context.Context, doing string, step func(context.Context) error) {
	var complained time.Time
	for rest := tick; ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(rest):
		}
		if !d.host.LeadsCatalog() {
			rest = tick
			continue
		}
		began := time.Now()
		err := step(ctx)
		if err == nil {
			rest = min(max(tick, 2*time.Since(began)), 5*tick)
			continue
		}
		if connect.CodeOf(err) != connect.CodeUnavailable { // an election passes sooner than other trouble
			rest = min(2*rest, longestRest)
		}
		if ctx.Err() == nil {
			d.complain(&complained, doing, err)
		}
	}
}

func (d *Desk) complain(last *time.Time, doing string, err error) {
	if time.Since(*last) > complainEvery {
		*last = time.Now()
		d.log.Warn(doing+" failed, and will be tried again", "cause", err)
	}
}

func refuse(code connect.Code, format string, args ...any) error {
	return connect.NewError(code, fmt.Errorf(format, args...))
}
