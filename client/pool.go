package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"changewatch.dev/changewatch/internal/server/link"
)

const (
	// writeTimeout bounds a write, with all its attempts since a server was last too busy for it.
	writeTimeout = time.Minute
	retryPause   = 100 * time.Millisecond
	// A write's server is checked after suspectAfter. frozenAfter outlasts the 4 s for which one without a quorum waits.
	suspectAfter = 2 * time.Second
	frozenAfter  = 7 * time.Second
)

var errFrozen = connect.NewError(connect.CodeUnavailable, errors.New("the server stopped answering"))

// foundKey holds a flag for whether a stream was sent to a server that had just shown a quorum.
type foundKey struct{}

// pool is the HTTP client under the generated one. It decides which server gets a request.
type pool struct {
	net     *link.Net
	servers []string
	token   string
	hedges  allowance
	retries retryBudget
	// standings is by server, and holders has the servers of each vantage point whose reads would otherwise be passed on.
	standings []standing
	holders   sync.Map
}

func newPool(net *link.Net, servers []string, token string) *pool {
	return &pool{net: net, servers: servers, token: token, standings: make([]standing, len(servers))}
}

// attempt is one server's answer, read in full.
type attempt struct {
	server int
	res    *http.Response
	err    error
}

// settles reports whether another server would say the same.
func (a attempt) settles() bool {
	return a.err == nil && a.res.StatusCode != http.StatusServiceUnavailable && !a.busy()
}

// busy reports whether the server is at one of its limits.
func (a attempt) busy() bool { return a.err == nil && a.res.StatusCode == http.StatusTooManyRequests }

// Do implements connect.HTTPClient.
func (p *pool) Do(req *http.Request) (*http.Response, error) {
	req.Header.Set("User-Agent", "changewatch")
	if p.token != "" {
		req.Header.Set("Authorization", "Bearer "+p.token)
	}
	body, err := io.ReadAll(req.Body)
	if err != nil {
		return nil, err
	}
	if strings.HasPrefix(req.Header.Get("Content-Type"), "application/connect+") {
		picked := p.pick(req)
		if found, ok := req.Context().Value(foundKey{}).(*atomic.Bool); ok {
			found.Store(picked.settles())
		}
		if errors.Is(picked.err, errTooOld) {
			return nil, picked.err
		}
		return p.send(req.Context(), req, body, picked.server)
	}
	// A write is never given up for the budget's sake: an import's parts must all go in, and its caller bounds their number.
	for ctx, busy := req.Context(), (backoff{}); ; {
		a := p.call(req.WithContext(busy.steer(ctx)), body)
		if a.settles() {
			p.retries.earn()
		}
		if !a.busy() || !busy.wait(ctx, busyFor) || readOf(ctx).patience != 0 && !p.retries.await(ctx) {
			return a.res, a.err
		}
	}
}

func (p *pool) call(req *http.Request, body []byte) attempt {
	if wait := readOf(req.Context()).patience; wait != 0 {
		return p.race(req, body, wait)
	}
	return p.write(req, body)
}

// race asks the servers in turn, without giving up on a slow one, and returns the first answer that settles it.
func (p *pool) race(req *http.Request, body []byte, wait time.Duration) attempt {
	start, order := time.Now(), p.order(req.Context())
	ctx, cancel := context.WithTimeout(req.Context(), MaxAge)
	defer cancel()
	ctx, outrun := context.WithCancelCause(ctx)
	defer outrun(link.ErrOutrun)
	// An answer that is arriving is not asked for again: if the slow link is the caller's, the copies would have to share it.
	var arrived atomic.Pointer[time.Time]
	ctx = link.OnProgress(ctx, func() { arrived.Store(new(time.Now())) })
	done := make(chan attempt, len(p.servers))
	var refusal attempt
	var waiting []int
	p.hedges.earn()
	silentAfter := slowPatience
	if refusalsOf(ctx) > 0 {
		silentAfter = busyPatience
	}
	var asked []time.Time
	impatient := time.NewTimer(wait)
	defer impatient.Stop()
	askNext := func() {
		if len(asked) < len(order) {
			server := order[len(asked)]
			go func() { done <- p.fetch(ctx, req, body, server) }()
			asked, waiting = append(asked, time.Now()), append(waiting, server)
			impatient.Reset(wait)
		}
	}
	askNext()
	for len(waiting) > 0 {
		select {
		case <-impatient.C:
			if at := arrived.Load(); at != nil && time.Since(*at) < slowPatience {
				impatient.Reset(slowPatience)
				continue
			}
			if len(asked) == len(order) || p.stranded(waiting, order[len(asked)]) || p.hedges.spend() {
				askNext()
				continue
			}
			waited := time.Since(start)
			if waited >= silentAfter && !slices.ContainsFunc(waiting, func(server int) bool { return p.standings[server].answering() }) {
				askNext()
			}
			impatient.Reset(max(slowPatience, waited))
		case a := <-done:
			// The clock is read again because this process may itself have been paused.
			if time.Since(start) >= MaxAge {
				if len(asked) < len(order) { // the slow link may have been that server's
					p.standings[a.server].shun(0)
				}
				return attempt{err: connect.NewError(connect.CodeUnavailable, fmt.Errorf("no server answered within %v", MaxAge))}
			}
			if a.settles() {
				place := slices.Index(order, a.server)
				for _, outrun := range order[:place] {
					p.standings[outrun].shun(time.Since(asked[place]))
				}
				p.standings[a.server].served()
				p.learnHolders(ctx, a.res)
				return a
			}
			if a.busy() { // the caller rests before it tries the next
				p.hedges.suspend()
				return a
			}
			waiting = slices.DeleteFunc(waiting, func(server int) bool { return server == a.server })
			if arrived.Store(nil); refusal.res == nil { // a server's own refusal says more than a broken connection
				refusal = a
			}
			askNext()
		}
	}
	return refusal
}

