package chaos

import (
	"slices"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/replica/core"
	"changewatch.dev/changewatch/internal/replica/roster"
)

// withoutHints takes out of a report what only spares a server from finding out for itself.
func withoutHints(p *core.Packet) {
	if p.Report != nil {
		r := *p.Report
		r.Hears, r.Torn = nil, nil
		p.Report = &r
	}
}

// Nobody says that it hears the leaver, so only the leader's word shows that the shard lives.
func TestAShardThatAnotherServerLeadsIsNotLost(t *testing.T) {
	s := busy(t, 6, 3)
	voters := slices.Clone(s.servers[:3])
	at := slices.Index(voters, s.leaders(1)[0].server)
	leaver, deaf := voters[(at+1)%3], voters[(at+2)%3]
	s.net.censor = func(from, to *server, p *core.Packet) bool {
		if withoutHints(p); to == deaf || !slices.Contains(voters, to) {
			p.Messages = slices.DeleteFunc(slices.Clone(p.Messages), func(m core.Message) bool { return m.Group == 1 })
		}
		return !leaver.removed || from != leaver || to != deaf
	}
	deaf.crash()
	s.runFor(time.Second)
	deaf.start()
	s.await("it knows how far it is behind", func() bool { return deaf.life.node.Status().Groups[1].Phase != core.Waiting })
	leaver.removed = true
	s.enrolSoon()
	if s.runFor(20 * time.Second); len(s.leaders(1)) == 0 || deaf.life.node.Leader(1) != 0 {
		t.Fatal("the script went astray: the shard should have a leader that one voter does not hear")
	}
	if lost := deaf.life.node.Lost(1); lost != "" {
		t.Errorf("it says: %s", lost)
	}
	s.net.censor = nil
	s.settle()
	s.end()
}

func TestATornCopyThatIsNotReportedIsNeverServed(t *testing.T) {
	s, whole, torn := wholeAndTorn(t)
	s.net.censor = func(_, _ *server, p *core.Packet) bool { withoutHints(p); return true }
	s.wantLost("lost most copies")
	// The torn server would know better, so another's view decides.
	leader := s.leaders(roster.Catalog)[0]
	_, err := leader.node.ChangeRoster(func(r *roster.Roster) (*roster.Roster, error) {
		return whole.life.node.AcceptLoss(r, []roster.Group{1}, dawn)
	})
	check(err)
	leader.flushSoon()
	s.resting = true
	s.settle()
	if chosen := s.serverOf(torn.life.node.Roster().Loss(1).Members.Voters[0]); chosen != torn || len(s.groups[1].acked) > 0 {
		t.Errorf("it went on from %s with %d entries, and not from nothing at %s", chosen.name, len(s.groups[1].acked), torn.name)
	}
	s.end()
}
