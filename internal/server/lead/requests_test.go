package lead

import (
	"slices"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/prober/lease"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/shard"
)

// tracing is a cluster in which one path is asked for.
type tracing struct {
	*cluster
	p   *caller
	seq uint64
}

func (c *tracing) ask(since probe.OrderID) Progress {
	d, _ := c.state.Table().DestOf(host(9, 0))
	return c.leader.Trace(c.now().Time, c.state.VP("vp"), d, since)
}

// order returns the only order for a request that the prober is given.
func (c *tracing) order() probe.OrderID { return c.whole().ID }

func (c *tracing) whole() probe.Order {
	orders := slices.DeleteFunc(c.p.orders(c.cluster), func(o probe.Order) bool { return o.Purpose != probe.Request })
	if len(orders) != 1 {
		c.t.Fatalf("the orders for requests are %+v", orders)
	}
	return orders[0]
}

// resultOf returns the next batch, which has an order's trace.
func (c *tracing) resultOf(id probe.OrderID) []probe.Batch {
	c.seq++
	at := c.now().Time
	trace := &route.Trace{Route: route.Route{Hops: []route.Addr{host(0, 1), host(1, 0), host(2, 0), host(9, 0)}, Stop: route.Reached}, At: at}
	return []probe.Batch{{Epoch: c.p.Epoch(), Seq: c.seq, Results: []probe.Result{{Order: id, Dest: host(9, 0), At: at, Trace: trace}}}}
}

// finish saves an order's trace, and returns its time.
func (c *tracing) finish(id probe.OrderID) route.Time {
	req, at := c.p.request(c.cluster), c.now().Time
	req.Batches = c.resultOf(id)
	c.p.accept(c.cluster, c.round(req)[0])
	c.p.sync(c.cluster)
	return at
}

func TestARequestIsAnsweredOnlyByATraceOrderedForOneAfterIt(t *testing.T) {
	c := &tracing{cluster: newCluster(t), p: newCaller(1, "a")}
	c.p.orders(c.cluster)
	first := c.ask(0)
	earlier := c.order()
	second := c.ask(0)
	if c.finish(earlier + 1); c.ask(first.Since).Ended != 0 {
		t.Error("a trace that some other order made was taken for the answer")
	}
	if at := c.finish(earlier); c.ask(first.Since).Ended != at || c.ask(second.Since).Ended != 0 {
		t.Errorf("after the first one's trace: %+v and %+v", c.ask(first.Since), c.ask(second.Since))
	}
	if at := c.finish(c.order()); c.ask(second.Since).Ended != at {
		t.Errorf("after the second one's trace: %+v", c.ask(second.Since))
	}
}

func TestARequestBeginsAgainUnderANewLeader(t *testing.T) {
	c := &tracing{cluster: newCluster(t), p: newCaller(1, "a")}
	c.p.orders(c.cluster)
	deposed := c.ask(0)
	c.elect()
	c.p.orders(c.cluster)
	c.ask(0)
	c.finish(c.order())
	again := c.ask(deposed.Since)
	if at := c.finish(c.order()); again.Ended != 0 || c.ask(again.Since).Ended != at {
		t.Errorf("it had come to %+v, and then to %+v", again, c.ask(again.Since))
	}
}

func TestANewLeaderRefreshesOnlyWhatTheLastOnesTraceDidNot(t *testing.T) {
	for fate, want := range map[string]int{"stored": 0, "in hand": 0, "lost": 1} {
		c := &tracing{cluster: newCluster(t), p: newCaller(1, "a")}
		c.p.orders(c.cluster)
		d, _ := c.state.Table().DestOf(host(9, 0))
		after, since := c.now().Time, probe.OrderID(0)
		poll := func() {
			since = c.leader.Refresh(c.now().Time, c.state.VP("vp"), d, since, probe.Errand{Asker: probe.Undo, After: after}).Since
		}
		poll()
		first := c.order()
		if fate == "stored" {
			c.finish(first)
		}
		c.elect()
		again, elected := 0, c.mono
		for c.mono-elected < probe.OrderLife {
			poll()
			req := c.p.request(c.cluster)
			if req.InHand != nil && fate != "stored" {
				req.InHand.Dests = []route.Addr{host(9, 0)}
			}
			for _, o := range c.p.accept(c.cluster, c.round(req)[0]).Orders {
				if o.Purpose == probe.Request {
					again++
				}
			}
			if fate == "in hand" && c.seq == 0 && c.mono-elected > inheritedFor*3/4 {
				c.finish(first)
			}
		}
		if again != want {
			t.Errorf("the first trace was %s, and %d more were ordered", fate, again)
		}
	}
}

func TestAnOperatorsTraceIsNotRepeatedByANewLeader(t *testing.T) {
	for fate, want := range map[string]int{"stored": 0, "in hand": 0, "lost": 1, "ordered before the request": 1} {
		c := &tracing{cluster: newCluster(t), p: newCaller(1, "a")}
		c.p.orders(c.cluster)
		progress := c.ask(0)
		first := probe.Requested{Order: c.order(), Dest: host(9, 0)}
		if fate == "ordered before the request" {
			progress = c.ask(0)
		}
		if fate != "in hand" && fate != "lost" {
			first.Ended = c.finish(first.Order)
		}
		c.elect()
		c.elect()
		again, elected := 0, c.mono
		for c.mono-elected < probe.OrderLife {
			progress = c.ask(progress.Since)
			req := c.p.request(c.cluster)
			if req.InHand != nil {
				*req.InHand = probe.InHand{Dests: []route.Addr{first.Dest}, Requested: []probe.Requested{first}}
			}
			again += len(slices.DeleteFunc(c.p.accept(c.cluster, c.round(req)[0]).Orders, func(o probe.Order) bool { return !o.AnswersRequest() }))
			if fate == "in hand" && first.Ended == 0 && c.mono-elected > inheritedFor*3/4 {
				first.Ended = c.finish(first.Order)
			}
		}
		if answered := progress.Ended != 0; again != want || answered != (want == 0) || answered && progress.Ended != first.Ended {
			t.Errorf("the first trace was %s: %d more were ordered, and the request came to %+v", fate, again, progress)
		}
	}
}

