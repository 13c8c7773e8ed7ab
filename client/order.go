package client

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"changewatch.dev/changewatch/internal/server/link"
)

// A server that lets a read down is asked last until it has passed some checks in a row, which are no caller's reads.
const (
	checkEvery  = time.Second
	checksToWin = 3
)

// standing is what the client makes of one server.
type standing struct {
	// strict is set once it is known to refuse what it does not understand.
	strict atomic.Bool

	mu       sync.Mutex
	answered time.Time
	// checksLeft is above zero while the server is shunned. Each must be answered within bar.
	checksLeft int
	bar        time.Duration
	nextCheck  time.Time
}

func (s *standing) served() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.answered, s.checksLeft = time.Now(), 0
}

// shun notes that another server, though asked later, answered first, and took so long over it.
func (s *standing) shun(other time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.checksLeft == 0 {
		s.nextCheck = time.Now().Add(checkEvery)
	}
	s.checksLeft, s.bar = checksToWin, min(max(quickPatience, 2*other), checkEvery)
}

func (s *standing) shunned() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.checksLeft > 0
}

// answering reports whether the server has lately answered some read. If so it is busy rather than gone, and so are the
// others, most likely: asking one more of them after each wait would multiply their load by their number.
func (s *standing) answering() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return time.Since(s.answered) < slowPatience
}

// checkIfDue starts a check of a shunned server. The check is given how long it may take.
func (s *standing) checkIfDue(check func(time.Duration) bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.checksLeft == 0 || time.Now().Before(s.nextCheck) {
		return
	}
	s.nextCheck = time.Now().Add(checkEvery)
	go func(bar time.Duration) {
		passed := check(bar)
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.checksLeft > 0 {
			if s.checksLeft--; !passed {
				s.checksLeft = checksToWin
			}
		}
	}(s.bar)
}

// order returns the servers in the order in which to ask them: those that hold the vantage point's shard first,
// and those that are shunned last. Each refusal for being busy moves it on by one, among the holders if those are known:
// any other server would only pass the read on to one of them.
func (p *pool) order(ctx context.Context) []int {
	var order, last []int
	if holders, ok := p.holders.Load(readOf(ctx).vantagePoint); ok {
		order = slices.Clone(holders.([]int))
	}
	held := len(order) > 1
	if held {
		order = turned(order, refusalsOf(ctx))
	}
	for server := range p.servers {
		if !slices.Contains(order, server) {
			order = append(order, server)
		}
	}
	order = slices.DeleteFunc(order, func(server int) bool {
		if !p.standings[server].shunned() {
			return false
		}
		p.standings[server].checkIfDue(func(bar time.Duration) bool { return p.hasQuorum(server, bar) })
		last = append(last, server)
		return true
	})
	if order = append(order, last...); held {
		return order
	}
	return turned(order, refusalsOf(ctx))
}

func turned(order []int, by int) []int {
	return slices.Concat(order[by%len(order):], order[:by%len(order)])
}

func (p *pool) hasQuorum(server int, within time.Duration) bool {
	// A slow check is left to end, since giving it up could cost the connection that the next one needs.
	ctx, cancel := context.WithTimeout(context.Background(), checkEvery)
	defer cancel()
	began := time.Now()
	return p.fetch(ctx, quorumCheck(ctx, http.Header{}), nil, server).settles() && time.Since(began) <= within
}

// learnHolders notes where a server that had to pass a read on says that it should have gone.
func (p *pool) learnHolders(ctx context.Context, res *http.Response) {
	names, vp := res.Header.Get(link.HoldersHeader), readOf(ctx).vantagePoint
	if names == "" || vp == "" {
		return
	}
	var holders []int
	for name := range strings.SplitSeq(names, ",") {
		if server := slices.Index(p.servers, name); server >= 0 {
			holders = append(holders, server)
		}
	}
	p.holders.Store(vp, holders)
}
