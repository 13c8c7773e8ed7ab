package chaos

import (
	"slices"
	"strings"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/prober/lease"
	"changewatch.dev/changewatch/internal/replica/core"
	"changewatch.dev/changewatch/internal/replica/roster"
	"changewatch.dev/changewatch/internal/replica/store"
)

// wantLost wants every running server to tell of shard 0's fate.
func (s script) wantLost(fate string) {
	s.t.Helper()
	s.runFor(15 * time.Second)
	for _, server := range s.members() {
		if advice := server.life.node.Status().Advice; !strings.Contains(advice, fate) || !strings.Contains(advice, "servers accept-loss 0`") {
			s.t.Fatalf("%s says: %q", server.name, advice)
		}
	}
}

func (s script) wipe(victims []*server) {
	for _, victim := range victims {
		victim.disk = newDisk()
		victim.start()
	}
}

func TestALostShardStaysRefusedThroughARestartOfAll(t *testing.T) {
	s := busy(t, 7, 3)
	s.wipe(s.ruin(1))
	const fate = "Shard 0 has lost every copy (empty or out of date: s0, s1, s2)."
	s.wantLost(fate)
	s.blackout()
	s.runFor(longestFault)
	s.wantLost(fate)
	s.acceptLosses()
	if s.runFor(lease.Duration + time.Second); len(s.leaders(1)) > 0 {
		t.Error("it is led while a lease that it has forgotten may run")
	}
	s.settle()
	s.end()
}

func TestOneGoodDiskBringsALostShardBackWhole(t *testing.T) {
	s := busy(t, 7, 3)
	keeper := s.leaders(1)[0].server
	victims := s.ruin(1)
	good := keeper.disk
	s.wipe(victims)
	s.wantLost("lost every copy")
	keeper.crash()
	keeper.disk = good
	keeper.start()
	s.settle()
	s.end()
}

func TestAShardGoesOnFromItsOneSurvivor(t *testing.T) {
	s := busy(t, 6, 3)
	survivor := s.leaders(1)[0].server
	for _, victim := range s.servers[:3] {
		if victim.removed = victim != survivor; victim.removed {
			victim.crash()
		}
	}
	s.runFor(15 * time.Second)
	node, acked := s.leaders(roster.Catalog)[0].node, len(s.groups[1].acked)
	if _, err := node.AcceptLoss(node.Roster(), []roster.Group{1}, dawn); err == nil || !strings.Contains(node.Status().Advice, "Start s1, s2, or remove") {
		t.Fatalf("while its servers are only down, accepting gives %v, and status says %q", err, node.Status().Advice)
	}
	s.enrolSoon()
	s.wantLost("lost most copies (removed and silent: s1, s2), and the best one left, on s0,")
	s.acceptLosses()
	s.resting = true
	if s.settle(); len(s.groups[1].acked) != acked {
		t.Errorf("it has %d of the %d entries that the survivor had", len(s.groups[1].acked), acked)
	}
	s.end()
}

func TestALostShardGoesOnFromTheLatestOfItsOldDisks(t *testing.T) {
	t.Parallel()
	s := busy(t, 7, 3)
	s.copyDisk()
	s.runFor(2 * time.Second)
	acked := len(s.groups[1].acked)
	s.runFor(time.Second)
	s.copyDisk()
	s.runFor(3 * time.Second)
	for i, victim := range s.ruin(1) {
		victim.disk = victim.copies[i%2] // the best is neither the first nor the last
		victim.start()
	}
	s.wantLost("lost most copies")
	s.acceptLosses()
	s.resting = true
	if s.settle(); len(s.groups[1].acked) < acked {
		t.Errorf("it has %d entries, and one disk had %d", len(s.groups[1].acked), acked)
	}
	s.end()
}

func TestEachLossIsAcceptedByItself(t *testing.T) {
	s := busy(t, 3, 1)
	s.wipe(s.ruin(1))
	s.wantLost("lost every copy")
	s.acceptLosses()
	s.settle()
	s.wipe(s.ruin(1))
	s.wantLost("lost every copy")
}

func TestATornCopyIsNotTakenForTheBest(t *testing.T) {
	s, whole, _ := wholeAndTorn(t)
	s.wantLost("the best one left, on " + whole.name)
}

// wholeAndTorn leaves of a shard only an old copy, and a later one that is torn.
func wholeAndTorn(t *testing.T) (s script, whole, torn *server) {
	s = busy(t, 7, 3)
	s.copyDisk()
	s.runFor(2 * time.Second)
	s.copyDisk()
	s.runFor(3 * time.Second)
	victims := s.ruin(1)
	whole, torn = victims[0], victims[1]
	whole.disk, torn.disk = whole.copies[0], torn.copies[1]
	// The later copy becomes a snapshot whose rows were read far past the end of its log.
	record, err := store.ReadReplica(torn.disk, 1)
	check(err)
	batch := torn.disk.Batch()
	store.Rows{Group: 1, Generation: record.Generation}.WriteReach(batch, 1<<30)
	check(batch.Commit(true))
	whole.start()
	torn.start()
	s.wipe(victims[2:])
	return s, whole, torn
}

