package core

import (
	"fmt"
	"slices"
	"strings"

	"changewatch.dev/changewatch/internal/replica/roster"
	"changewatch.dev/changewatch/internal/replica/store"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/kv"
)

// If most of a shard's voters lose their disks, they cannot tell by asking each other. So every server, holder or not,
// remembers how far each shard has committed, and nobody votes for a log that ends before that. The shard then has no leader
// until a good disk is back, or an operator accepts the loss. It then goes on from the best copy left, whose server is at first its only voter.

const (
	// witnessEvery is how many ticks pass between two writes of how far a shard has committed.
	witnessEvery = 10
	// lossTerms and lossEntries put a resumed shard past all that its old voters can have done, or may do while cut off.
	lossTerms, lossEntries = 1 << 20, 1 << 32
	// mourningTicks outlasts any lease that the shard gave a prober and has forgotten.
	mourningTicks = 100
)

// witness is how far a shard is known to have committed.
type witness struct{ committed, stored store.Position }

func (g *group) noteCommitted(p store.Position) {
	if g.id != roster.Catalog && g.committed.Before(p) {
		g.committed = p
	}
	if g.stored == (store.Position{}) {
		g.storeCommitted()
	}
}

func (g *group) storeCommitted() {
	if id, p := g.id, g.committed; g.stored.Before(p) && g.log.last().Before(p) {
		g.stored = p
		g.node.write(func(w kv.Writer) { store.WriteCommitted(w, id, p) }, nil)
	}
}

// required returns an entry that every later leader must have.
func (g *group) required() store.Position {
	if known := (store.Position{Term: g.record.Known.Term, Index: g.record.Known.Index}); g.committed.Before(known) {
		return known
	}
	return g.committed
}

// ruin describes a shard that cannot elect a leader, however long it waits.
type ruin struct {
	// gone are voters that were removed and are silent, and lacking those that are up without some of what was committed.
	gone, lacking []roster.ID
	// unsure are voters that have a copy, and would make a quorum, but wait for those that are gone.
	unsure []roster.ID
	// best is the server with the longest usable log, which ends at last.
	best roster.ID
	last store.Position
}

// ruin returns nil while the shard has a leader, or some voter that is down may yet bring what it lacks.
func (g *group) ruin() *ruin {
	n, known := g.node, g.record.Known
	if g.id == roster.Catalog || !n.groups[roster.Catalog].recovered || n.Leader(g.id) != 0 || g.ledElsewhere() {
		return nil
	}
	var r ruin
	var longest store.Position
	// Reports differ in age. Only what the oldest of them requires was committed before each was made.
	required := g.required()
	for _, id := range slices.Concat(known.Voters, known.Outgoing) {
		switch c := g.copyAt(id); {
		case c != nil && id != n.id && n.peer(id).era != n.incarnations.era():
			return nil // since it spoke, it may have been filled from a disk that is gone now
		case c != nil:
			if c.Last.Before(c.Required) {
				r.lacking = append(r.lacking, id)
			}
			if !c.Whole && c.Last != store.Origin {
				r.unsure = append(r.unsure, id)
			}
			if c.Required.Before(required) {
				required = c.Required
			}
			if longest.Before(c.Last) {
				longest = c.Last
			}
		case n.departed(id):
			r.gone = append(r.gone, id)
		default:
			return nil
		}
	}
	emptied := longest.Before(required) && g.acceptedLoss() == nil
	if !emptied && !g.outvoted(known.Voters) && !g.outvoted(known.Outgoing) {
		return nil
	}
	for _, id := range slices.Concat(g.places(), n.Roster().Staying(), known.Voters, known.Outgoing, known.Learners) {
		if c := g.copyAt(id); c != nil && r.last.Before(g.usable(id, c)) {
			r.best, r.last = id, g.usable(id, c)
		}
	}
	if count(known.Voters, func(id roster.ID) bool { return !slices.Contains(r.gone, id) }) < quorum(len(known.Voters)) || emptied {
		r.unsure = nil
	}
	return &r
}

// ledElsewhere reports whether some server says that it leads the shard, though its messages as leader do not come here.
func (g *group) ledElsewhere() bool {
	return slices.ContainsFunc(g.node.peers, func(p *peer) bool {
		r := g.node.groupReport(p.id, g.id)
		return r != nil && r.Leading && !r.Last.Before(g.required())
	})
}

// departed reports whether a server was removed, and is silent to this one and to all that this one hears.
func (n *Node) departed(id roster.ID) bool {
	hears := func(p *peer) bool { return n.up(p) && slices.Contains(p.report.Hears, id) }
	return n.dead(id) && !slices.Contains(n.Roster().Staying(), id) && !slices.ContainsFunc(n.peers, hears)
}

func (n *Node) heardLately() (heard []roster.ID) {
	for _, p := range n.peers {
		if p.era != 0 && !n.dead(p.id) {
			heard = append(heard, p.id)
		}
	}
	return heard
}

func (g *group) torn() bool { return g.log.last().Index < g.reach }

// usable returns how far the shard could go on from a server's copy. A torn one is no better than none.
func (g *group) usable(id roster.ID, c *GroupReport) store.Position {
	if id == g.node.id && g.torn() || id != g.node.id && slices.Contains(g.node.peer(id).report.Torn, g.id) {
		return store.Origin
	}
	return c.Last
}

// copyAt returns what a server lately said of the group under its present members, or nil.
func (g *group) copyAt(id roster.ID) *GroupReport {
	if id == g.node.id {
		return new(g.report())
	}
	if r := g.node.groupReport(id, g.id); r != nil && r.Known != nil && r.Known.Index == g.record.Known.Index {
		return r
	}
	return nil
}

