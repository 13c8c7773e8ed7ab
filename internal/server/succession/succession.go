// Package succession keeps a restored cluster, and the one that its backup came from, from both taking writes.
//
// The restored servers keep calling the old ones. One that has seen those work is only a copy, as in a drill, and takes no writes until it is restarted.
// If a prober comes first, the restored cluster has replaced them. They then serve nothing, until an operator says otherwise.
// But if they have kept as many probers as it has had, it was a drill out of their reach, and is a copy after all.
// The calls may reach another restore instead. The one that came into use first then counts as the old one, whichever calls, and the loser is a copy.
package succession

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/auth"
	"changewatch.dev/changewatch/internal/store/durable"
)

const (
	callEvery = time.Second
	// listenFor is how long after its start a server has had a call, if any is coming.
	listenFor = 2 * callEvery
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
	// Cluster is the caller's. Servers of 0.5.0 do not say.
	Cluster uint64 `cbor:"6,keyasint,omitempty"`
	// Stayed is how many probers the caller has kept since a Reply's Since, or zero until one has made it count them.
	Stayed int `cbor:"7,keyasint,omitempty"`
}

// Reply is empty unless the server is of that cluster, or has taken its place. Its members may have changed since the backup.
type Reply struct {
	Works   bool     `cbor:"1,keyasint,omitempty"`
	Members []string `cbor:"2,keyasint,omitempty"`
	// Kept is set if the server refuses to be replaced, to the number of probers that have stayed with it.
	Kept int `cbor:"3,keyasint,omitempty"`
	// Since is set by a restore that came into use after the caller. Kept is then how many probers have come to it.
	Since route.Time `cbor:"4,keyasint,omitempty"`
}

// View is what a server knows of its own cluster.
type View struct {
	// Cluster is zero until it is known.
	Cluster uint64
	Name    string
	// Keyed says that only a cluster with the same key can call.
	Keyed bool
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
	// Kept counts the probers that call now, and have for most of the time since some moment, and says whether it could ask every shard.
	// Came counts those that have called at all.
	Kept func(ctx context.Context, since route.Time) (kept int, sure bool)
	Came func(ctx context.Context, since route.Time) (int, error)
	// Now is a monotonic clock.
	Now func() time.Duration
	Log *slog.Logger
	// File is where the server notes that it was replaced.
	File string

	listened atomic.Pointer[time.Duration]

	mu sync.Mutex
	// looked says that the old servers have been called once, or that there are none.
	looked bool
	role   Role
	rival  string
	// until is when being Replaced lapses.
	until time.Duration
	// challenger is another restore whose claim this server could not judge. It is a Copy until doubted.
	challenger string
	doubted    time.Duration
	// foreign says that an old address has answered with another key, and that no prober has come. It is then most likely a drill.
	foreign bool
	// outnumbered says that a rival had as many probers.
	outnumbered bool
	// members has the old servers that the backup did not name, and came is the last count of Came. Only Run uses them.
	members []string
	came    int
}

const forever time.Duration = math.MaxInt64

// Recall reads what an earlier run has noted.
func (w *Watch) Recall() error {
	rival, err := os.ReadFile(w.File)
	if err == nil {
		w.yield(Replaced, strings.TrimSpace(string(rival)), forever)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// Role returns the cluster's role and, unless that is Sole, what to tell an operator.
func (w *Watch) Role() (Role, string) {
	role, why := w.verdict()
	w.mu.Lock()
	defer w.mu.Unlock()
	if role == Sole && w.Now() < w.doubted {
		return Copy, fmt.Sprintf("Another restore of this cluster's source is in use, at %s, so this one takes no writes or results until they have compared their probers.", w.challenger)
	}
	return role, why
}

// verdict is Role, but for a claim that has yet to be judged.
func (w *Watch) verdict() (Role, string) {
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
		"Stop its servers; `changewatch backup` or `salvage` can still read what it took meanwhile. "+
		"If the restore was a mistake, stop that cluster, and restart each of these servers without the file %s.", w.rival, w.File)
}

// Looked reports whether Role rests on a look at the old servers. That takes a second at most once the cluster is known.
func (w *Watch) Looked() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.looked
}

