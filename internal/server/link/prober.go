package link

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
)

// The calls of a prober. Sync goes to the leader of its shard. Leader asks any server who that is, if it knows.
const (
	Sync   Method[probe.SyncRequest, probe.SyncReply] = "/prober/v1/Sync"
	Leader Method[route.VP, string]                   = "/prober/v1/Leader"
)

const (
	// doubtAfter is how often a prober that waits for a reply asks whether its server still leads.
	doubtAfter  = 400 * time.Millisecond
	doubtAtLast = time.Second
	// syncTimeout ends the wait even if it does. It is shorter than a lease. It starts again with each piece of a reply,
	// since a long list of exclusions may take any time on a slow link.
	syncTimeout = 6 * time.Second
	// polled is how many servers it asks. If every prober kept a connection to each, a slow cluster would get slower.
	polled = 2
)

// Prober is a prober's line to whichever server leads its shard. It is not safe for concurrent use.
type Prober struct {
	// Members may be replaced before the first call.
	Members *Members

	net     *Net
	servers []string
	turn    int
	server  string
	// line is set once a server has offered one.
	line *line
	// silent is the last server that gave no answer at all. It is not tried again unless another names it, or a call succeeds.
	silent string
	// took is how long the last reply took.
	took      time.Duration
	unreached unreached
	// listed is when a server last named the members.
	listed time.Time
	// served is when a call last succeeded, and turns counts the servers that have been given up since.
	served time.Time
	turns  int
}

// NewProber starts with the first of servers, of which there must be at least one.
func NewProber(servers []string, n *Net) *Prober {
	return &Prober{Members: &Members{}, net: n, servers: servers, server: servers[0], unreached: unreached{servers: map[string]failures{}}}
}

// Sync makes one attempt. After an error, the next one goes to the leader that was named, or else the next server.
// A connection may be kept for later attempts until life ends.
func (p *Prober) Sync(life context.Context, req *probe.SyncRequest) (*probe.SyncReply, error) {
	ctx, giveUp := context.WithCancelCause(life)
	defer giveUp(nil)
	silence := time.AfterFunc(syncTimeout, func() { giveUp(context.DeadlineExceeded) })
	defer silence.Stop()
	asked, vp, began := p.server, req.VP, time.Now()
	unreached := p.unreached.lasting()
	req.Unreached, req.WantServers = unreached, time.Since(p.listed) >= retryEvery
	neighbours := p.neighbours(asked)
	// A leader that is known to be slow is not doubted for being so again, until it could have been replaced.
	doubt := time.AfterFunc(min(max(doubtAfter, 2*p.took), doubtAtLast), func() {
		leader := asked
		for leader == asked && ctx.Err() == nil {
			leader = p.poll(ctx, asked, neighbours, unreached, vp)
		}
		giveUp(NotLeader(leader))
	})
	defer doubt.Stop()
	reply, err := p.call(ctx, req, func() { silence.Reset(syncTimeout) })
	p.unreached.note(asked, began, err == nil || connect.IsWireError(err))
	if p.took = 0; err == nil {
		p.took, p.silent, p.served, p.turns = time.Since(began), "", time.Now(), 0
		if reply.Line && p.line == nil {
			p.line = newLine(life, p.net, asked, reply.Dense)
		}
		if reply.Servers != nil {
			p.listed = began
			p.Members.set(reply.Servers)
		}
		if reply.RelayedTo != "" {
			p.unreached.retry(ctx, p.net, reply.RelayedTo, vp)
		}
		return reply, nil
	}
	if ctx.Err() != nil {
		p.silent = asked
	}
	if p.server = cmp.Or(leaderIn(err), leaderIn(context.Cause(ctx))); p.server == "" {
		p.server = p.after(asked)
	}
	if errors.Is(context.Cause(ctx), context.DeadlineExceeded) {
		p.net.CloseIdleConnections() // a firewall that has forgotten this connection has forgotten those too
		err = connect.NewError(connect.CodeDeadlineExceeded, context.DeadlineExceeded)
	}
	return nil, fmt.Errorf("%s: %w", asked, err)
}

// call makes an ordinary call if there is no line, or that has broken. To a leader it is then as if a reply had been lost.
func (p *Prober) call(ctx context.Context, req *probe.SyncRequest, heard func()) (*probe.SyncReply, error) {
	if p.line != nil && (p.line.server != p.server || p.line.life.Err() != nil) {
		p.hangUp()
	}
	if p.line != nil && p.line.open.Load() {
		reply, err := p.line.call(ctx, req, heard)
		if err == nil || connect.IsWireError(err) {
			return reply, err
		}
		p.hangUp()
	}
	return Sync.Call(OnProgress(ctx, heard), p.net, p.server, req)
}

func (p *Prober) hangUp() {
	p.line.close()
	p.line = nil
}

// neighbours returns the few configured servers that follow one.
func (p *Prober) neighbours(server string) []string {
	i := slices.Index(p.servers, server)
	others := slices.Concat(p.servers[i+1:], p.servers[:max(i, 0)])
	return others[:min(polled, len(others))]
}

// poll asks the neighbours who leads, and returns "" if those that answer know of nobody. It takes doubtAfter unless the
// leader has changed. A timeout alone cannot tell a paused leader from a busy one, and giving up on a busy one
// loses its reply and sends it the same results again. So silence is no reason to.
func (p *Prober) poll(ctx context.Context, leader string, neighbours, unreached []string, vp route.VP) string {
	round, cancel := context.WithTimeout(ctx, doubtAfter)
	defer cancel()
	answers := make(chan string, polled)
	for _, server := range neighbours {
		go func() {
			if name, err := Leader.Call(round, p.net, server, &vp); err == nil {
				answers <- *name
			}
		}()
	}
	for answered, confirmed := false, false; ; {
		select {
		case named := <-answers:
			if slices.Contains(unreached, named) {
				named = leader // which passes the call on
			}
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

// after takes the configured servers in turn, passing over the one that has just failed. If none serves for longer than an election takes, the members join them.
func (p *Prober) after(failed string) string {
	if p.turns++; p.turns >= len(p.servers) && time.Since(p.served) >= relayAfter {
		p.servers = p.Members.After(p.servers)
	}
	for range p.servers {
		if p.turn = (p.turn + 1) % len(p.servers); p.servers[p.turn] != failed && (p.servers[p.turn] != p.silent || len(p.servers) < 3) {
			break
		}
	}
	return p.servers[p.turn]
}
