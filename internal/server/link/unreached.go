package link

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"changewatch.dev/changewatch/internal/route"
)

const (
	// relayAfter outlasts an election. A server that still leads then is cut off from this prober alone.
	relayAfter = 3 * time.Second
	// retryEvery is how often a prober tries the direct way while its calls are passed on, and asks for the members.
	retryEvery = 5 * time.Second
	// unreachedFor is how long a failure is remembered.
	unreachedFor = time.Minute
)

// unreached holds the servers whose latest calls had no answer at all.
type unreached struct {
	mu      sync.Mutex
	servers map[string]failures
	retried time.Time
}

type failures struct{ first, last time.Time }

func (u *unreached) note(server string, began time.Time, answered bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	maps.DeleteFunc(u.servers, func(_ string, f failures) bool { return time.Since(f.last) > unreachedFor })
	if f, failed := u.servers[server]; failed {
		began = f.first
	}
	if answered {
		delete(u.servers, server)
	} else {
		u.servers[server] = failures{began, time.Now()}
	}
}

// lasting returns those that have failed for at least relayAfter.
func (u *unreached) lasting() (servers []string) {
	u.mu.Lock()
	defer u.mu.Unlock()
	for server, f := range u.servers {
		if time.Since(f.first) >= relayAfter {
			servers = append(servers, server)
		}
	}
	slices.Sort(servers)
	return servers
}

// retry now and then calls a server in the background, so that no sync waits for it.
func (u *unreached) retry(ctx context.Context, n *Net, server string, vp route.VP) {
	if time.Since(u.retried) < retryEvery {
		return
	}
	began := time.Now()
	u.retried = began
	go func() {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), retryEvery)
		defer cancel()
		_, err := Leader.Call(ctx, n, server, &vp)
		u.note(server, began, err == nil)
	}()
}