// Listened reports whether the server has served for long enough to have been told, if its cluster is replaced.
// That counts from Run, since opening a large disk takes seconds in which no call is answered.
func (w *Watch) Listened() bool {
	at := w.listened.Load()
	return at != nil && w.Now() >= *at
}

func (w *Watch) yield(role Role, rival string, until time.Duration) {
	was, _ := w.verdict()
	w.mu.Lock()
	if was <= role && w.until != forever {
		w.role, w.rival, w.until = role, rival, until
	}
	w.mu.Unlock()
	if _, why := w.verdict(); was < role {
		w.Log.Warn(why)
	}
}

// Answer serves a Call.
func (w *Watch) Answer(ctx context.Context, call *Call) (*Reply, error) {
	switch own := w.View(); {
	case own.Cluster == call.Source:
		return w.answerHeir(ctx, own, call), nil
	case own.Cluster == 0 || call.Cluster == 0 || call.Cluster == own.Cluster:
	case own.Source == call.Source:
		return w.answerTwin(ctx, own, call), nil
	case own.Keyed && !call.Replaces: // restored twice over, or founded anew. It may be no relation, so neither is stopped once in use
		role, _ := w.verdict()
		return &Reply{Works: own.Works && role != Copy, Members: own.Members}, nil
	}
	return &Reply{}, nil
}

// answerHeir answers a cluster that was restored from this one.
func (w *Watch) answerHeir(ctx context.Context, own View, call *Call) *Reply {
	reply := &Reply{Works: own.Works, Members: own.Members}
	w.mu.Lock()
	rival, settled := w.rival, w.until == forever
	w.mu.Unlock()
	if role, _ := w.Role(); role == Replaced { // so that another restore finds that one
		reply.Members = append(slices.Clone(own.Members), rival)
	}
	if !call.Replaces || settled {
		return reply
	}
	var sure bool
	if own.Works {
		reply.Kept, sure = w.Kept(ctx, call.Since)
	}
	if reply.Kept >= max(call.Probers, 1) {
		return reply
	}
	until := w.Now() + heardFor
	if reply.Kept = 0; sure { // the rival's silence is then no leave to take writes that it will never get
		if err := durable.WriteFile(w.File, []byte(call.From+"\n")); err != nil {
			w.Log.Warn("cannot note that this cluster was replaced", "error", err)
		} else {
			until = forever
		}
	}
	w.yield(Replaced, call.From, until)
	return reply
}

// answerTwin answers another restore of the cluster that this one came from.
func (w *Watch) answerTwin(ctx context.Context, own View, call *Call) *Reply {
	role, _ := w.verdict()
	reply := &Reply{Works: own.Works && role != Copy, Members: own.Members}
	if !call.Replaces || role == Copy {
		return reply
	}
	count, needed, sure := 0, max(call.Probers, 1), false
	switch {
	case !own.Works:
	case own.Since > call.Since:
		counting, cancel := context.WithTimeout(ctx, callEvery/2) // which leaves time to answer
		defer cancel()
		came, err := w.Came(counting, own.Since)
		count, needed, sure, reply.Since = max(came, 1), call.Stayed+1, err == nil, own.Since // it is in use, so one has come
	default:
		count, sure = w.Kept(ctx, call.Since)
	}
	if count >= needed {
		reply.Kept = count
		return reply
	}
	w.mu.Lock()
	w.challenger, w.doubted = call.From, w.Now()+heardFor // or it would take writes from its election to the next call
	w.outnumbered = w.outnumbered || sure
	w.mu.Unlock()
	if sure {
		w.yield(Copy, call.From, 0)
	}
	return reply
}

