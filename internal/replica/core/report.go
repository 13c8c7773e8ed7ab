package core

import (
	"cmp"

	"changewatch.dev/changewatch/internal/replica/roster"
	"changewatch.dev/changewatch/internal/replica/store"
)

const (
	gossipEvery = 5  // ticks
	freshFor    = 15 // ticks after which a silent server counts as down
)

// Report is one server's account of itself. It is sent now and then to all, and in answer to Ask.
type Report struct {
	Genesis *roster.Genesis `cbor:"1,keyasint,omitempty"` // in answers only
	Groups  []GroupReport   `cbor:"2,keyasint"`
	// Era is set in an answer. It identifies the incarnations that were known when the answer was made.
	Era uint64 `cbor:"3,keyasint,omitempty"`
	// Busy means that the server is catching up in some group, which takes all its cores.
	Busy bool `cbor:"4,keyasint,omitempty"`
	// Invites is the one group that the server is ready to take over.
	Invites *roster.Group `cbor:"5,keyasint,omitempty"`
	// RunBefore is set in an answer. It is the asker's incarnation that was known before its present one.
	RunBefore uint64 `cbor:"6,keyasint,omitempty"`
	// WriteTicks is how long the server takes to store something, such as a vote.
	WriteTicks int `cbor:"7,keyasint,omitempty"`
	// LatestVersion is as in Config.
	LatestVersion int `cbor:"8,keyasint"`
	// Torn lists the groups of which it has a snapshot, but not yet the entries that make that whole.
	Torn []roster.Group `cbor:"9,keyasint,omitempty"`
	// EarlierRuns are the last few that were known before RunBefore, oldest first.
	EarlierRuns []uint64 `cbor:"10,keyasint,omitempty"`
	// Hears lists the servers that it has lately heard from, whether or not it knows them to be removed.
	Hears []roster.ID `cbor:"11,keyasint,omitempty"`
	// Descents has that of each group's latest checkpoint, unless it is zero.
	Descents map[roster.Group]uint64 `cbor:"12,keyasint,omitempty"`
}

// GroupReport is a server's account of one group.
type GroupReport struct {
	_       struct{} `cbor:",toarray"`
	Term    uint64
	Last    store.Position
	Applied uint64
	Known   *roster.Members
	// Proposed holds the changes of voters in the log that may not have been applied anywhere.
	Proposed []Proposed
	// Whole means that the server has got back all it may have forgotten.
	Whole   bool
	Leading bool
	// Able means that the server is willing to lead.
	Able bool
	// Required is the latest entry that the server knows to be committed, whether or not it has it.
	Required store.Position
}

// Proposed is a log entry that begins a change to new Voters or, without any, ends it.
type Proposed struct {
	_      struct{} `cbor:",toarray"`
	Index  uint64
	Voters []roster.ID
}

func (n *Node) report() *Report {
	n.drain()
	r := &Report{Groups: make([]GroupReport, len(n.groups)), Invites: n.invited, WriteTicks: n.writeTicks(), LatestVersion: n.cfg.LatestVersion, Hears: n.heardLately()}
	r.Descents = map[roster.Group]uint64{}
	for i, g := range n.groups {
		r.Groups[i] = g.report()
		r.Busy = r.Busy || g.phase() == CatchingUp
		if g.descent() != 0 {
			r.Descents[g.id] = g.descent()
		}
		if g.torn() {
			r.Torn = append(r.Torn, g.id)
		}
	}
	return r
}

func (g *group) report() GroupReport {
	return GroupReport{
		Term: g.ballot.Term, Last: g.log.last(), Applied: g.applied, Known: g.record.Known, Required: g.required(),
		Proposed: g.log.proposedAfter(g.record.Known.Index),
		Whole:    g.whole(), Leading: g.leading != 0, Able: g.whole() && g.able() && !g.lacksCatalog(outOfTouchTicks/2),
	}
}

func (n *Node) gossip() {
	if n.genesis == nil || n.now%gossipEvery != 0 && !n.accepted() {
		return
	}
	n.invite()
	report := n.report()
	for _, p := range n.peers {
		if n.Roster().Has(p.id) || n.up(p) {
			n.send(p.id, Packet{Report: report})
		}
	}
}

func (n *Node) up(p *peer) bool {
	return p != nil && p.report != nil && n.now-p.heard <= freshFor+p.grace
}

// groupReport returns what a server lately said of a group, or nil.
func (n *Node) groupReport(id roster.ID, g roster.Group) *GroupReport {
	if p := n.peer(id); n.up(p) {
		return p.report.of(g)
	}
	return nil
}

func (r *Report) of(g roster.Group) *GroupReport {
	if int(g) >= len(r.Groups) {
		return nil
	}
	return &r.Groups[g]
}

func (n *Node) hear(from *peer, packet *Packet) {
	r := packet.Report
	if n.genesis == nil && r.Genesis != nil {
		if !n.mayJoin(packet) || !n.learnVersion(packet.Version) {
			return
		}
		must(n.begin(r.Genesis))
	}
	from.report, from.heard, from.era = r, n.now, cmp.Or(r.Era, incarnations(packet.Incarnations).era())
	for i := 0; i < len(n.groups); i++ { // the catalog may add others
		g := n.groups[i]
		if theirs := r.of(g.id); theirs != nil && theirs.Known != nil {
			g.know(theirs.Known)
			g.noteCommitted(theirs.Required)
		}
	}
	if r.Era != 0 {
		from.answer = r
		n.recover()
	}
}

// Leader returns the server that seems to lead a group, or zero.
func (n *Node) Leader(id roster.Group) roster.ID {
	if !n.has(id) {
		return 0
	}
	if g := n.groups[id]; g.recovered && g.members.Has(n.id) && g.record.Known.Has(n.id) {
		return g.raft.BasicStatus().Lead
	}
	var leader roster.ID
	var term uint64
	for _, p := range n.peers {
		if r := n.groupReport(p.id, id); r != nil && r.Leading && r.Term > term {
			leader, term = p.id, r.Term
		}
	}
	return leader
}

// Able names the other servers that vote in a group, and lately said that they have caught up everywhere.
func (n *Node) Able(id roster.Group) (names []string) {
	for _, p := range n.peers {
		if r := n.groupReport(p.id, id); r != nil && r.Able && !p.report.Busy && r.Known != nil && r.Known.Votes(p.id) {
			names = append(names, p.name)
		}
	}
	return names
}
