// Package speaker has a simulated network's routers send their Loc-RIBs to real servers by BMP (RFC 9069).
package speaker

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/osrg/gobgp/v4/pkg/packet/bgp"
	"golang.org/x/sync/errgroup"

	"changewatch.dev/changewatch/internal/lab/network"
)

// Sources are the loopback addresses from which they connect, one for each.
const Sources = "127.64.0.0/10"

// retryAfter is how long a router waits before it tries the next server.
const retryAfter = time.Second

// Routers are all that have a feed.
type Routers struct {
	feeds   *network.Feeds
	from    []netip.Addr
	servers []string
	// before is the scenario's time until its clock is started.
	before  time.Duration
	started chan struct{}
	zero    time.Time
	end     context.CancelFunc
	running sync.WaitGroup
}

// Connect returns once each router has sent its table as of a time to one of the servers. They connect from some addresses
// by turns, or with none from Sources. The caller must Close them unless it fails.
func Connect(ctx context.Context, feeds *network.Feeds, at time.Duration, from []netip.Addr, servers []string) (*Routers, error) {
	r := &Routers{feeds: feeds, from: from, servers: servers, before: at, started: make(chan struct{})}
	ctx, r.end = context.WithCancel(ctx)
	updates := make([][]network.Update, len(feeds.Speakers))
	for _, u := range feeds.Updates {
		updates[u.Speaker] = append(updates[u.Speaker], u)
	}
	var sending errgroup.Group
	for i, s := range feeds.Speakers {
		if !s.Down {
			first := make(chan error, 1)
			sending.Go(func() error { return <-first })
			r.running.Go(func() { r.speak(ctx, i, updates[i], first) })
		}
	}
	if err := sending.Wait(); err != nil {
		r.Close()
		return nil, err
	}
	return r, nil
}

// Start has them send their updates, by a clock that reads zero at a time.
func (r *Routers) Start(zero time.Time) {
	r.zero = zero
	close(r.started)
}

// Close disconnects them.
func (r *Routers) Close() {
	r.end()
	r.running.Wait()
}

func (r *Routers) clock() time.Duration {
	select {
	case <-r.started:
		return time.Since(r.zero)
	default:
		return r.before
	}
}

// speak keeps one router connected, and says how the first sending of its table went.
func (r *Routers) speak(ctx context.Context, speaker int, updates []network.Update, first chan<- error) {
	n := speaker + 1
	from := netip.AddrFrom4([4]byte{127, 64 + byte(n>>16), byte(n >> 8), byte(n)})
	if len(r.from) > 0 {
		from = r.from[speaker/len(r.servers)%len(r.from)]
	}
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: from.AsSlice()}}
	for turn := speaker; ; turn++ {
		server := r.servers[turn%len(r.servers)]
		sent := func(err error) {
			if err != nil {
				err = fmt.Errorf("sending a router's table from %v to %s: %w", from, server, err)
			}
			if turn == speaker {
				first <- err
			}
		}
		if conn, err := dialer.DialContext(ctx, "tcp", server); err != nil {
			sent(err)
		} else {
			r.session(ctx, conn, speaker, updates, sent)
		}
		if !wait(ctx, time.After(retryAfter)) {
			return
		}
	}
}

// session sends the table as it is now, and then each later update at its time, until the connection is lost.
func (r *Routers) session(ctx context.Context, conn net.Conn, speaker int, updates []network.Update, sent func(error)) {
	ctx, end := context.WithCancel(ctx)
	defer end()
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	go func() { // a server sends nothing, so this returns when it has gone
		_, _ = conn.Read(make([]byte, 1))
		end()
	}()
	buffer, since := bufio.NewWriterSize(conn, 64<<10), r.clock()
	w := &writer{to: buffer, of: &r.feeds.Speakers[speaker]}
	w.greet()
	r.feeds.Table(speaker, since, true, w.update)
	w.withdraw(bgp.RF_IPv4_UC, nil)
	w.withdraw(bgp.RF_IPv6_UC, nil)
	err := cmp.Or(w.err, buffer.Flush())
	if sent(err); err != nil || !wait(ctx, r.started) {
		return
	}
	for _, u := range updates {
		if early := u.At - r.clock(); early > 0 && (buffer.Flush() != nil || !wait(ctx, time.After(early))) {
			return
		}
		if u.At >= since {
			w.update(u.Prefixes, u.Way)
		}
	}
	if buffer.Flush() == nil {
		<-ctx.Done()
	}
}

// wait reports whether something came before ctx ended.
func wait[T any](ctx context.Context, comes <-chan T) bool {
	select {
	case <-comes:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