// Run calls the old servers until ctx ends, or there is no more need.
func (w *Watch) Run(ctx context.Context) {
	w.listened.Store(new(w.Now() + listenFor))
	for ctx.Err() == nil {
		own, next := w.View(), time.After(poll)
		if own.Cluster != 0 {
			next = time.After(callEvery) // from the round's start, since an address that is silent takes all of it
			if answered := w.round(ctx, own, 0); own.Source == 0 || own.For > calledFor && !answered {
				return
			}
		}
		select {
		case <-ctx.Done():
		case <-next:
		}
	}
}

// round reports whether any old server answered. Stayed is as in Call.
func (w *Watch) round(ctx context.Context, own View, stayed int) (answered bool) {
	answered, most, rival := w.callAll(ctx, own, stayed)
	var outnumbered bool
	kept := most.Kept
	if kept > 0 && most.Since != 0 {
		count, sure := w.Kept(ctx, most.Since)
		if count >= kept && count > stayed {
			return w.round(ctx, own, count)
		}
		outnumbered = sure
		w.yield(Copy, rival, 0)
	} else if kept > 0 {
		counting, cancel := context.WithTimeout(ctx, callEvery)
		defer cancel()
		came, err := w.Came(counting, own.Since)
		if err == nil && came > kept && came > w.came {
			w.came = came
			return w.round(ctx, own, stayed)
		}
		outnumbered = err == nil // with no count, it gives way until the next round
		w.yield(Copy, rival, 0)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.looked, w.outnumbered = true, w.outnumbered || outnumbered; own.InUse && w.role == Copy && kept == 0 && !w.outnumbered { // this server's catalog did not yet say so
		w.role = Sole
	}
	return answered
}

// callAll calls each old server once. It returns the reply of the one that has kept the most probers, and which that is.
func (w *Watch) callAll(ctx context.Context, own View, stayed int) (answered bool, most Reply, rival string) {
	ctx, cancel := context.WithTimeout(ctx, callEvery)
	defer cancel()
	w.mu.Lock()
	call := &Call{Source: own.Source, Cluster: own.Cluster, From: own.Name, Replaces: own.InUse && !w.outnumbered, Since: own.Since, Probers: w.came, Stayed: stayed}
	w.mu.Unlock()
	w.members = slices.Compact(slices.Sorted(slices.Values(slices.Concat(w.members, own.SourceMembers))))
	replies := make([]*Reply, len(w.members))
	failures := make([]error, len(w.members))
	var calls sync.WaitGroup
	for i, address := range w.members {
		if !slices.Contains(own.Up, address) {
			calls.Go(func() { replies[i], failures[i] = w.Call(ctx, address, call) }) // most are gone
		}
	}
	calls.Wait()
	w.noteForeign(own, errors.Join(failures...))
	for i, r := range replies {
		if r == nil || r.Members == nil {
			continue
		}
		if answered = true; r.Works && !own.InUse {
			w.yield(Copy, w.members[i], 0)
		}
		if r.Kept > most.Kept {
			most, rival = *r, w.members[i]
		}
		w.members = append(w.members, r.Members...)
	}
	return answered, most, rival
}

func (w *Watch) noteForeign(own View, failures error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	was := w.foreign
	if w.foreign = !own.InUse && (was || errors.Is(failures, auth.ErrForeign)); w.foreign && !was {
		w.Log.Warn("a cluster with another key runs where this one's backup was made, so this one sends no alerts until a prober has come")
	}
}

// mayAlert reports whether the cluster is known to be Sole, and no drill.
func (w *Watch) mayAlert() bool {
	role, _ := w.Role()
	w.mu.Lock()
	defer w.mu.Unlock()
	return role == Sole && w.looked && !w.foreign && w.Listened()
}

// WhileSole runs work whenever the cluster is Sole, and no drill, and ends its context when it no longer is. It returns once ctx has ended.
func (w *Watch) WhileSole(ctx context.Context, work func(context.Context)) {
	await := func(ctx context.Context, sole bool) bool {
		for ; ctx.Err() == nil; time.Sleep(poll) {
			if w.mayAlert() == sole {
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
