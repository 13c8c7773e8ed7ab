// Package speaker has a simulated network's routers send their Loc-RIBs to real servers by BMP (RFC 9069).
package speaker

import (
	"bufio"
	"cmp"
	"context"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/osrg/gobgp/v4/pkg/packet/bgp"

	"changewatch.dev/changewatch/internal/lab/network"
)

// Sources are the loopback addresses from which they connect, one for each.
const Sources = "127.64.0.0/10"

// retryAfter is how long a router waits before it tries the next server.
const retryAfter = time.Second

// Routers are all that have a feed.
type Routers struct {
	feeds   *network.Feeds
	servers []string
	// before is the scenario's time until its clock is started.
	before  time.Duration
	started chan struct{}
	zero    time.Time
	end     context.CancelFunc
	running sync.WaitGroup
}

// Connect returns once each router has sent its table as of a time to one of the servers. The caller must Close them.
func Connect(ctx context.Context, feeds *network.Feeds, at time.Duration, servers []string) *Routers {
	r := &Routers{feeds: feeds, servers: servers, before: at, started: make(chan struct{})}
	ctx, r.end = context.WithCancel(ctx)
	updates := make([][]network.Update, len(feeds.Speakers))
	for _, u := range feeds.Updates {
		updates[u.Speaker] = append(updates[u.Speaker], u)
	}
	var sending sync.WaitGroup
	for i, s := range feeds.Speakers {
		if !s.Down {
			sending.Add(1)
			r.running.Go(func() { r.speak(ctx, i, updates[i], sync.OnceFunc(sending.Done)) })
		}
	}
	sending.Wait()
	return r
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

// speak keeps one router connected. It calls sent when its table has been.
func (r *Routers) speak(ctx context.Context, speaker int, updates []network.Update, sent func()) {
	defer sent()
	n := speaker + 1
	from := &net.TCPAddr{IP: netip.AddrFrom4([4]byte{127, 64 + byte(n>>16), byte(n >> 8), byte(n)}).AsSlice()}
	for server := speaker; ctx.Err() == nil; server++ {
		if conn, err := (&net.Dialer{LocalAddr: from}).DialContext(ctx, "tcp", r.servers[server%len(r.servers)]); err == nil {
			r.session(ctx, conn, speaker, updates, sent)
		}
		wait(ctx, time.After(retryAfter))
	}
}

// session sends the table as it is now, and then each later update at its time, until the connection is lost.
func (r *Routers) session(ctx context.Context, conn net.Conn, speaker int, updates []network.Update, sent func()) {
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
	if cmp.Or(w.err, buffer.Flush()) != nil {
		return
	}
	if sent(); !wait(ctx, r.started) {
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
