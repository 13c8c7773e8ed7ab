// Package succession keeps a restored cluster, and the one that its backup came from, from both taking writes.
//
// The restored servers keep calling the old ones. One that has seen those work is only a copy, as in a drill, and takes no writes until it is restarted.
// If a prober comes first, the restored cluster has replaced them. They then serve nothing for as long as it calls.
// But if they have kept as many probers as it has had, it was a drill out of their reach, and is a copy after all.
package succession

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"changewatch.dev/changewatch/internal/route"
)

const (
	callEvery = time.Second
	// heardFor outlasts a restart, and a few calls that fail.
	heardFor = 10 * time.Second
	// calledFor is how long a cluster that is in use calls addresses at which no old server answers. They may be given to others.
	calledFor = 30 * 24 * time.Hour
	poll      = 50 * time.Millisecond
)

// Call goes from a restored server to one of the cluster that it came from.
type Call struct {
	Source   uint64 `cbor:"1,keyasint"`
	From     string `cbor:"2,keyasint"`
	Replaces bool   `cbor:"3,keyasint,omitempty"`
	// Since is as in View. Probers is how many have come since, or zero until a Reply has made it count them.
	Since   route.Time `cbor:"4,keyasint,omitempty"`
	Probers int        `cbor:"5,keyasint,omitempty"`
}

// Reply is empty unless the server is of that cluster. Its members may have changed since the backup.
type Reply struct {
	Works   bool     `cbor:"1,keyasint,omitempty"`
	Members []string `cbor:"2,keyasint,omitempty"`
	// Kept is set if the server refuses to be replaced, to the number of probers that have stayed with it.
	Kept int `cbor:"3,keyasint,omitempty"`
}

// View is what a server knows of its own cluster.
type View struct {
	// Cluster is zero until it is known.
	Cluster uint64
	Name    string
	// Works says that the catalog has a leader. Up are the Members that are heard.
	Works       bool
	Members, Up []string
	// Source is the cluster that it was restored from, or zero, and SourceMembers are that one's.
	Source        uint64
	SourceMembers []string
	// InUse says that a prober has come since the restore, Since when, and For how long.
	InUse bool
	Since route.Time
	For   time.Duration
}

// Role is what a server's cluster may do.
type Role int

// A cluster is Sole unless it is known to have a rival.
const (
	Sole Role = iota
	// Copy answers reads, and no more.
	Copy
	// Replaced does not even that.
	Replaced
)

// Watch is one server's part. Its exported fields are set before use, and it is then safe for concurrent use.
type Watch struct {
	View func() View
	Call func(ctx context.Context, address string, call *Call) (*Reply, error)
	// Kept counts the probers that call now, and have for most of the time since some moment. Came counts those that have called at all.
	Kept func(since route.Time) int
	Came func(ctx context.Context, since route.Time) (int, error)
	// Now is a monotonic clock.
	Now func() time.Duration
	Log *slog.Logger

	mu sync.Mutex
	// looked says that the old servers have been called once, or that there are none.
	looked bool
	role   Role
	rival  string
	until  time.Duration
	// members has the old servers that the backup did not name.
	members []string
	// came is the last count of Came, and outnumbered says that an old server had kept as many. Only Run uses these three.
	came        int
	outnumbered bool
}

// Role returns the cluster's role and, unless that is Sole, what to tell an operator.
func (w *Watch) Role() (Role, string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	switch {
	case w.role == Sole || w.role == Replaced && w.Now() >= w.until:
		return Sole, ""
	case w.role == Copy:
		return Copy, fmt.Sprintf("This cluster was restored from one that was still working, at %s, so it takes no writes or results and sends no alerts. "+
			"To replace that one, stop its servers, and then restart these.", w.rival)
	}
	return Replaced, fmt.Sprintf("This cluster was replaced by a restore of its backup, at %s, so it serves nothing. "+
		"Stop its servers; `changewatch backup` or `salvage` can still read what it took meanwhile. If the restore was a mistake, stop that cluster.", w.rival)
}

