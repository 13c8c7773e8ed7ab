// Package feed turns what routers say of themselves, by BMP and syslog, into hints.
//
// It keeps their routes for the planners to fetch what changes, and passes on their news of links and sessions, to be shown with events. No answer rests on either, so anything may be dropped.
// BGP-LS shares the listeners, and brings the topology.
package feed

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"log/slog"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gaissmai/bart"
	"golang.org/x/time/rate"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route/bestpath"
	"changewatch.dev/changewatch/internal/server/wire"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/heard"
)

const (
	// One entry of batchSize hints at most goes to the catalog every sendEvery.
	sendEvery, batchSize = 250 * time.Millisecond, 25
	commitTimeout        = 2 * time.Second
	inventoryEvery       = 2 * time.Second
	// A feed takes mostSessions connections, and mostPerSource from one address.
	mostSessions, mostPerSource = 1024, 16
)

// Config says which feeds are on. The zero Config has none.
type Config struct{ BMP, Syslog, BGPLS Inlet }

// Inlet is where one feed listens, and the addresses or prefixes that may send to it.
type Inlet struct {
	Listen  string
	Sources []string
}

// Check reports what is wrong with the configuration.
func (c Config) Check() error {
	_, errBMP := c.BMP.admitted("bmp")
	_, errSyslog := c.Syslog.admitted("syslog")
	_, errBGPLS := c.BGPLS.admitted("bgpls")
	return errors.Join(errBMP, errSyslog, errBGPLS)
}

func (in Inlet) admitted(name string) (*bart.Lite, error) {
	if (in.Listen == "") != (len(in.Sources) == 0) {
		return nil, fmt.Errorf("%s_listen and %[1]s_sources go together: a feed admits only the routers that are listed", name)
	}
	if _, port, err := net.SplitHostPort(in.Listen); in.Listen != "" && (err != nil || port == "") {
		return nil, fmt.Errorf("%s_listen: %q is not of the form host:port", name, in.Listen)
	}
	sources := &bart.Lite{}
	for _, text := range in.Sources {
		prefix, err := wire.ParsePrefix(text)
		if err != nil {
			return nil, fmt.Errorf("%s_sources: %w", name, err)
		}
		sources.Insert(prefix)
	}
	return sources, nil
}

// Cluster is what the feeds need of a server.
type Cluster interface {
	Commit(context.Context, *catalog.Entry) (*catalog.Outcome, error)
	// Hear keeps what routers have said.
	Hear(context.Context, []heard.Message) error
	// InventorySince returns the inventory's interfaces with its version, or nil if that is still the one given.
	InventorySince(ctx context.Context, version []byte) (iter.Seq[*api.Interface], []byte, error)
}

// Feeds is one server's listeners.
type Feeds struct {
	cluster     Cluster
	log         *slog.Logger
	metrics     metrics
	queue       *queue
	inventory   atomic.Pointer[inventory]
	bmp, syslog inlet
	bgpls       inlet
	datagrams   net.PacketConn
	complaints  rate.Sometimes
	record      record
	announced   announced
	routes      *bestpath.Feeds
}

// inlet is a feed's listener, which is nil if it is off.
type inlet struct {
	name     string
	listener net.Listener
	sources  *bart.Lite
}

// Open listens. Nothing is read until Run, and Run or Close must follow.
func Open(cfg Config, cluster Cluster, log *slog.Logger) (_ *Feeds, err error) {
	f := &Feeds{cluster: cluster, log: log, metrics: newMetrics(), complaints: rate.Sometimes{Interval: time.Minute}}
	f.queue, f.routes = newQueue(f.metrics.hint), bestpath.New(bestpath.ID(time.Now().UnixNano()))
	f.inventory.Store(&inventory{})
	if f.bmp, err = cfg.BMP.open("bmp"); err == nil {
		f.syslog, err = cfg.Syslog.open("syslog")
	}
	if err == nil {
		f.bgpls, err = cfg.BGPLS.open("bgpls")
	}
	if err == nil && f.syslog.listener != nil {
		f.datagrams, err = net.ListenPacket("udp", f.syslog.listener.Addr().String())
	}
	if err != nil {
		f.Close()
		return nil, fmt.Errorf("a router feed: %w", err)
	}
	return f, nil
}

func (in Inlet) open(name string) (inlet, error) {
	sources, err := in.admitted(name)
	if err != nil || in.Listen == "" {
		return inlet{}, err
	}
	listener, err := net.Listen("tcp", in.Listen)
	return inlet{name, listener, sources}, err
}

