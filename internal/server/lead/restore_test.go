package lead

import (
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/plan"
	"changewatch.dev/changewatch/internal/prober/lease"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/store/catalog"
)

// restored returns the cluster as a backup has it in which holder has the lease, under a leader of that term.
func restored(t *testing.T, holder probe.Process, at lease.Mono, term probe.Term, restore uint64) *cluster {
	c := newCluster(t)
	c.round(&probe.SyncRequest{VP: "vp", Process: holder})
	c.mono = at
	var err error
	cfg := Config{Plan: plan.Config{Shards: 1, HopCap: plan.DefaultHopCap}, Term: term, Restore: restore}
	if c.leader, err = New(cfg, c.state, c.catalog, c.now()); err != nil {
		t.Fatal(err)
	}
	return c
}

func (p *caller) syncFor(c *cluster, d time.Duration) {
	for end := c.mono + d; c.mono < end; {
		p.sync(c)
	}
}

func TestARunningProberObeysTheClusterThatItNowCalls(t *testing.T) {
	holder := probe.Process{Nonce: 1, Seat: "a"}
	for name, c := range map[string]struct {
		term    probe.Term
		restore uint64
		// between has it call an empty cluster first.
		between bool
	}{
		"restored":                            {term: 1 << 20, restore: 7},
		"restored to a lower term":            {term: 1, restore: 7},
		"restored after an empty start":       {term: 1 << 20, restore: 7, between: true},
		"its old disk after an empty start":   {term: 9, between: true},
		"a lone server's disk of a past term": {term: 1},
	} {
		t.Run(name, func(t *testing.T) {
			lost, p := newCluster(t), newCaller(holder.Nonce, holder.Seat)
			p.sync(lost)
			lost.catalog.Do(&catalog.Entry{Rules: &catalog.RuleChange{Paused: new(true)}})
			lost.elect()
			p.syncFor(lost, time.Second)
			if c.between {
				empty := newCluster(t)
				empty.mono = lost.mono
				p.syncFor(empty, time.Second)
				lost.mono = empty.mono
			}

			now := restored(t, holder, lost.mono, c.term, c.restore)
			p.syncFor(now, lease.Duration+2*lease.Quiet)
			if !p.MaySend(now.mono) || len(p.orders(now)) == 0 {
				t.Errorf("it does not probe, and has the policy %+v", p.Policy())
			}
			epoch := p.Epoch()
			now.leader, _ = New(Config{Plan: now.leader.cfg.Plan, Term: c.term + 1, Restore: c.restore}, now.state, now.catalog, now.now())
			if p.sync(now); p.Epoch() != epoch || !p.MaySend(now.mono) {
				t.Error("the next election interrupted it")
			}
		})
	}
}

// The lost cluster may have given the lease to another process, of which the backup knows nothing.
func TestARestoredClusterWaitsOutTheLostOnesLeases(t *testing.T) {
	p := newCaller(1, "a")
	c := restored(t, probe.Process{Nonce: 1, Seat: "a"}, time.Minute, 5, 7)
	if p.syncFor(c, lease.Duration-probe.SyncEvery); p.Held(c.mono) {
		t.Error("the backup's holder has the lease already")
	}
	if c.leader.Probers()["vp"].Rival != 0 {
		t.Error("it is taken for a second prober")
	}
}

func TestASpoolThatIsDatedAheadHoldsNothingUp(t *testing.T) {
	c, p := newCluster(t), newCaller(1, "a")
	result := func(order probe.OrderID, ahead time.Duration) probe.Result {
		return probe.Result{Order: order, Dest: host(9, 1), At: start.Add(ahead), TTL: 1, Hop: host(0, 1)}
	}
	call := p.request(c)
	call.Batches = []probe.Batch{
		{Epoch: 1, Seq: 1, Results: []probe.Result{result(1, 0), result(2, time.Hour)}},
		{Epoch: 1, Seq: 2, Results: []probe.Result{result(3, time.Hour)}},
	}
	if dropped := DropAhead(start, call); dropped != 2 {
		t.Errorf("%d results were dropped", dropped)
	}
	if err := Check(start, call); err != nil {
		t.Fatal(err)
	}
	if reply := c.round(call)[0]; len(reply.Acked) != 2 || reply.Epoch == 0 || c.stored[1] != 1 || len(c.stored) != 1 {
		t.Errorf("the reply is %+v, and %v were stored", reply, c.stored)
	}
}

func TestAProberBringsNoTimeFromAClusterWhoseClockHadLeapt(t *testing.T) {
	lost, p := newCluster(t), newCaller(1, "a")
	p.sync(lost)
	leapt := start.Add(7 * 24 * time.Hour)
	call := p.request(lost)
	p.Accept(lost.mono, &probe.SyncReply{Nonce: 1, Call: call.Call, Epoch: call.Epoch, Term: call.Term, Now: leapt})

	c := restored(t, probe.Process{Nonce: 1, Seat: "a"}, lost.mono, 1<<20, 7)
	spool := []probe.Batch{{Epoch: call.Epoch, Seq: 1, Results: []probe.Result{{Order: 1, Dest: host(9, 1), At: leapt, TTL: 1, Hop: host(0, 1)}}}}
	for end := c.mono + 2*lease.Duration; c.mono < end; {
		call := p.request(c)
		call.Batches = spool
		DropAhead(c.now().Time, call)
		if len(p.accept(c, c.round(call)[0]).Acked) > 0 {
			spool = nil
		}
	}
	if ahead := max(c.state.Now(), p.Now(c.mono)).Sub(c.now().Time); ahead > time.Second || !p.MaySend(c.mono) {
		t.Errorf("a clock is %v ahead, or it does not probe", ahead)
	}
	if spool != nil || c.stored[1] != 0 {
		t.Errorf("its spool is %v, and a result from next week was stored %d times", spool, c.stored[1])
	}
}
