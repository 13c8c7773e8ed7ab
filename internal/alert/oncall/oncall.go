// Package oncall is the part of a server that works for the operator on call: it connects the packages
// beside it and, on the catalog's leader, shows the state of alerts what the network is doing.
//
// It reads events through the public API, and keeps all that it must remember in the catalog's settings.
package oncall

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"

	"changewatch.dev/changewatch/internal/alert"
	"changewatch.dev/changewatch/internal/alert/delay"
	"changewatch.dev/changewatch/internal/alert/hearsay"
	"changewatch.dev/changewatch/internal/alert/host"
	"changewatch.dev/changewatch/internal/alert/impact"
	"changewatch.dev/changewatch/internal/alert/inventory"
	"changewatch.dev/changewatch/internal/alert/maintenance"
	"changewatch.dev/changewatch/internal/alert/notify"
	"changewatch.dev/changewatch/internal/alert/summons"
	"changewatch.dev/changewatch/internal/alert/tunnel"
	"changewatch.dev/changewatch/internal/store/catalog"
)

// Desk has the methods of the public API that oncall.proto describes. It is safe for concurrent use.
type Desk struct {
	*host.Client
	*inventory.Book
	*impact.Assessor
	*delay.Meter
	*hearsay.Clerk
	*maintenance.Keeper
	*tunnel.Topologies
	dispatcher *notify.Dispatcher
	setup      atomic.Pointer[setup]
}

// setup is one configuration, with its secrets read.
type setup struct {
	alert.Config
	receivers []*notify.Receiver
	// replaced is closed once there is another.
	replaced chan struct{}
}

// New returns a Desk with the default alert rules and no receivers.
func New(server host.Host, peek func(func(*catalog.State)), log *slog.Logger) *Desk {
	c := &host.Client{Host: server, Peek: peek, Log: log}
	b := &inventory.Book{Client: c}
	d := &Desk{Client: c, Book: b, Assessor: &impact.Assessor{Book: b}, Meter: &delay.Meter{Book: b}, Clerk: &hearsay.Clerk{Book: b}, dispatcher: &notify.Dispatcher{Client: c}}
	d.Keeper = &maintenance.Keeper{Book: b, Summons: &summons.Lists{}, Config: d.config}
	d.Topologies = &tunnel.Topologies{Book: b}
	d.setup.Store(&setup{replaced: make(chan struct{})})
	return d
}

func (d *Desk) config() alert.Config { return d.setup.Load().Config }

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
	jobs.Go(func() { d.Repeat(ctx, "judging events for alerts", (&watcher{Desk: d}).step) })
	jobs.Go(func() { d.Repeat(ctx, "recording the progress of events", (&impact.Recorder{Client: d.Client}).Step) })
	jobs.Go(func() { d.Repeat(ctx, "counting the paths that maintenance left behind", d.Keeper.Step) })
	jobs.Go(func() { d.Repeat(ctx, "announcing alerts again after a restore", d.retell) })
	jobs.Go(func() { d.Repeat(ctx, "following the IGP's topology", (&tunnel.Keeper{Book: d.Book}).Step) })
	jobs.Go(func() { d.Repeat(ctx, "placing faults in tunnels", (&tunnel.Placer{Assessor: d.Assessor}).Step) })
	jobs.Go(func() { d.Repeat(ctx, "filing what routers have said", d.Clerk.Step) })
	jobs.Go(func() {
		d.Repeat(ctx, "judging delay and loss for alerts", (&crier{Meter: d.Meter, config: d.config}).step)
	})
	jobs.Go(func() { d.Repeat(ctx, "judging routes into customers' prefixes", (&sentry{Desk: d}).step) })
	jobs.Go(func() { d.Repeat(ctx, "finding the paths to trace after an undo", (&inquirer{Desk: d}).step) })
	jobs.Go(func() {
		d.Repeat(ctx, "tracing paths after an undo", func(ctx context.Context) error {
			for _, vp := range d.Summons.Unserved() {
				jobs.Go(func() { d.Summons.Serve(ctx, d.Host, vp) })
			}
			return nil
		})
	})
	for ctx.Err() == nil {
		d.deliver(ctx, d.setup.Load())
	}
}

// Gauge stores each minute's delay and loss whenever this server leads the catalog, until ctx ends.
func (d *Desk) Gauge(ctx context.Context, meters delay.Meters) {
	d.Repeat(ctx, "adding up delay and loss", func(ctx context.Context) error { return d.Store(ctx, meters) })
}

// deliver serves the receivers of one configuration until it is replaced.
func (d *Desk) deliver(ctx context.Context, cfg *setup) {
	ctx, stop := context.WithCancel(ctx)
	go func() {
		defer stop()
		select {
		case <-ctx.Done():
		case <-cfg.replaced:
		}
	}()
	d.dispatcher.Deliver(ctx, cfg.Config, cfg.receivers)
}
