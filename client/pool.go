package client

import (
	"bytes"
	"context"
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

	"changewatch.dev/changewatch/internal/link"
)

const (
	// stayFor is how long the client keeps to another server before it tries its first choice again.
	stayFor = 5 * time.Second
	// writeTimeout bounds a write, with all its attempts since a server was last too busy for it.
	writeTimeout = time.Minute
	retryPause   = 100 * time.Millisecond
)

// pool is the HTTP client under the generated one. It decides which server gets a request.
type pool struct {
	net     *link.Net
	servers []string
	token   string
	detour  atomic.Pointer[detour]
	hedges  allowance
	// answered holds, by server, when each last answered a read.
	answered sync.Map
}

// detour notes that a server other than the first choice answered.
type detour struct {
	server int
	until  time.Time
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
	if p.token != "" {
		req.Header.Set("Authorization", "Bearer "+p.token)
	}
	body, err := io.ReadAll(req.Body)
	if err != nil {
		return nil, err
	}
	if strings.HasPrefix(req.Header.Get("Content-Type"), "application/connect+") {
		return p.send(req.Context(), req, body, p.pick(req).server)
	}
	for busy := (backoff{}); ; {
		a := p.call(req.WithContext(busy.steer(req.Context())), body)
		if !a.busy() || !busy.wait(req.Context(), busyFor) {
			return a.res, a.err
		}
	}
}

func (p *pool) call(req *http.Request, body []byte) attempt {
	if wait, isRead := req.Context().Value(patienceKey{}).(time.Duration); isRead {
		return p.race(req, body, wait)
	}
	return p.write(req, body)
}

// race asks the servers in turn, without giving up on a slow one, and returns the first answer that settles it.
func (p *pool) race(req *http.Request, body []byte, wait time.Duration) attempt {
	refusals, _ := req.Context().Value(refusalsKey{}).(int)
	start, first := time.Now(), (p.preferred()+refusals)%len(p.servers)
	ctx, cancel := context.WithTimeout(req.Context(), MaxAge)
	defer cancel()
	done := make(chan attempt, len(p.servers))
	var refusal attempt
	var waiting []int
	p.hedges.earn()
	asked, impatient := 0, time.NewTimer(wait)
	defer impatient.Stop()
	askNext := func() {
		if asked < len(p.servers) {
			server := (first + asked) % len(p.servers)
			go func() { done <- p.fetch(ctx, req, body, server) }()
			asked, waiting = asked+1, append(waiting, server)
			impatient.Reset(wait)
		}
	}
	askNext()
	for len(waiting) > 0 {
		select {
		case <-impatient.C:
			if asked == len(p.servers) || p.hedges.spend() {
				askNext()
				continue
			}
			waited := time.Since(start)
			if waited >= slowPatience && !slices.ContainsFunc(waiting, p.answering) {
				askNext()
			}
			impatient.Reset(max(slowPatience, waited))
		case a := <-done:
			// The clock is read again because this process may itself have been paused.
			if time.Since(start) >= MaxAge {
				return attempt{err: connect.NewError(connect.CodeUnavailable, fmt.Errorf("no server answered within %v", MaxAge))}
			}
			if a.settles() {
				p.answered.Store(a.server, time.Now())
				if a.server != first && refusals == 0 {
					p.detour.Store(&detour{a.server, time.Now().Add(stayFor)})
				}
				return a
			}
			if a.busy() { // the caller rests before it tries the next
				return a
			}
			waiting = slices.DeleteFunc(waiting, func(server int) bool { return server == a.server })
			if refusal.res == nil { // a server's own refusal says more than a broken connection
				refusal = a
			}
			askNext()
		}
	}
	return refusal
}

// answering reports whether a server has lately answered some read. If so it is busy rather than gone, and so are the
// others, most likely: asking one more of them after each wait would multiply their load by their number.
func (p *pool) answering(server int) bool {
	at, ok := p.answered.Load(server)
	return ok && time.Since(at.(time.Time)) < slowPatience
}

func (p *pool) preferred() int {
	if d := p.detour.Load(); d != nil && time.Now().Before(d.until) {
		return d.server
	}
	return 0
}

// pick finds a server that has a quorum, so that a write or a stream does not wait at one that is paused or cut off.
func (p *pool) pick(req *http.Request) attempt {
	ping := req.Clone(req.Context())
	ping.Method, ping.URL = http.MethodGet, &url.URL{Scheme: req.URL.Scheme, Path: link.QuorumPath}
	return p.race(ping, nil, quickPatience)
}

// write tries again for as long as an election may take, provided that some server is there at all.
func (p *pool) write(req *http.Request, body []byte) attempt {
	ctx, cancel := context.WithTimeout(req.Context(), writeTimeout)
	defer cancel()
	for start := time.Now(); ; time.Sleep(retryPause) {
		a := p.pick(req)
		if a.err != nil {
			return a
		}
		if a.settles() {
			a = p.fetch(ctx, req, body, a.server)
		}
		if a.settles() || a.busy() || ctx.Err() != nil || time.Since(start) > 2*MaxAge {
			return a
		}
	}
}

func (p *pool) fetch(ctx context.Context, req *http.Request, body []byte, server int) attempt {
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
	out.Header = req.Header
	return p.net.Do(out)
}
