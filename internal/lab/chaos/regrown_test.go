package chaos

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/replica/core"
	"changewatch.dev/changewatch/internal/replica/roster"
	"changewatch.dev/changewatch/internal/replica/store"
)

// shrunk is a cluster that has removed all but its first few servers. Their settings still name every founder.
func shrunk(t *testing.T, founders, kept int) (s script, few, removed []*server) {
	sim := newSim(Plain, 1, 1, nil)
	sim.net.latency, sim.limits = time.Millisecond, core.DefaultLimits
	p, _ := sim.workload.(*plain)
	p.groups = make([]plainGroup, 2)
	s = script{p, t}
	for range founders {
		s.addServer()
	}
	all := slices.Clone(s.servers)
	for _, server := range all {
		server.peers = all
		server.start()
	}
	s.runFor(6 * time.Second)
	few, removed = all[:kept], all[kept:]
	for _, server := range removed {
		server.removed = true
	}
	s.await("the cluster has shrunk", s.enrol)
	s.runFor(time.Second)
	for _, server := range removed {
		server.crash()
		server.disk = newDisk()
	}
	return s, few, removed
}

// regrow adds the rest. The few then crash, and have their disks from before.
func (s script) regrow(few, rest []*server) {
	var old []*disk
	for _, server := range few {
		old = append(old, server.disk.afterPowerLoss(0))
	}
	for _, server := range rest {
		server.removed = false
		server.start()
	}
	s.await("the cluster has grown", func() bool { return s.enrol() && s.unready() == "" })
	s.write(roster.Catalog)
	s.write(1)
	s.runFor(3 * time.Second)
	for i, server := range few {
		server.crash()
		server.disk = old[i]
	}
}

func (s script) restart(servers []*server) {
	for _, server := range servers {
		server.crash()
	}
	for _, server := range servers {
		server.start()
	}
	s.runFor(10 * time.Second)
}

func TestADiskFromWhenTheClusterHadShrunkWaitsForTheRemoved(t *testing.T) {
	for _, kept := range []int{1, 2} {
		t.Run(fmt.Sprint(kept), func(t *testing.T) {
			s, few, rest := shrunk(t, 2*kept+1, kept)
			s.regrow(few, rest)
			s.connect(few, rest)
			s.restart(few)
			for _, g := range few[0].life.node.Status().Groups {
				if g.Phase != core.Waiting {
					t.Fatalf("having heard none of the rest, it is %s in %v", g.Phase, g.ID)
				}
			}
			s.net.censor = nil
			s.await("they have caught up", func() bool { return s.unready() == "" && len(few[0].life.node.Roster().Servers) == len(s.servers) })
			s.end()
		})
	}
}

func TestAShrunkClusterSaysWhichPeersToTakeOut(t *testing.T) {
	s, few, _ := shrunk(t, 3, 1)
	if status := few[0].life.node.Status(); !status.Ready || !slices.Equal(status.Removed, []string{"s1", "s2"}) {
		t.Errorf("beforehand its status is %+v", status)
	}
	s.restart(few)
	if advice := few[0].life.node.Status().Advice; !strings.Contains(advice, "take s1, s2 out of --peers") {
		t.Errorf("it says: %s", advice)
	}
	few[0].peers = few
	s.restart(few)
	if status := few[0].life.node.Status(); !status.Ready || status.Removed != nil {
		t.Errorf("afterwards its status is %+v", status)
	}
}

func TestRemovedPeersThatAreTooFewToBeAMajorityAreNotAwaited(t *testing.T) {
	for _, kept := range []int{1, 2, 3} {
		s, few, _ := shrunk(t, kept+1, kept)
		s.restart(few)
		if status := few[0].life.node.Status(); !status.Ready || status.Removed != nil {
			t.Errorf("with %d left, the status is %+v", kept, status)
		}
	}
}

// The pair's settings name only one of the three that were added, and that one had been removed.
func TestAPairThatWentAheadDoesNotPassItsHistoryOn(t *testing.T) {
	s, pair, removed := shrunk(t, 3, 2)
	rest := slices.Concat(removed, []*server{s.addServer(), s.addServer()})
	s.regrow(pair, rest)
	s.net.censor = func(from, to *server, _ *core.Packet) bool {
		return slices.Contains(pair, from) || slices.Contains(rest, to)
	}
	s.restart(pair)
	if status := pair[0].life.node.Status(); !status.Ready {
		t.Fatalf("the script went astray: %s", status.Advice)
	}
	s.net.censor = func(from, to *server, p *core.Packet) bool {
		if slices.Contains(rest, from) && slices.Contains(pair, to) && p.Report != nil {
			to.life.node.Receive(p)
			if len(to.life.node.Roster().Servers) != len(pair) {
				t.Fatalf("%s goes on with the cluster's members, and its own log", to.name)
			}
			return false
		}
		return slices.Contains(pair, from) == slices.Contains(pair, to)
	}
	defer func() {
		if failure, _ := recover().(core.Failure); failure == (core.Failure{}) || !strings.Contains(failure.Error(), "before its cluster grew") {
			t.Errorf("it stopped with %v", failure)
		}
	}()
	s.runFor(3 * time.Second)
}

func TestPeersThatWereOnceRemovedDoNotCountAsAMajority(t *testing.T) {
	s, few, removed := shrunk(t, 2, 1)
	s.regrow(few, slices.Concat(removed, []*server{s.addServer()}))
	s.restart(few)
	if status := few[0].life.node.Status(); !status.Ready || !status.Unlisted {
		t.Errorf("its status is %+v", status)
	}
}

// Release 0.1.0 kept no list of the servers that had left.
func TestAFounderThatTheFirstReleaseRemovedIsNotAwaited(t *testing.T) {
	s, few, _ := shrunk(t, 4, 3)
	for _, server := range few {
		server.crash()
		catalog, err := store.ReadReplica(server.disk, roster.Catalog)
		if err != nil {
			t.Fatal(err)
		}
		catalog.Known.Roster.Left = nil
		batch := server.disk.Batch()
		if catalog.Write(batch, roster.Catalog); batch.Commit(true) != nil {
			t.Fatal("the disk failed")
		}
	}
	for _, server := range few {
		server.start()
	}
	s.runFor(10 * time.Second)
	if status := few[0].life.node.Status(); !status.Ready {
		t.Errorf("it says: %s", status.Advice)
	}
}

func TestAServerThatWaitsForNoMemberSaysToMendItsPeers(t *testing.T) {
	s, few, _ := shrunk(t, 3, 3)
	stranger := s.addServer()
	for _, server := range few {
		server.peers = append(slices.Clone(few), stranger)
	}
	s.restart(few)
	if advice := few[0].life.node.Status().Advice; !strings.Contains(advice, "take s3 out of --peers") {
		t.Errorf("it says: %s", advice)
	}
}
