package lease

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/seeded"
)

const start = route.Time(1_800_000_000_000)

// world is one vantage point's probers and leaders, joined by a network that delays, repeats and loses messages.
type world struct {
	now      time.Duration
	record   Record
	warden   *Warden
	clock    *Clock
	term     probe.Term
	logged   route.Time
	probers  []*process
	requests []probe.SyncRequest
	replies  []probe.SyncReply

	sender   *process
	sentAt   time.Duration
	sentTime route.Time
}

type process struct {
	*Holder
	born time.Duration
	dead bool
}

func newWorld() *world {
	w := &world{}
	w.elect(0)
	return w
}

func (w *world) elect(wallError time.Duration) {
	w.term++
	w.clock = NewClock(start.Add(w.now+wallError), w.now)
	w.clock.Witness(w.now, w.logged)
	w.warden = NewWarden("vp", &w.record, w.now, w.term, 0)
}

// launch starts a prober. Whichever process held the seat is dead, or the lock could not have been taken.
func (w *world) launch(seat string) *process {
	for _, p := range w.probers {
		p.dead = p.dead || seat != "" && p.process.Seat == seat
	}
	p := &process{Holder: NewHolder("vp", probe.Process{Nonce: uint64(len(w.probers)), Seat: seat}, 0), born: w.now}
	w.probers = append(w.probers, p)
	return p
}

func (w *world) serve(req probe.SyncRequest) probe.SyncReply {
	w.logged = w.clock.Now(w.now)
	epoch, grant := w.warden.Ask(w.now, w.logged, &req)
	if grant != nil {
		w.record.Apply(*grant)
	}
	return probe.SyncReply{
		Nonce: req.Process.Nonce, Call: req.Call, Term: w.term, Now: w.logged, Epoch: epoch, Policy: &probe.Policy{Version: 1},
	}
}

func (w *world) sync(p *process) {
	reply := w.serve(p.Request(w.now - p.born))
	p.Accept(w.now-p.born, &reply)
}

// pass lets time go by, with every live prober sending whenever it may.
func (w *world) pass(t rapid.TB, d time.Duration) {
	for end := w.now + d; w.now < end; w.now += 50 * time.Millisecond {
		for _, p := range w.probers {
			if p.dead || !p.MaySend(w.now-p.born) {
				continue
			}
			if w.sender != nil && w.sender != p && w.now-w.sentAt <= time.Second {
				t.Fatalf("prober %d sends %v after prober %d", p.process.Nonce, w.now-w.sentAt, w.sender.process.Nonce)
			}
			at := p.Now(w.now - p.born)
			if w.sender == p && at < w.sentTime {
				t.Fatalf("the prober's clock went back by %v", w.sentTime.Sub(at))
			}
			w.sender, w.sentAt, w.sentTime = p, w.now, at
		}
	}
}

func TestNoSecondHoldsPacketsOfTwoProbers(t *testing.T) {
	seeded.Check(t, func(t *rapid.T) {
		w := newWorld()
		w.launch("a")
		some := func(t *rapid.T) *process { return rapid.SampledFrom(w.probers).Draw(t, "prober") }
		span := func(t *rapid.T, most int) time.Duration {
			return time.Duration(rapid.IntRange(0, most).Draw(t, "ms")) * time.Millisecond
		}
		t.Repeat(map[string]func(*rapid.T){
			"launch": func(t *rapid.T) { w.launch(rapid.SampledFrom([]string{"a", "b", ""}).Draw(t, "seat")) },
			"elect":  func(t *rapid.T) { w.elect(span(t, 1_200_000) - 10*time.Minute) },
			"wait":   func(t *rapid.T) { w.pass(t, span(t, 1500)) },
			"idle":   func(t *rapid.T) { w.pass(t, Duration-span(t, 1500)) },
			"sync":   func(t *rapid.T) { w.sync(some(t)) },
			"ask": func(t *rapid.T) {
				p := some(t)
				w.requests = append(w.requests, p.Request(w.now-p.born))
			},
			"serve": func(t *rapid.T) {
				if n := len(w.requests); n > 0 {
					w.replies = append(w.replies, w.serve(w.requests[n-1-rapid.IntRange(0, n-1).Draw(t, "age")]))
				}
			},
			"deliver": func(t *rapid.T) {
				if n := len(w.replies); n > 0 {
					r := w.replies[n-1-rapid.IntRange(0, n-1).Draw(t, "age")]
					p := w.probers[r.Nonce]
					p.Accept(w.now-p.born, &r)
				}
			},
		})
		w.pass(t, 2*Duration)
	})
}

// resumes returns how long p takes to be allowed to send, if it syncs as a prober does.
func resumes(t *testing.T, w *world, p *process) time.Duration {
	began := w.now
	for w.sync(p); !p.MaySend(w.now - p.born); w.sync(p) {
		if w.pass(t, probe.SyncEvery); w.now-began > time.Minute {
			t.Fatal("the prober never got the lease")
		}
	}
	return w.now - began
}

