package link

import (
	"context"
	"fmt"
	"time"

	"changewatch.dev/changewatch/internal/probe"
)

// Sync is a prober's call to the leader of its shard.
const Sync Method[probe.SyncRequest, probe.SyncReply] = "/prober/v1/Sync"

const (
	// syncTimeout is what a paused leader costs a prober.
	syncTimeout = time.Second
	// backlogTimeout leaves time for the largest requests, which empty a spool.
	backlogTimeout = 2500 * time.Millisecond
)

// Prober is a prober's line to whichever server leads its shard. It is not safe for concurrent use.
type Prober struct {
	net     *Net
	servers []string
	turn    int
	server  string
}

// NewProber starts with the first of servers, of which there must be at least one.
func NewProber(servers []string, n *Net) *Prober {
	return &Prober{net: n, servers: servers, server: servers[0]}
}

// Sync makes one attempt. After an error, the next one goes to the leader that was named, or else the next server.
func (p *Prober) Sync(ctx context.Context, req *probe.SyncRequest) (*probe.SyncReply, error) {
	timeout := syncTimeout
	if req.More {
		timeout = backlogTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	asked := p.server
	reply, err := Sync.Call(ctx, p.net, asked, req)
	if err == nil {
		return reply, nil
	}
	if p.server = leaderIn(err); p.server == "" {
		p.server = p.after(asked)
	}
	return nil, fmt.Errorf("%s: %w", asked, err)
}

// Server returns the address that the next call goes to.
func (p *Prober) Server() string { return p.server }

// after takes the configured servers in turn, passing over the one that has just failed.
func (p *Prober) after(failed string) string {
	for range p.servers {
		if p.turn = (p.turn + 1) % len(p.servers); p.servers[p.turn] != failed {
			break
		}
	}
	return p.servers[p.turn]
}