// stranded reports whether a read waits only at servers that others have since found wanting, while next is not one.
func (p *pool) stranded(waiting []int, next int) bool {
	well := func(server int) bool { return !p.standings[server].shunned() }
	return well(next) && !slices.ContainsFunc(waiting, well)
}

// pick finds a server that has a quorum, so that a write or a stream does not wait at one that is paused or cut off.
func (p *pool) pick(req *http.Request) attempt {
	return p.race(quorumCheck(req.Context(), req.Header), nil, quickPatience)
}

func quorumCheck(ctx context.Context, header http.Header) *http.Request {
	return (&http.Request{Method: http.MethodGet, URL: &url.URL{Path: link.QuorumPath}, Header: header}).WithContext(ctx)
}

// write tries again for as long as an election may take, provided that some server is there at all.
func (p *pool) write(req *http.Request, body []byte) attempt {
	ctx, cancel := context.WithTimeout(req.Context(), writeTimeout)
	defer cancel()
	for start, first := time.Now(), true; ; first = false {
		a := p.pick(req)
		if a.err != nil {
			return a
		}
		if a.settles() {
			if a = p.fetchWhileAlive(ctx, req, body, a.server); !a.settles() && !a.busy() {
				p.standings[a.server].shun(0) // it may be a read-only copy, which has a quorum all the same
			}
		}
		// An import that gave way to probing may have taken all that time before a leader was lost.
		if a.settles() || a.busy() || ctx.Err() != nil || !first && time.Since(start) > 2*MaxAge {
			return a
		}
		time.Sleep(retryPause)
	}
}

// fetchWhileAlive gives up on a server that has frozen or is cut off. One that is only slow still answers a check, if only to refuse it.
func (p *pool) fetchWhileAlive(ctx context.Context, req *http.Request, body []byte, server int) attempt {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		for ctx.Err() == nil {
			select {
			case <-ctx.Done():
			case <-time.After(suspectAfter):
				check, stop := context.WithTimeout(ctx, frozenAfter)
				if a := p.fetch(check, quorumCheck(check, req.Header), nil, server); a.err != nil {
					cancel(errFrozen)
				}
				stop()
			}
		}
	}()
	a := p.fetch(ctx, req, body, server)
	if a.err != nil && errors.Is(context.Cause(ctx), errFrozen) {
		a.err = errFrozen
	}
	return a
}

// fetch gives no answer of a server that has not been vetted. Every write and stream waits for one, to its check of the quorum.
func (p *pool) fetch(ctx context.Context, req *http.Request, body []byte, server int) attempt {
	a := p.fetchUnvetted(ctx, req, body, server)
	if a.err != nil {
		return a
	}
	return p.vet(ctx, req.Header, a)
}

func (p *pool) fetchUnvetted(ctx context.Context, req *http.Request, body []byte, server int) attempt {
	res, err := p.send(ctx, req, body, server)
	if err != nil {
		return attempt{server: server, err: err}
	}
	defer res.Body.Close()
	data, err := io.ReadAll(res.Body)
	if err != nil {
		return attempt{server: server, err: err}
	}
	whole := *res
	whole.Body = io.NopCloser(bytes.NewReader(data))
	return attempt{server: server, res: &whole}
}

func (p *pool) send(ctx context.Context, req *http.Request, body []byte, server int) (*http.Response, error) {
	out, err := http.NewRequestWithContext(ctx, req.Method, p.net.URL(p.servers[server], req.URL.Path), bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	out.Header = req.Header.Clone()
	return p.net.Do(out)
}