func TestARequestIsAnsweredThoughAnotherVantagePointHasHadMoreOrders(t *testing.T) {
	c := &tracing{cluster: newCluster(t), p: newCaller(1, "a")}
	e := &shard.Entry{Now: start}
	for n := range byte(200) {
		trace := route.Trace{Route: route.Route{Hops: []route.Addr{host(3, n), host(9, n)}, Stop: route.Reached}, At: start - 1}
		e.Records = append(e.Records, route.Record{VP: "busy", Dest: host(9, n), Trace: trace, OwnFlow: true})
	}
	c.state.Do(e, c.rows)
	busy := &caller{Holder: lease.NewHolder("busy", probe.Process{Nonce: 2}, 0)}
	for range 5 {
		busy.orders(c.cluster)
	}
	c.p.orders(c.cluster)
	asked := c.ask(0)
	if at := c.finish(c.order()); c.ask(asked.Since).Ended != at {
		t.Errorf("after its trace it has come to %+v", c.ask(asked.Since))
	}
}

func TestARequestThatWaitedLongForItsOrderIsNotOrderedTwice(t *testing.T) {
	c := &tracing{cluster: newCluster(t), p: newCaller(1, "a")}
	c.p.orders(c.cluster)
	since := c.ask(0).Since
	c.mono += probe.OrderLife - probe.UnplannedAfter
	c.order()
	if c.ask(since); slices.ContainsFunc(c.p.orders(c.cluster), probe.Order.AnswersRequest) {
		t.Error("it was ordered again while the prober had it")
	}
	c.mono += probe.OrderLife
	c.ask(since)
	c.order()
}

func TestARequestIsNotOrderedAgainWhileItsOrderMayGiveAResult(t *testing.T) {
	for fate, want := range map[string]int{"runs long": 0, "waits in the spool": 0, "runs long, and is lost": 1, "is lost": 1} {
		for _, lasts := range []lease.Mono{probe.OrderLife + time.Second, 3 * probe.OrderLife} {
			c := &tracing{cluster: newCluster(t), p: newCaller(1, "a")}
			c.p.orders(c.cluster)
			d, _ := c.state.Table().DestOf(host(9, 0))
			undo, since, again := probe.Errand{Asker: probe.Undo, ID: 7, After: c.now().Time}, probe.OrderID(0), 0
			poll := func() { since = c.leader.Refresh(c.now().Time, c.state.VP("vp"), d, since, undo).Since }
			call := func(req *probe.SyncRequest) {
				again += len(slices.DeleteFunc(c.p.accept(c.cluster, c.round(req)[0]).Orders, func(o probe.Order) bool { return !o.AnswersRequest() }))
			}
			poll()
			first := c.order()
			for ordered := c.mono; fate != "is lost" && c.mono-ordered < lasts; poll() {
				req := c.p.request(c.cluster)
				if req.More = fate == "waits in the spool"; !req.More {
					req.Unanswered = []probe.OrderID{first}
				}
				call(req)
			}
			if again > 0 {
				t.Errorf("the first trace %s for %v, and meanwhile %d more were ordered", fate, lasts, again)
			}
			if want == 0 {
				req := c.p.request(c.cluster)
				req.Batches = c.resultOf(first)
				call(req)
			}
			for ended := c.mono; c.mono-ended < probe.OrderLife; poll() {
				call(c.p.request(c.cluster))
			}
			if again != want {
				t.Errorf("the first trace %s for %v, and in all %d more were ordered", fate, lasts, again)
			}
		}
	}
}

func TestAnOperatorsTraceGoesBeforeThoseThatAlertsWant(t *testing.T) {
	for _, last := range []byte{0, 17} { // alerts may want the operator's path too
		c := &tracing{cluster: newCluster(t), p: newCaller(1, "a")}
		c.p.orders(c.cluster)
		for _, n := range []byte{1, 2, 3, 4, 5, 6, 7, 8, last} {
			d, _ := c.state.Table().DestOf(host(9, n))
			c.leader.Refresh(c.now().Time, c.state.VP("vp"), d, 0, probe.Errand{Asker: probe.Undo, After: start})
		}
		c.ask(0)
		orders := slices.DeleteFunc(c.p.orders(c.cluster), func(o probe.Order) bool { return !o.AnswersRequest() })
		if len(orders) < 2 || orders[0].Dest != host(9, 0) || orders[1].Dest != host(9, 1) {
			t.Errorf("of %d traces, the operator's was not first, or the alerts' did not follow in order", len(orders))
		}
	}
}

func TestAnOrderSaysWhoAskedForIt(t *testing.T) {
	c := &tracing{cluster: newCluster(t), p: newCaller(1, "a")}
	c.p.orders(c.cluster)
	d, _ := c.state.Table().DestOf(host(9, 0))
	undo := probe.Errand{Asker: probe.Undo, ID: 7, Round: 2, After: c.now().Time}
	c.leader.Refresh(c.now().Time, c.state.VP("vp"), d, 0, undo)
	first := c.whole()
	c.finish(first.ID)
	c.ask(0)
	for o, want := range map[probe.Order]probe.Errand{first: undo, c.whole(): {Asker: probe.Operator}} {
		if o.For == nil || *o.For != want {
			t.Errorf("an order for %v says that it is for %v", want, o.For)
		}
	}
}
