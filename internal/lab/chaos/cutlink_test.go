package chaos

import (
	"maps"
	"slices"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/replica/core"
	"changewatch.dev/changewatch/internal/replica/roster"
	"changewatch.dev/changewatch/internal/store/event"
)

// calmProduct runs the product on three servers until every vantage point probes.
func calmProduct(t *testing.T) *product {
	s := newSim(Product, 1, 2, nil)
	t.Cleanup(s.release)
	s.net.latency, s.limits = time.Millisecond, core.DefaultLimits
	p, _ := s.workload.(*product)
	for range 3 {
		s.after(nil, 0, s.addServer().start)
	}
	p.start()
	s.runFor(15 * time.Second)
	if _, why := p.unfinished(); why != "" {
		t.Fatal(why)
	}
	return p
}

func (p *product) statuses() (all []event.Status) {
	for _, e := range p.leaders(roster.Catalog)[0].catalog().Events().All() {
		if e.Opened != 0 && e.Status != event.Merged {
			all = append(all, e.Status)
		}
	}
	return all
}

// The server that is parted from the catalog's leader still has a majority for its shard.
func TestAShardLeaderThatLosesTheCatalogYields(t *testing.T) {
	p := calmProduct(t)
	hub, parted := p.leaders(roster.Catalog)[0].server, p.leaders(1)[0].server
	if parted == hub {
		parted = p.leaders(2)[0].server
	}
	p.part(hub, parted, time.Hour)
	p.runFor(4 * time.Second)
	for _, shard := range []roster.Group{1, 2} {
		if leaders := p.leaders(shard); len(leaders) != 1 || leaders[0].server == parted {
			p.breach(Recovers, "%v has no leader that hears from the catalog", shard)
		}
	}
	if parted.life.node.Status().Ready {
		t.Error("it says that it is ready")
	}
	p.flip()
	p.runFor(20 * time.Second)
	p.flip()
	p.runFor(25 * time.Second)
	if got := p.statuses(); len(got) != 1 || got[0] != event.Undone {
		t.Errorf("the link failed and came back, and the events are %v", got)
	}
	p.pauseProbing(time.Hour)
	if p.runFor(15 * time.Second); len(p.result.Broken) > 0 || p.pausing.acked == 0 {
		t.Errorf("paused at %v: %v", p.pausing.acked, p.result)
	}
}

// The election waits out the lost server's grace, and its winner has the catalog back a moment before the other does.
func TestTheLossOfABusyCatalogLeaderMovesNoOtherServersShard(t *testing.T) {
	p := calmProduct(t)
	p.net.latency = 60 * time.Millisecond
	hub, kept := p.leaders(roster.Catalog)[0].server, map[*replica]uint64{}
	for _, shard := range []roster.Group{1, 2} {
		if leader := p.leaders(shard)[0]; leader.server != hub {
			kept[leader] = leader.term
		}
	}
	for _, s := range p.servers {
		s.life.node.SetGrace(roster.IDOf(hub.name), 15)
	}
	hub.crash()
	p.runFor(6 * time.Second)
	for leader, term := range kept {
		if leader.term != term {
			t.Errorf("%s gave up %v", leader.name, leader.id)
		}
	}
}

// With the catalog's messages lost everywhere, there is nobody to yield to.
func TestWithoutTheCatalogNothingIsProbedOrCurrentUntilItIsBack(t *testing.T) {
	p := calmProduct(t)
	p.net.censor = func(_, _ *server, packet *core.Packet) bool {
		packet.Messages = slices.DeleteFunc(slices.Clone(packet.Messages), func(m core.Message) bool { return m.Group == roster.Catalog })
		return true
	}
	elections := p.result.Counts["elections"]
	if p.runFor(5 * time.Second); p.result.Counts["elections"] != elections {
		t.Error("a shard went to a server that was no better off")
	}
	before := maps.Clone(p.result.Counts)
	p.runFor(10 * time.Second)
	for what, grows := range map[string]bool{"probes": false, "routes served as current": false, "routes served as not current": true} {
		if more := p.result.Counts[what] - before[what]; more > 0 != grows {
			p.breach(Fresh, "there were %d more %s", more, what)
		}
	}
	p.net.censor = nil
	p.runFor(5 * time.Second)
	if _, why := p.unfinished(); why != "" || p.result.Counts["routes served as current"] == before["routes served as current"] {
		t.Errorf("it did not recover: %s", why)
	}
	if len(p.result.Broken) > 0 {
		t.Error(p.result)
	}
}

func TestAnEventIsNotCompleteWhileAShardIsBehind(t *testing.T) {
	p := calmProduct(t)
	p.flip()
	for len(p.truth.rounds) == 0 && p.now < time.Minute {
		p.runFor(time.Millisecond)
	}
	o := p.offices[p.leaders(1)[0]]
	o.stalled = o.mono() + 15*time.Second
	if p.runFor(30 * time.Second); len(p.result.Broken) > 0 || p.result.Counts["events read closed or incomplete"] == 0 {
		t.Error(p.result)
	}
}

// The broken builds of TestEachScoreCatchesItsPlantedBreach run this.
func TestAFailureAndItsUndoBreakNoScore(t *testing.T) {
	p := calmProduct(t)
	for range 2 {
		p.flip()
		p.runFor(40 * time.Second)
	}
	if got := p.statuses(); len(p.result.Broken) > 0 || len(got) != 1 || p.result.Counts["closed rounds read"] == 0 {
		t.Errorf("the events are %v: %v", got, p.result)
	}
}