// Close stops listening.
func (f *Feeds) Close() {
	for _, socket := range []io.Closer{f.bmp.listener, f.syslog.listener, f.bgpls.listener, f.datagrams} {
		if socket != nil {
			_ = socket.Close()
		}
	}
}

// Run serves until ctx ends.
func (f *Feeds) Run(ctx context.Context) {
	if f.bmp.listener == nil && f.syslog.listener == nil {
		return
	}
	var workers sync.WaitGroup
	if f.bmp.listener != nil {
		workers.Go(func() { f.accept(ctx, f.bmp, f.readBMP) })
	}
	if f.syslog.listener != nil {
		workers.Go(func() { f.accept(ctx, f.syslog, f.readSyslog) })
		workers.Go(f.readDatagrams)
	}
	workers.Go(func() { f.followInventory(ctx) })
	workers.Go(func() { every(ctx, recordEvery, func() { f.record.send(ctx, f.cluster) }) })
	every(ctx, sendEvery, func() { f.send(ctx) })
	f.Close()
	workers.Wait()
}

func every(ctx context.Context, period time.Duration, do func()) {
	ticks := time.NewTicker(period)
	defer ticks.Stop()
	for ctx.Err() == nil {
		do()
		select {
		case <-ctx.Done():
		case <-ticks.C:
		}
	}
}

func (f *Feeds) send(ctx context.Context) {
	subjects := f.queue.take(time.Now(), batchSize)
	if len(subjects) == 0 {
		return
	}
	hints := make([]event.Hint, len(subjects))
	for i, s := range subjects {
		hints[i] = s.hint()
		hints[i].Speaker = s.speaker.id()
	}
	ctx, cancel := context.WithTimeout(ctx, commitTimeout)
	defer cancel()
	if _, err := f.cluster.Commit(ctx, &catalog.Entry{Hints: hints}); err != nil {
		f.queue.failed(subjects)
		f.metrics.hint(failed, len(hints))
		return
	}
	f.metrics.hint(sent, len(hints))
}

func (f *Feeds) followInventory(ctx context.Context) {
	var version []byte
	every(ctx, inventoryEvery, func() {
		// Without a quorum, the last one read will do.
		if ports, next, err := f.cluster.InventorySince(ctx, version); err == nil && ports != nil {
			f.inventory.Store(newInventory(ports))
			version = next
		}
	})
}

func addressOf(a net.Addr) netip.Addr {
	return a.(interface{ AddrPort() netip.AddrPort }).AddrPort().Addr().Unmap().WithZone("")
}

// refuse logs a source now and then, since a router may well speak from another address than was expected.
func (f *Feeds) refuse(feed string, from netip.Addr) {
	f.metrics.message(feed, refused)
	f.complaints.Do(func() {
		f.log.Warn("refused a source that is not listed, or has too many connections", "feed", feed, "from", from)
	})
}

// accept gives each connection from a listed source to read.
func (f *Feeds) accept(ctx context.Context, in inlet, read func(netip.Addr, io.Reader) error) {
	var (
		sessions sync.WaitGroup
		mu       sync.Mutex
		total    int
		bySource = map[netip.Addr]int{}
	)
	defer sessions.Wait()
	// count reports whether a source stays within the limits.
	count := func(from netip.Addr, n int) bool {
		mu.Lock()
		defer mu.Unlock()
		if total+n > mostSessions || bySource[from]+n > mostPerSource {
			return false
		}
		if total, bySource[from] = total+n, bySource[from]+n; bySource[from] == 0 {
			delete(bySource, from)
		}
		f.metrics.sessions.WithLabelValues(in.name).Set(float64(total))
		return true
	}
	for {
		conn, err := in.listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil { // such as too many open files
			time.Sleep(sendEvery)
			continue
		}
		from := addressOf(conn.RemoteAddr())
		if !in.sources.Contains(from) || !count(from, +1) {
			f.refuse(in.name, from)
			_ = conn.Close()
			continue
		}
		sessions.Go(func() {
			defer count(from, -1)
			defer conn.Close()
			defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
			f.log.Info("a router's feed began", "feed", in.name, "from", from)
			err := read(from, conn)
			if errors.Is(err, errFraming) {
				f.metrics.message(in.name, malformed)
			}
			if ctx.Err() == nil {
				f.log.Warn("a router's feed ended", "feed", in.name, "from", from, "error", err)
			}
		})
	}
}

// errFraming ends a session, since where the next message begins is not known.
var errFraming = errors.New("the stream cannot be read")
