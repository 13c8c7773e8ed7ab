package replica

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"net/http/httputil"
	"net/url"
	"strconv"
	"strings"
	"time"

	"changewatch.dev/changewatch/internal/replica/core"
	"changewatch.dev/changewatch/internal/replica/reach"
	"changewatch.dev/changewatch/internal/replica/roster"
)

// Where the link between two servers is cut, a third passes on their requests: Raft's and all others.

var (
	errRerouted = errors.New("the link to the server is cut")
	errDown     = errors.New("the server has fallen silent")
)

// way is how a server is reached at present.
type way struct {
	reach.Way
	// relay is the base URL of the server that Via names.
	relay string
	// open ends when requests under way should be given up.
	open context.Context
	end  context.CancelCauseFunc
}

var straight = &way{open: context.Background()}

func (n *Node) way(name string) *way {
	if w := (*n.ways.Load())[name]; w != nil {
		return w
	}
	return straight
}

// Way returns what to put before a path to reach a server, or "" if the server's own address will do.
// The context ends, with a cause, if that way stops working.
func (n *Node) Way(name string) (relay string, open context.Context) {
	w := n.way(name)
	return w.prefix(name, callTraffic), w.open
}

func (w *way) prefix(to string, kind traffic) string {
	if w.relay == "" {
		return ""
	}
	return fmt.Sprintf("%s%s/%d/%s", w.relay, relayPath, kind, url.PathEscape(to))
}

func (n *Node) mono() time.Duration { return time.Since(n.started) }

// tick sends the beacons, and acts on what the last ones showed.
func (n *Node) tick(c *core.Node) {
	servers := c.Roster().Servers
	for _, b := range n.reach.Tick(n.mono(), servers) {
		n.link(linkKey{to: b.To}).send(&parcel{Beacon: b})
	}
	for _, s := range servers {
		id := roster.IDOf(s.Name)
		n.steer(c, s.Name, n.reach.Way(id))
		c.SetGrace(id, n.reach.Grace(id))
	}
	c.SetSlow(n.reach.Slow())
	c.Tick()
}

func (n *Node) steer(c *core.Node, name string, next reach.Way) {
	old := n.way(name)
	if old != straight && old.Way == next {
		return
	}
	w := &way{Way: next, open: old.open, end: old.end}
	if next.Via != 0 {
		w.relay = n.address(c, c.Name(next.Via))
	}
	var cause error
	switch {
	case next.Down && !old.Down:
		cause = errDown
	case next.Via != old.Via && next.Via != 0:
		cause = errRerouted
		n.cfg.Log.Warn("reaching a server through another", "server", name, "through", c.Name(next.Via))
	case next.Via != old.Via:
		n.cfg.Log.Info("reaching a server directly again", "server", name)
	}
	if cause != nil || old == straight {
		w.open, w.end = context.WithCancelCause(context.Background())
	}
	ways := maps.Clone(*n.ways.Load())
	ways[name] = w
	n.ways.Store(&ways)
	if cause != nil && old != straight {
		old.end(cause)
	}
}

// serveRelay passes a request on, to a member that this server reaches directly.
func (n *Node) serveRelay(w http.ResponseWriter, r *http.Request) {
	to := r.PathValue("server")
	kind, _ := strconv.ParseUint(r.PathValue("traffic"), 10, 8)
	way := n.way(to)
	target, err := url.Parse(n.Address(to))
	if err != nil || way == straight || way.Way != (reach.Way{}) || traffic(kind) >= traffics {
		http.Error(w, fmt.Sprintf("%s does not reach %s", n.cfg.Name, to), http.StatusServiceUnavailable)
		return
	}
	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	defer context.AfterFunc(way.open, cancel)()
	defer context.AfterFunc(n.life, cancel)()
	target.Path = strings.TrimSuffix(target.Path, "/") + "/" + r.PathValue("path")
	proxy := httputil.ReverseProxy{
		Rewrite: func(p *httputil.ProxyRequest) {
			p.Out.URL, p.Out.Host = target, ""
			p.Out.Header.Set(FromHeader, n.cfg.Name)
		},
		Transport: n.relays[kind], ErrorLog: slog.NewLogLogger(n.cfg.Log.Handler(), slog.LevelDebug),
	}
	proxy.ServeHTTP(w, r.WithContext(ctx))
}