func TestOnlyTheSameSeatSkipsTheWait(t *testing.T) {
	w := newWorld()
	resumes(t, w, w.launch("a"))
	if took := resumes(t, w, w.launch("a")); took <= time.Second || took > 1500*time.Millisecond {
		t.Errorf("a restarted prober resumed after %v", took)
	}
	if took := resumes(t, w, w.launch("b")); took <= Duration+time.Second || took > Duration+2*time.Second {
		t.Errorf("a prober with another lock resumed after %v", took)
	}
}

func TestLeaseOutlastsAFailover(t *testing.T) {
	w := newWorld()
	p, rival := w.launch("a"), w.launch("b")
	resumes(t, w, p)
	epoch := p.Epoch()
	w.pass(t, 5*time.Second)
	w.elect(0)
	w.sync(rival)
	if !p.MaySend(w.now) || rival.Held(w.now) {
		t.Fatal("the election took the lease from its holder")
	}
	w.sync(p)
	if !p.MaySend(w.now) || p.Epoch() != epoch {
		t.Fatal("the new leader did not renew the lease")
	}
}

func TestOrdersOfAnOlderTermOrCallAreRefused(t *testing.T) {
	w := newWorld()
	p := w.launch("a")
	w.elect(0)
	resumes(t, w, p)
	reply := w.serve(p.Request(w.now))
	if !p.Accept(w.now, &reply) || p.Accept(w.now, &reply) {
		t.Error("a reply must be taken exactly once")
	}
	reply = w.serve(p.Request(w.now))
	reply.Term--
	if p.Accept(w.now, &reply) {
		t.Error("a deposed leader was obeyed")
	}
}

func TestSlowAnchorIsRefused(t *testing.T) {
	w := newWorld()
	p := w.launch("a")
	reply := w.serve(p.Request(0))
	if p.Accept(2*MaxAnchorDelay, &reply) || p.Now(2*MaxAnchorDelay) != 0 {
		t.Error("the clock was set from a reply that may be two seconds old")
	}
}

func TestAProberWhoseEveryCallIsSlowGetsALease(t *testing.T) {
	for _, back := range [][]time.Duration{{0, 2 * time.Second}, {2 * time.Second, 0}} {
		w := newWorld()
		p := w.launch("a")
		var exact Mono
		for _, returning := range back {
			call := p.Request(w.now)
			w.now += 2*time.Second - returning
			reply := w.serve(call)
			exact = reply.Now.Sub(0) - w.now
			w.now += returning
			p.Accept(w.now, &reply)
		}
		if p.MaySend(w.now) || !p.MaySend(w.now+Quiet) || p.Now(w.now).Sub(0) != w.now+exact {
			t.Errorf("after replies that took %v, it holds %v and its clock is off by %v", back, p.Held(w.now), p.Now(w.now).Sub(0)-w.now-exact)
		}
	}
}

func TestProberClockFollowsTheLeadersDespiteDrift(t *testing.T) {
	for _, rate := range []float64{0.99, 1.01} {
		w := newWorld()
		p := w.launch("a")
		for ; w.now < time.Hour; w.now += time.Second {
			mono := time.Duration(float64(w.now) * rate)
			reply := w.serve(p.Request(mono))
			p.Accept(mono, &reply)
			if off := p.Now(mono).Sub(reply.Now).Abs(); off > 20*time.Millisecond {
				t.Fatalf("at rate %v the clock is %v off after %v", rate, off, w.now)
			}
		}
	}
}

func TestClockNeverStepsBackAcrossServers(t *testing.T) {
	seeded.Check(t, func(t *rapid.T) {
		w := newWorld()
		for _, wrong := range rapid.SliceOf(rapid.IntRange(-600, 600)).Draw(t, "wall clock errors") {
			before := w.logged
			w.elect(time.Duration(wrong) * time.Second)
			w.now += time.Second
			if w.serve(probe.SyncRequest{}); w.logged < before.Add(time.Second) {
				t.Fatalf("a second took %v", w.logged.Sub(before))
			}
		}
	})
}

func TestEachBatchIsAdmittedOnce(t *testing.T) {
	var r Record
	for i, step := range []struct {
		id   probe.BatchID
		want bool
	}{
		{probe.BatchID{Epoch: 1, Seq: 1}, true},
		{probe.BatchID{Epoch: 1, Seq: 1}, false},
		{probe.BatchID{Epoch: 2, Seq: 1}, true}, // a wiped prober counts from 1 again
		{probe.BatchID{Epoch: 1, Seq: 2}, true}, // its predecessor's last results come late
		{probe.BatchID{Epoch: 1, Seq: 2}, false},
	} {
		if got := r.Admit(step.id); got != step.want {
			t.Errorf("step %d: Admit(%v) = %v", i, step.id, got)
		}
	}
}

// Random histories take thousands of tries to find this one.
func TestALateRenewalCountsFromItsRequest(t *testing.T) {
	w := newWorld()
	p := w.launch("a")
	resumes(t, w, p)
	reply := w.serve(p.Request(w.now))
	w.pass(t, Duration-time.Second)
	p.Accept(w.now, &reply)
	resumes(t, w, w.launch("b"))
	w.pass(t, Duration)
}
