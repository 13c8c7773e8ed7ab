package paging

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/test/bufconn"

	"changewatch.dev/changewatch/client"
	"changewatch.dev/changewatch/internal/alert"
	"changewatch.dev/changewatch/internal/prober"
	"changewatch.dev/changewatch/internal/prober/packet"
	"changewatch.dev/changewatch/internal/prober/spool"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server"
	"changewatch.dev/changewatch/internal/server/link"
)

const (
	budget   = 100
	downtime = 15 * time.Second
)

// cluster is servers and probers that reach each other in memory, since virtual time stands still while a socket is read.
type cluster struct {
	*client.Client
	dir       string
	log       *slog.Logger
	addresses []string
	alerts    alert.Config
	restores  int
	running   sync.WaitGroup

	mu      sync.Mutex
	members map[string]*member
	failure error
}

// member is one life of a server.
type member struct {
	*bufconn.Listener
	*server.Server
	address string
	stop    func()
	// conns are all to it and from it. The cluster's lock guards them.
	conns []net.Conn
}

func (m *member) Addr() net.Addr { return net.TCPAddrFromAddrPort(netip.MustParseAddrPort(m.address)) }

func newCluster(ctx context.Context, dir string, servers int, alerts alert.Config, log *slog.Logger) (_ *cluster, err error) {
	c := &cluster{dir: dir, log: log, alerts: alerts, members: map[string]*member{}}
	for i := range servers {
		c.addresses = append(c.addresses, fmt.Sprint("127.0.0.1:", i+1))
	}
	if err = c.startAll(ctx); err == nil {
		c.Client, err = client.New(c.addresses, client.Options{Dial: c.dialer(nil)})
	}
	return c, err
}

// dialer is that of a server, or of a client if from is nil.
func (c *cluster) dialer(from *member) link.DialFunc {
	return func(ctx context.Context, _, address string) (net.Conn, error) {
		c.mu.Lock()
		to, cut := c.members[address], from != nil && c.members[from.address] != from
		c.mu.Unlock()
		if to == nil || cut {
			return nil, &net.OpError{Op: "dial", Err: errors.New("connection refused")}
		}
		conn, err := to.DialContext(ctx)
		if err == nil {
			c.mu.Lock()
			defer c.mu.Unlock()
			if to.conns = append(to.conns, conn); from != nil {
				from.conns = append(from.conns, conn)
			}
		}
		return conn, err
	}
}

func (c *cluster) config(address string) server.Config {
	return server.Config{
		Dir: filepath.Join(c.dir, fmt.Sprint(address, "-", c.restores)), Listen: address, Peers: slices.Clone(c.addresses),
		Shards: sites, Budget: budget, Alerts: c.alerts, Log: c.log.With("server", address),
	}
}

func (c *cluster) startAll(ctx context.Context) (err error) {
	for _, address := range c.addresses {
		err = errors.Join(err, c.start(ctx, address))
	}
	return err
}

func (c *cluster) start(ctx context.Context, address string) (err error) {
	m, born, cfg := &member{Listener: bufconn.Listen(32 << 10), address: address}, time.Now(), c.config(address)
	cfg.Listener, cfg.Dial, cfg.Uptime = m, c.dialer(m), func() time.Duration { return time.Since(born) }
	if m.Server, err = server.Open(cfg); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	done := make(chan struct{})
	m.stop = func() { cancel(); <-done }
	c.mu.Lock()
	defer c.mu.Unlock()
	c.members[address] = m
	c.run(func() error {
		defer close(done)
		return m.Run(ctx)
	})
	return nil
}

func (c *cluster) run(program func() error) {
	c.running.Go(func() {
		err := program()
		c.mu.Lock()
		defer c.mu.Unlock()
		c.failure = errors.Join(c.failure, err)
	})
}

// crash cuts the catalog's leader off before it stops, so that it hands nothing over. It returns the address.
func (c *cluster) crash() string {
	all := c.up()
	m := all[max(0, slices.IndexFunc(all, (*member).LeadsCatalog))]
	c.mu.Lock()
	delete(c.members, m.address)
	conns := m.conns
	c.mu.Unlock()
	for _, conn := range conns {
		conn.Close()
	}
	m.stop()
	return m.address
}

// restore replaces all servers by those of a backup.
func (c *cluster) restore(ctx context.Context) error {
	var backup bytes.Buffer
	err := c.TakeBackup(ctx, true, func(write func(io.Writer) error) error {
		backup.Reset()
		return write(&backup)
	})
	if err != nil {
		return err
	}
	for range c.addresses {
		c.crash()
	}
	time.Sleep(downtime)
	c.restores++
	if err := server.Restore(c.config(c.addresses[0]), &backup); err != nil {
		return err
	}
	return c.startAll(ctx)
}

func (c *cluster) up() (all []*member) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, address := range c.addresses {
		if m := c.members[address]; m != nil {
			all = append(all, m)
		}
	}
	return all
}

func (c *cluster) reload(alerts alert.Config) (err error) {
	c.alerts = alerts
	for _, m := range c.up() {
		err = errors.Join(err, m.SetAlerts(alerts))
	}
	return err
}

func vantagePoint(site int) route.VP { return route.VP(fmt.Sprint("vp", site)) }

func (c *cluster) probe(ctx context.Context, p *port) {
	vp, calls := vantagePoint(p.site), link.New(nil, c.dialer(nil))
	source := packet.Source{V4: route.AddrOf(netip.AddrFrom4([4]byte{192, 0, 2, byte(1 + p.site)})), Flow: packet.DefaultFlow(packet.ICMP)}
	c.run(func() error {
		defer calls.CloseIdleConnections()
		return prober.Run(ctx, prober.Options{
			VP: vp, Dir: filepath.Join(c.dir, string(vp)), SpoolLimit: spool.DefaultLimit, Source: source, Conn: p,
			Sync: link.NewProber(slices.Clone(c.addresses), calls).Sync, Log: c.log.With("vp", vp),
		})
	})
}

// wait returns once the context of the programs has ended them.
func (c *cluster) wait() error {
	c.running.Wait()
	if c.Client != nil {
		c.Close()
	}
	time.Sleep(time.Minute) // virtual time stops when the test returns, so the last sleepers must wake first
	return c.failure
}
