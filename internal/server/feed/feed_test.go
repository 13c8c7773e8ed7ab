package feed

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"log/slog"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/loopback"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/heard"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// cluster fails as many commits as it is told to, and then keeps the hints.
type cluster struct {
	mu       sync.Mutex
	failures int
	hints    []string
}

func (c *cluster) Commit(_ context.Context, e *catalog.Entry) (*catalog.Outcome, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.failures--; c.failures >= 0 {
		return nil, errors.New("no leader")
	}
	for _, h := range e.Hints {
		c.hints = append(c.hints, h.Prefix+strings.Trim(fmt.Sprint(h.Hops), "[]"))
	}
	return &catalog.Outcome{}, nil
}

func (c *cluster) InventorySince(context.Context, []byte) (iter.Seq[*api.Interface], []byte, error) {
	return slices.Values(interfaces), nil, nil
}

func (c *cluster) Hear(context.Context, []heard.Message) error { return nil }

func (c *cluster) has(hint string) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Contains(c.hints, hint)
}

func await(t *testing.T, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("gave up waiting for", what)
		}
	}
}

// start runs both feeds on loopback, where they admit 127.0.0.2 alone.
func start(t *testing.T, c *cluster) *Feeds {
	t.Parallel()
	// Syslog needs a port that is free for UDP too. A claim holds that on 127.0.0.1 alone.
	address, claim, err := loopback.Claim()
	t.Cleanup(func() { must(claim, err).Close() })
	bmp := Inlet{"127.0.0.1:0", []string{"127.0.0.2"}}
	syslog := Inlet{strings.Replace(address, "127.0.0.1", "127.0.0.4", 1), bmp.Sources}
	f := must(Open(Config{BMP: bmp, Syslog: syslog}, c, slog.New(slog.NewTextHandler(t.Output(), nil))))
	var running sync.WaitGroup
	running.Go(func() { f.Run(t.Context()) })
	t.Cleanup(running.Wait)
	await(t, "the inventory", func() bool { return f.inventory.Load().byName != nil })
	return f
}

func say(t *testing.T, from string, to net.Addr, text string) net.Conn {
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(from)}}
	if to.Network() == "udp" {
		dialer.LocalAddr = &net.UDPAddr{IP: net.ParseIP(from)}
	}
	conn := must(dialer.Dial(to.Network(), to.String()))
	t.Cleanup(func() { _ = conn.Close() })
	_, _ = io.WriteString(conn, text) // it may have been refused already
	return conn
}

func mustClose(t *testing.T, what string, conn net.Conn) {
	t.Helper()
	_ = conn.SetReadDeadline(time.Now().Add(time.Minute))
	if _, err := conn.Read(make([]byte, 1)); err == nil || strings.Contains(err.Error(), "timeout") {
		t.Errorf("%s: the connection stayed open", what)
	}
}

func TestOnlyListedSourcesAreHeard(t *testing.T) {
	c := &cluster{}
	f := start(t, c)
	const news = "<187>core1 %LINK-3-UPDOWN: Interface Gi0/"
	mustClose(t, "BMP", say(t, "127.0.0.3", f.bmp.listener.Addr(), announce(peer, "198.18.9.0/24")))
	mustClose(t, "syslog", say(t, "127.0.0.3", f.syslog.listener.Addr(), news+"10\n"))
	say(t, "127.0.0.3", f.datagrams.LocalAddr(), news+"10")

	say(t, "127.0.0.2", f.bmp.listener.Addr(), announce(peer, "198.18.1.0/24"))
	say(t, "127.0.0.2", f.datagrams.LocalAddr(), news+"1")
	say(t, "127.0.0.2", f.syslog.listener.Addr(), fmt.Sprint("<1>nothing\n", len(news)+5, " ", news, "2.200"))
	await(t, "the hints", func() bool { return c.has("198.18.1.0/24") && c.has("192.0.2.0") && c.has("192.0.2.20") })
	if c.has("198.18.9.0/24") || c.has("192.0.2.100") {
		t.Error("a stranger was heard")
	}
}

func TestInputPastALimitEndsTheSessionAtOnce(t *testing.T) {
	f := start(t, &cluster{})
	for what, text := range map[string]string{"4 GiB": "\x03\xff\xff\xff\xff\x00", "no length": "\x03\x00\x00\x00\x00\x00", "HTTP": "GET / HTTP/1.1"} {
		mustClose(t, what, say(t, "127.0.0.2", f.bmp.listener.Addr(), text))
	}
	for what, text := range map[string]string{"a long count": "9999999999 <1>", "a long line": strings.Repeat("x", mostSyslog+1)} {
		mustClose(t, what, say(t, "127.0.0.2", f.syslog.listener.Addr(), text))
	}
}

func TestOneSourceCannotTakeEverySession(t *testing.T) {
	f := start(t, &cluster{})
	for range mostPerSource {
		say(t, "127.0.0.2", f.bmp.listener.Addr(), "")
	}
	mustClose(t, "one too many", say(t, "127.0.0.2", f.bmp.listener.Addr(), ""))
}

func TestAHintOutlastsAnElection(t *testing.T) {
	c := &cluster{failures: 2}
	say(t, "127.0.0.2", start(t, c).bmp.listener.Addr(), announce(peer, "198.18.1.0/24"))
	await(t, "the hint", func() bool { return c.has("198.18.1.0/24") })
}

func TestConfig(t *testing.T) {
	for want, in := range map[string]Inlet{
		"<nil>":       {},
		"go together": {Listen: ":11019"},
		"are listed":  {Sources: []string{"192.0.2.1"}},
		"host:port":   {"192.0.2.1", []string{"192.0.2.1"}},
		"bmp_sources": {":11019", []string{"core1"}},
	} {
		if err := (Config{BMP: in}).Check(); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%+v: got %v, want %s", in, err, want)
		}
	}
}