// Looked reports whether Role rests on a look at the old servers. That takes a second at most once the cluster is known.
func (w *Watch) Looked() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.looked
}

func (w *Watch) yield(role Role, rival string) {
	was, _ := w.Role()
	if was > role {
		return
	}
	w.mu.Lock()
	w.role, w.rival, w.until = role, rival, w.Now()+heardFor
	w.mu.Unlock()
	if _, why := w.Role(); was != role {
		w.Log.Warn(why)
	}
}

// Answer serves a Call.
func (w *Watch) Answer(_ context.Context, call *Call) (*Reply, error) {
	own := w.View()
	if own.Cluster != call.Source {
		return &Reply{}, nil
	}
	reply := &Reply{Works: own.Works, Members: own.Members}
	if !call.Replaces {
		return reply, nil
	}
	if role, _ := w.Role(); own.Works && role != Replaced {
		reply.Kept = w.Kept(call.Since)
	}
	if reply.Kept < max(call.Probers, 1) {
		reply.Kept = 0
		w.yield(Replaced, call.From)
	}
	return reply, nil
}

// Run calls the old servers until ctx ends, or there is no more need.
func (w *Watch) Run(ctx context.Context) {
	for ctx.Err() == nil {
		own, wait := w.View(), poll
		if own.Cluster != 0 {
			answered := w.round(ctx, own)
			if wait = callEvery; own.Source == 0 || own.For > calledFor && !answered {
				return
			}
		}
		select {
		case <-ctx.Done():
		case <-time.After(wait):
		}
	}
}

// round reports whether any old server answered.
func (w *Watch) round(ctx context.Context, own View) (answered bool) {
	answered, kept, rival := w.callAll(ctx, own)
	if kept > 0 {
		counting, cancel := context.WithTimeout(ctx, callEvery)
		defer cancel()
		came, err := w.Came(counting, own.Since)
		if err == nil && came > kept && came > w.came {
			w.came = came
			return w.round(ctx, own)
		}
		w.outnumbered = err == nil // with no count, it gives way until the next round
		w.yield(Copy, rival)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.looked = true; own.InUse && w.role == Copy && kept == 0 && !w.outnumbered { // this server's catalog did not yet say so
		w.role = Sole
	}
	return answered
}

// callAll calls each old server once. It returns the most probers that one has kept, and which.
func (w *Watch) callAll(ctx context.Context, own View) (answered bool, kept int, rival string) {
	ctx, cancel := context.WithTimeout(ctx, callEvery)
	defer cancel()
	call := &Call{Source: own.Source, From: own.Name, Replaces: own.InUse && !w.outnumbered, Since: own.Since, Probers: w.came}
	w.members = slices.Compact(slices.Sorted(slices.Values(slices.Concat(w.members, own.SourceMembers))))
	replies := make([]*Reply, len(w.members))
	var calls sync.WaitGroup
	for i, address := range w.members {
		if !slices.Contains(own.Up, address) {
			calls.Go(func() { replies[i], _ = w.Call(ctx, address, call) }) // most are gone
		}
	}
	calls.Wait()
	for i, r := range replies {
		if r == nil || r.Members == nil {
			continue
		}
		if answered = true; r.Works && !own.InUse {
			w.yield(Copy, w.members[i])
		}
		if r.Kept > kept {
			kept, rival = r.Kept, w.members[i]
		}
		w.members = append(w.members, r.Members...)
	}
	return answered, kept, rival
}

// WhileSole runs work whenever the cluster is Sole, and ends its context when it no longer is. It returns once ctx has ended.
func (w *Watch) WhileSole(ctx context.Context, work func(context.Context)) {
	await := func(ctx context.Context, sole bool) bool {
		for ; ctx.Err() == nil; time.Sleep(poll) {
			if role, _ := w.Role(); w.Looked() && (role == Sole) == sole {
				return true
			}
		}
		return false
	}
	for await(ctx, true) {
		spell, end := context.WithCancel(ctx)
		go func() {
			await(spell, false)
			end()
		}()
		work(spell)
		end()
	}
}
