package link

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/probe"
	"changewatch.dev/changewatch/internal/route"
)

// The calls of a prober. Sync goes to the leader of its shard. Leader asks any server who that is, if it knows.
const (
	Sync   Method[probe.SyncRequest, probe.SyncReply] = "/prober/v1/Sync"
	Leader Method[route.VP, string]                   = "/prober/v1/Leader"
)

const (
	// doubtAfter is how often a prober that waits for a reply asks whether its server still leads.
	doubtAfter = 400 * time.Millisecond
	// syncTimeout ends the wait even if it does. It is shorter than a lease.
	syncTimeout = 6 * time.Second
	// polledAtOnce is how many servers it asks each time. If every prober asked all, a slow cluster would get slower.
	polledAtOnce = 2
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
	ctx, cancel := context.WithTimeout(ctx, syncTimeout)
	defer cancel()
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	asked, vp := p.server, req.VP
	doubt := time.AfterFunc(doubtAfter, func() {
		leader, others := asked, p.others(asked)
		for turn := 0; leader == asked && ctx.Err() == nil; turn += polledAtOnce {
			leader = p.poll(ctx, others, turn, asked, vp)
		}
		giveUp(NotLeader(leader))
	})
	defer doubt.Stop()
	reply, err := Sync.Call(ctx, p.net, asked, req)
	if err == nil {
		return reply, nil
	}
	if p.server = cmp.Or(leaderIn(err), leaderIn(context.Cause(ctx))); p.server == "" {
		p.server = p.after(asked)
	}
	return nil, fmt.Errorf("%s: %w", asked, err)
}

// others returns the configured servers but one, beginning with the one after it.
func (p *Prober) others(server string) []string {
	i := slices.Index(p.servers, server)
	return slices.Concat(p.servers[i+1:], p.servers[:max(i, 0)])
}

// poll asks some servers who leads, and returns "" if those that answer know of nobody. It takes doubtAfter unless the
// leader has changed. A timeout alone cannot tell a paused leader from a busy one, and giving up on a busy one
// loses its reply and sends it the same results again. So silence is no reason to.
func (p *Prober) poll(ctx context.Context, servers []string, turn int, leader string, vp route.VP) string {
	round, cancel := context.WithTimeout(ctx, doubtAfter)
	defer cancel()
	answers := make(chan string, polledAtOnce)
	for i := range min(polledAtOnce, len(servers)) {
		go func() {
			if name, err := Leader.Call(round, p.net, servers[(turn+i)%len(servers)], &vp); err == nil {
				answers <- *name
			}
		}()
	}
	for answered, confirmed := false, false; ; {
		select {
		case named := <-answers:
			if named != leader && named != "" {
				return named
			}
			answered, confirmed = true, confirmed || named == leader
		case <-round.Done():
			if answered && !confirmed {
				return ""
			}
			return leader
		}
	}
}

// after takes the configured servers in turn, passing over the one that has just failed.
func (p *Prober) after(failed string) string {
	for range p.servers {
		if p.turn = (p.turn + 1) % len(p.servers); p.servers[p.turn] != failed {
			break
		}
	}
	return p.servers[p.turn]
}
