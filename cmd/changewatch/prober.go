package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"

	"github.com/alecthomas/kong"

	"changewatch.dev/changewatch/internal/prober"
	"changewatch.dev/changewatch/internal/prober/packet"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/prober/share"
	"changewatch.dev/changewatch/internal/prober/spool"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server"
	"changewatch.dev/changewatch/internal/server/auth/enrol"
	"changewatch.dev/changewatch/internal/server/config"
	"changewatch.dev/changewatch/internal/server/link"
)

func init() { command("prober", "Run", "Probe from one vantage point.", &proberCmd{}) }

type proberCmd struct {
	settings
	Name    string   `required:"" help:"The vantage point's name."`
	Servers []string `help:"The cluster's servers." placeholder:"HOST:PORT" default:"127.0.0.1:7400" env:"CHANGEWATCH_SERVERS" aliases:"server"`
	Data    string   `required:"" type:"path" placeholder:"DIR" help:"Where results wait until the cluster has saved them."`

	JoinTokenFile string `group:"Enrolment" placeholder:"FILE" help:"A file that holds a join token; or put the token in CHANGEWATCH_JOIN_TOKEN. It is needed only while the prober has no identity."`
	Identity      string `group:"Enrolment" placeholder:"FILE" help:"Where the prober keeps its key and certificate, in place of identity.pem in --data."`

	Raw       bool     `required:"" xor:"network" group:"Network" help:"Send real packets to the real network. Needs Linux and CAP_NET_RAW."`
	Tunnel    string   `required:"" xor:"network,interface" group:"Network" placeholder:"HOST:PORT" help:"Send packets to a simulator instead."`
	Source    []string `group:"Network" placeholder:"ADDRESS" help:"Source addresses, one of each IP version at most. With --raw the default is those that the host uses at the time."`
	Interface string   `xor:"interface" group:"Network" placeholder:"NAME" help:"Send and listen on this interface only."`

	Protocol  packet.Protocol `group:"Probes" default:"icmp" help:"icmp, udp or tcp."`
	Port      uint16          `group:"Probes" help:"The destination port, in place of 33435 for UDP and 443 for TCP."`
	FlowLabel uint32          `group:"Probes" help:"The IPv6 flow label."`
	Budget    int             `group:"Probes" help:"The most probes a second, whatever the cluster allows."`
	// This keeps a host with a prober on each uplink within one budget. It is off since each then probes more slowly, so turn it on
	// if the limit is the host's and not each uplink's. See journal/another-way.md.
	ShareBudget string `group:"Probes" type:"path" placeholder:"FILE" help:"Divide the budget evenly among the running probers of this host that name this file, as for one on each uplink."`
	GapLimit    int    `group:"Probes" default:"5" help:"Silent hops in a row that end a trace."`

	AuditLog string `placeholder:"FILE" help:"Append every order started and every result acknowledged to this file, as CBOR."`
	logFlags
	faultFlags
}

// BeforeResolve is called by kong.
func (c *proberCmd) BeforeResolve(ctx *kong.Context) error {
	return c.resolve(ctx, func(file *config.File) config.Section { return file.Prober })
}

// Validate is called by kong.
func (c *proberCmd) Validate() error {
	switch {
	case c.Tunnel != "" && len(c.Source) == 0:
		return errors.New("--tunnel needs --source, by which the simulator knows the vantage point")
	case len(c.Servers) == 0:
		return errors.New("--servers is empty")
	case c.Budget < 0:
		return errors.New("--budget cannot be negative")
	case c.GapLimit < 1 || c.GapLimit > route.MaxHops:
		return fmt.Errorf("--gap-limit must be from 1 to %d", route.MaxHops)
	case c.FlowLabel >= 1<<20:
		return fmt.Errorf("--flow-label must be below %d", 1<<20)
	case c.Port != 0 && c.Protocol == packet.ICMP:
		return errors.New("--port needs --protocol udp or tcp")
	}
	return nil
}

func (c *proberCmd) Run(ctx context.Context) error {
	// A prober's work is one short loop, and idle threads looking for more would cost as much again.
	runtime.GOMAXPROCS(1)
	source, err := c.source()
	if err != nil {
		return err
	}
	o := prober.Options{
		VP: route.VP(c.Name), Limit: c.Budget, GapLimit: c.GapLimit, Dir: c.Data, SpoolLimit: spool.DefaultLimit, Source: source,
		Log: c.log().With("vp", c.Name),
	}
	if c.ShareBudget != "" {
		member, err := share.Join(c.ShareBudget)
		if err != nil {
			return fmt.Errorf("--share-budget: %w", err)
		}
		defer member.Close()
		o.Sharers = member.Count
	}
	if c.Raw {
		o.Conn, err = packet.OpenRaw(&o.Source, c.Interface)
	} else {
		o.Conn, err = packet.DialTunnel(c.Tunnel)
	}
	if err != nil {
		return err
	}
	defer o.Conn.Close()
	if c.AuditLog != "" {
		file, err := os.OpenFile(c.AuditLog, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
		if err != nil {
			return err
		}
		defer file.Close()
		o.Audit = file
	}
	members := link.OpenMembers(filepath.Join(c.Data, "members.json"), c.Servers, o.Log)
	identity, err := c.enrol(ctx, members, o.Log)
	if err != nil {
		return err
	}
	go identity.Keep(ctx)
	leader, release := link.NewProber(c.Servers, identity.Net), server.Version()
	leader.Members = members
	o.Sync = func(ctx context.Context, req *probe.SyncRequest) (*probe.SyncReply, error) {
		req.About.Release = release
		return leader.Sync(ctx, req)
	}
	return prober.Run(ctx, o)
}

func (c *proberCmd) enrol(ctx context.Context, members *link.Members, log *slog.Logger) (*enrol.Identity, error) {
	file := cmp.Or(c.Identity, filepath.Join(c.Data, "identity.pem"))
	token, err := readToken(c.JoinTokenFile, "CHANGEWATCH_JOIN_TOKEN")
	// A token that has been used may be deleted.
	if _, missing := os.Stat(file); err != nil && (missing != nil || !errors.Is(err, fs.ErrNotExist)) {
		return nil, fmt.Errorf("the join token: %w", err)
	}
	return enrol.Open(ctx, enrol.Config{VP: route.VP(c.Name), File: file, JoinToken: token, Servers: c.Servers, Members: members, Dial: c.dial, Log: log})
}

func (c *proberCmd) source() (packet.Source, error) {
	s := packet.Source{Flow: packet.DefaultFlow(c.Protocol)}
	if s.Flow.Label = c.FlowLabel; c.Port != 0 {
		s.Flow.DestPort = c.Port
	}
	for _, text := range c.Source {
		addr, err := route.ParseAddr(text)
		switch {
		case err != nil:
			return s, fmt.Errorf("--source: %w", err)
		case addr.IP().IsUnspecified():
			return s, fmt.Errorf("--source: %s is no address to send from", text)
		case s.For(addr).Answers():
			return s, fmt.Errorf("--source: %s and %s are of one IP version", s.For(addr), addr)
		case addr.IP().Is4():
			s.V4 = addr
		default:
			s.V6 = addr
		}
	}
	return s, nil
}