// outvoted reports whether the voters that are up are no quorum, or too few of them are whole for the rest to recover.
func (g *group) outvoted(voters []roster.ID) bool {
	up := count(voters, func(id roster.ID) bool { return g.copyAt(id) != nil })
	whole := count(voters, func(id roster.ID) bool { c := g.copyAt(id); return c != nil && c.Whole })
	return up < len(voters) && (up < quorum(len(voters)) || whole <= len(voters)-quorum(len(voters)))
}

// Lost says what a shard has lost and what an operator can do, or returns "".
func (n *Node) Lost(id roster.Group) string {
	if !n.has(id) {
		return ""
	}
	return n.lossAdvice(n.groups[id : id+1])
}

// lossAdvice tells once of the shards that met the same fate.
func (n *Node) lossAdvice(groups []*group) string {
	var fates, all []string
	var unsure []roster.ID
	shards := map[string][]string{}
	for _, g := range groups {
		if r := g.ruin(); r != nil {
			fate, number := n.fate(r), fmt.Sprint(int(g.id)-1)
			if unsure = append(unsure, r.unsure...); shards[fate] == nil {
				fates = append(fates, fate)
			}
			shards[fate], all = append(shards[fate], number), append(all, number)
		}
	}
	if all == nil {
		return ""
	}
	var text strings.Builder
	for _, fate := range fates {
		subject := "Shard " + shards[fate][0] + " has"
		if len(shards[fate]) > 1 {
			subject = "Shards " + strings.Join(shards[fate], ", ") + " have"
		}
		fmt.Fprintf(&text, "%s %s. ", subject, fate)
	}
	remedy := "Bring back a server with its latest disk, or restore a backup. "
	if unsure != nil {
		remedy = fmt.Sprintf("Nobody can vouch for the disk of %s. Start the silent servers too or, if it is surely the one that its server last ran with, restart that with --trust-disk. ",
			strings.Join(n.names(unsure), ", "))
	}
	return text.String() + remedy + "To go on without what is lost, run `changewatch servers accept-loss " + strings.Join(all, " ") + "`."
}

func (n *Node) fate(r *ruin) string {
	var causes []string
	if len(r.lacking) > 0 {
		causes = append(causes, "empty or out of date: "+strings.Join(n.names(r.lacking), ", "))
	}
	if len(r.gone) > 0 {
		causes = append(causes, "removed and silent: "+strings.Join(n.names(r.gone), ", "))
	}
	if r.last == store.Origin {
		return fmt.Sprintf("lost every copy (%s)", strings.Join(causes, "; "))
	}
	return fmt.Sprintf("lost most copies (%s), and the best one left, on %s, may lack saved data", strings.Join(causes, "; "), n.Name(r.best))
}

// AcceptLoss is a change for ChangeRoster that lets lost shards go on. It may be repeated.
func (n *Node) AcceptLoss(next *roster.Roster, shards []roster.Group, at route.Time) (*roster.Roster, error) {
	for _, id := range shards {
		g := n.groups[id]
		switch r, from := g.ruin(), g.required(); {
		case r != nil:
			members := &roster.Members{Term: from.Term + lossTerms, Index: from.Index + lossEntries, Voters: []roster.ID{r.best}}
			next = next.WithLoss(roster.Loss{Group: id, Members: members, Run: n.incarnations.of(r.best), At: at})
		case g.acceptedLoss() == nil && n.Leader(id) == 0:
			return nil, fmt.Errorf("%v is not known to be lost: start its servers, or remove those that are gone for good and wait 10 s", id)
		case next.Loss(id) == nil:
			return nil, fmt.Errorf("%v is not lost", id)
		}
	}
	return next, nil
}

// heedLosses deposes the old leaders of shards whose loss was accepted, before any read can go by a catalog that says so.
func (n *Node) heedLosses(r *roster.Roster) {
	for _, loss := range r.Losses {
		g := n.groups[loss.Group]
		g.raiseTerm(loss.Members.Term)
		g.know(loss.Members)
	}
}

// acceptedLoss returns the loss from which the group has its present members, if their voter may still act on it.
func (g *group) acceptedLoss() *roster.Loss {
	loss := g.node.Roster().Loss(g.id)
	if loss == nil || loss.Members.Index != g.record.Known.Index || loss.Run != g.node.incarnations.of(loss.Members.Voters[0]) {
		return nil
	}
	return loss
}

// resumeAfterLoss applies all that the log here has, and moves the checkpoint of that to the place of the new members.
func (g *group) resumeAfterLoss() {
	n, loss, last := g.node, g.acceptedLoss(), g.log.last()
	if loss == nil || !loss.Members.Votes(n.id) || last.Index >= loss.Members.Index {
		return
	}
	g.commitUpTo(last.Index)
	if g.drain(); g.applied < last.Index || !g.idle() {
		return
	}
	if g.checkpoints.wanted = g.checkpoints.latest.At != last; g.checkpoints.wanted || n.now-g.knownSince < mourningTicks {
		return
	}
	rows, torn := g.rows(), g.torn()
	if torn {
		rows.Generation = store.Generation(n.rand.Uint64())
	}
	c := store.Checkpoint{At: store.Position{Term: loss.Members.Term, Index: loss.Members.Index}, Members: loss.Members}
	g.ballot.Commit = c.At.Index
	g.replace(rows.Generation, c)
	must(g.startRaft())
	g.checkFloor()
	n.cfg.Log.Warn("a shard goes on without the data that it lost", "group", g.id, "empty", torn || last == store.Origin)
}