func TestTheLastCopyOfAShardThatMovedAwayIsKept(t *testing.T) {
	s := busy(t, 4, 1)
	former := s.leaders(1)[0].server
	former.removed = true
	s.await("the shard has moved", func() bool {
		s.enrol()
		return !former.life.node.Hosts(1) && len(s.leaders(1)) > 0
	})
	s.runFor(2 * time.Second)
	s.leaders(1)[0].crash()
	s.runFor(30 * time.Second)
	if record, err := store.ReadReplica(former.disk, 1); err != nil || record.DroppedAt != 0 {
		t.Errorf("it was dropped (%v)", err)
	}
}

func TestAServerThatIsBroughtBackIsToldHowToMendItsShard(t *testing.T) {
	s := busy(t, 6, 3)
	for _, victim := range s.servers[1:3] {
		victim.removed = true
		victim.crash()
	}
	s.enrolSoon()
	s.wantLost("Bring back a server")
	s.servers[1].start()
	s.wantLost("Nobody can vouch for the disk of s1.")
	s.servers[1].life.node.Trust()
	s.await("the shard is led", func() bool { return len(s.leaders(1)) > 0 })
}

func TestAReportFromBeforeADiskWasReplacedProvesNoLoss(t *testing.T) {
	s := busy(t, 3, 0)
	leader := s.leaders(1)[0].server
	others := slices.DeleteFunc(s.members(), func(o *server) bool { return o == leader })
	keeper, laggard := others[0], others[1]

	// The laggard gets nothing more of the shard. The keeper is emptied, and the laggard's last word of it is from before it is refilled.
	deaf := false
	s.net.censor = func(from, to *server, p *core.Packet) bool {
		if to == laggard || to == keeper && keeper.life.born > 0 && !deaf {
			p.Messages = slices.DeleteFunc(slices.Clone(p.Messages), func(m core.Message) bool { return m.Group == 1 })
		}
		if from != keeper || to != laggard || p.Report == nil {
			return true
		}
		passes := !deaf
		deaf = deaf || len(p.Report.Groups) > 1 && p.Report.Groups[1].Last == store.Origin && p.Report.Groups[1].Required != store.Origin
		return passes
	}
	s.runFor(4 * time.Second)
	keeper.crash()
	s.wipe([]*server{keeper})
	s.await("the keeper is refilled", func() bool { return deaf && keeper.whole() })
	leader.crash()
	s.wipe([]*server{leader})
	s.runFor(3 * time.Second)
	s.end()
}

func TestALeaverThatOneServerCannotHearIsNotGone(t *testing.T) {
	for _, leads := range []bool{true, false} {
		s := busy(t, 6, 3)
		voters := slices.Clone(s.servers[:3])
		at := slices.Index(voters, s.leaders(1)[0].server)
		leaver, deaf := voters[(at+1)%3], voters[(at+2)%3]

		// The leaver keeps its vote, since no newcomer gets the shard. The deaf one cannot recover without it.
		s.net.censor = func(from, to *server, p *core.Packet) bool {
			if !leads || !slices.Contains(voters, to) {
				p.Messages = slices.DeleteFunc(slices.Clone(p.Messages), func(m core.Message) bool { return m.Group == 1 })
			}
			return from != leaver || to != deaf
		}
		deaf.crash()
		deaf.start()
		s.runFor(12 * time.Second)
		leaver.removed = true
		s.enrolSoon()
		s.runFor(20 * time.Second)
		s.net.censor = nil
		s.settle()
		s.end()
	}
}

func TestOnlyAReportOfALeaversLastRunPutsOffTheLoss(t *testing.T) {
	for _, restarted := range []bool{true, false} {
		s := busy(t, 3, 1)
		leaver := s.leaders(1)[0].server
		listener := s.servers[(slices.Index(s.servers, leaver)+1)%3]
		sender, held := leaver.life, (*core.Packet)(nil)
		s.net.censor = func(from, to *server, p *core.Packet) bool {
			if held == nil && from == leaver && to == listener && p.Report != nil {
				held = recoded(p)
			}
			return true
		}
		if s.runFor(time.Second); restarted {
			leaver.crash()
			leaver.start()
			s.runFor(3 * time.Second)
		}
		leaver.crash()
		leaver.removed = true
		s.enrolSoon()
		s.runFor(4 * time.Second)
		listener.life.node.Receive(held)
		listener.life.heardReport(sender, held, 0)
		s.runFor(8 * time.Second)
		if lost := listener.life.node.Lost(1); (lost != "") != restarted || len(s.result.Broken) > 0 {
			t.Errorf("with a later run %v, it says %q: %v", restarted, lost, s.result)
		}
		if listener.life.missesLeaver(1) != restarted {
			t.Errorf("with a later run %v, the check allows a loss: %v", restarted, !restarted)
		}
	}
}
