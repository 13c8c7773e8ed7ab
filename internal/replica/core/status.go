package core

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"changewatch.dev/changewatch/internal/replica/roster"
)

// Status is one server's view of the cluster.
type Status struct {
	Name    string
	Cluster uint64
	// Ready means that every group has a leader, and that this server has caught up in those it holds.
	Ready bool
	// Waiting names the servers that must answer before this one may take part.
	Waiting []string
	// Advice says why the server is not Ready, and what an operator can do.
	Advice string
	// Peers are those of its settings, in order, by the names that they advertise.
	Peers []string
	// Unlisted means that the cluster has other servers, but this one's Peers name none, or only a minority.
	Unlisted bool
	// Removed names those of its Peers that have left the cluster, and that it may have to wait for at its next start.
	Removed []string
	// Replicas is how many servers should hold each shard. Zero means all.
	Replicas int
	// Version is the cluster version, and LatestVersion is as in Config.
	Version, LatestVersion int
	// Losses are those that were accepted.
	Losses []roster.Loss
	// Moving is how many groups are not yet where the roster wants them.
	Moving  int
	Servers []ServerStatus
	// Groups always has every group, by ID.
	Groups []GroupStatus
}

// ServerStatus describes one server of the roster.
type ServerStatus struct {
	roster.Server
	// Up means that it was heard in the last second or two.
	Up bool
	// Leads and Holds count groups.
	Leads, Holds int
}

// Phase is how far a server has come in one group.
type Phase string

// The phases of a group on one server.
const (
	Elsewhere  Phase = "elsewhere"
	Waiting    Phase = "waiting"
	CatchingUp Phase = "catching up"
	Following  Phase = "following"
	Leading    Phase = "leading"
)

// GroupStatus describes one group.
type GroupStatus struct {
	ID    roster.Group
	Phase Phase
	// Leader is empty if none is known.
	Leader                                  string
	Voters, Learners                        []string
	Term, Commit, Applied, Checkpoint, Kept uint64 // Kept counts the entries in the log
	// Wanted is how many voters it should have.
	Wanted int
	// Lost means that it waits for a good disk, or for its loss to be accepted.
	Lost bool
}

// Status describes the cluster as this server sees it.
func (n *Node) Status() Status {
	s := Status{Name: n.cfg.Name, Cluster: n.Cluster(), Replicas: n.Roster().Replicas, Losses: n.Roster().Losses, Unlisted: n.unlisted(), Removed: n.removedPeers()}
	s.Version, s.LatestVersion, s.Peers = n.version, n.cfg.LatestVersion, n.founders.Names()
	var missing []roster.ID
	if n.genesis == nil {
		missing, s.Groups = n.unanswered(), WaitingGroups(n.Roster().Shards())
	}
	if n.hold != nil {
		missing = slices.Concat(n.hold.strangers, n.hold.outdated)
	}
	for _, g := range n.groups {
		s.Groups = append(s.Groups, g.status())
		if !g.recovered {
			missing = append(missing, g.survey().missing...)
		}
		if known := g.record.Known; known.Changing() || !slices.Equal(n.names(known.Voters), n.names(g.places())) {
			s.Moving++
		}
	}
	for _, server := range n.Roster().Servers {
		s.Servers = append(s.Servers, n.serverStatus(server, s.Groups))
	}
	s.Waiting = n.names(missing)
	s.Advice = n.advice(s)
	s.Ready = s.Advice == ""
	return s
}

// ShortOfVoters says which groups have fewer voters than they should, or returns "".
func (s Status) ShortOfVoters() string {
	var short []GroupStatus
	var learners []string
	for _, g := range s.Groups {
		if len(g.Voters) < g.Wanted {
			short, learners = append(short, g), append(learners, g.Learners...)
		}
	}
	if len(short) == 0 {
		return ""
	}
	worst := slices.MinFunc(short, func(a, b GroupStatus) int { return len(a.Voters) - len(b.Voters) })
	text := fmt.Sprintf("%d of %d groups have fewer voters than they should, and may survive fewer losses: %v has %d of %d.", len(short), len(s.Groups), worst.ID, len(worst.Voters), worst.Wanted)
	if slices.Sort(learners); len(learners) > 0 {
		text += fmt.Sprintf(" They wait for %s to catch up.", strings.Join(slices.Compact(learners), ", "))
	}
	return text
}

// WaitingGroups describes the groups of a server that takes part in none.
func WaitingGroups(shards int) []GroupStatus {
	groups := make([]GroupStatus, shards+1)
	for id := range groups {
		groups[id] = GroupStatus{ID: roster.Group(id), Phase: Waiting}
	}
	return groups
}

func (g *group) status() GroupStatus {
	n, known := g.node, g.record.Known
	return GroupStatus{
		ID: g.id, Phase: g.phase(), Leader: n.Name(n.Leader(g.id)),
		Voters: n.names(slices.Concat(known.Voters, known.Outgoing)), Learners: n.names(known.Learners), Wanted: len(g.places()), Lost: g.ruin() != nil,
		Term: g.ballot.Term, Commit: g.ballot.Commit, Applied: g.applied,
		Checkpoint: g.checkpoints.latest.At.Index, Kept: uint64(len(g.log.terms)),
	}
}

func (g *group) phase() Phase {
	n := g.node
	switch {
	case !g.recovered: // an old disk may be wrong even about where the group lives
		return Waiting
	case !g.record.Known.Has(n.id) && g.whole():
		return Elsewhere
	case g.leading != 0:
		return Leading
	case !g.members.Votes(n.id) || g.behind(backlogLimit):
		return CatchingUp
	}
	return Following
}

// behind reports whether the machine is not loaded, or has more than limit entries left to apply.
func (g *group) behind(limit uint64) bool {
	committed := g.ballot.Commit
	if r := g.node.groupReport(g.node.Leader(g.id), g.id); r != nil {
		committed = max(committed, r.Applied)
	}
	return !g.whole() || g.loading > 0 || committed > g.applied+limit
}

// Up is as in ServerStatus.
func (n *Node) Up(name string) bool { return name == n.cfg.Name || n.up(n.peer(roster.IDOf(name))) }

func (n *Node) serverStatus(server roster.Server, groups []GroupStatus) ServerStatus {
	s := ServerStatus{Server: server, Up: n.Up(server.Name)}
	for _, g := range groups {
		if g.Leader == s.Name {
			s.Leads++
		}
		if slices.Contains(g.Voters, s.Name) || slices.Contains(g.Learners, s.Name) {
			s.Holds++
		}
	}
	return s
}

func (n *Node) names(ids []roster.ID) []string {
	var names []string
	for _, id := range ids {
		name := n.Name(id)
		if name == "" {
			name = fmt.Sprintf("server %x", id)
		}
		names = append(names, name)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

func (n *Node) onlyInSettings(name string) bool {
	id := roster.IDOf(name)
	return n.founders.Has(id) && !slices.Contains(n.Roster().Staying(), id)
}

// deadHolders names the way out for shards whose servers have long been silent, if the catalog can still remove those.
func (n *Node) deadHolders(s Status) string {
	var dead []roster.ID
	for _, g := range n.groups {
		if s.Groups[g.id].Leader == "" {
			dead = append(dead, slices.DeleteFunc(slices.Clone(g.record.Known.Voters), func(id roster.ID) bool { return !n.dead(id) })...)
		}
	}
	if len(dead) == 0 || s.Groups[roster.Catalog].Leader == "" {
		return ""
	}
	return fmt.Sprintf(" Start %s, or remove those that are gone for good.", strings.Join(n.names(dead), ", "))
}

func (n *Node) advice(s Status) string {
	waiting := strings.Join(s.Waiting, ", ")
	count := func(is func(GroupStatus) bool) int {
		return len(slices.DeleteFunc(slices.Clone(s.Groups), func(g GroupStatus) bool { return !is(g) }))
	}
	behind := count(func(g GroupStatus) bool { return g.Phase == CatchingUp || g.Phase == Waiting })
	leaderless := count(func(g GroupStatus) bool { return g.Leader == "" })
	switch misfit, lost := n.misfit(), n.lossAdvice(n.groups); {
	case lost != "":
		return lost
	case misfit != nil && waiting != "":
		return misfit.name + " " + misfit.misfit
	case n.hold != nil:
		return n.holdAdvice()
	case n.genesis == nil && slices.ContainsFunc(n.unanswered(), n.noted):
		return fmt.Sprintf("This server has no data, but has known a cluster with %s, and waits to hear from them. Start or reconnect them. "+
			"To found a new cluster instead, delete %s and restart this server.", waiting, n.cfg.NoteFile)
	case n.genesis == nil && waiting != "":
		return fmt.Sprintf("This server has no data, and has not heard from %s. A new cluster starts once all its servers are up. To join a running one, add this server to it.", waiting)
	case waiting == "" && n.listening() && s.Groups[roster.Catalog].Phase == Waiting:
		return "This server is starting, and listens for a cluster that has it as a member."
	case n.genesis == nil && n.cfg.JoinOnly:
		return n.joinOnlyAdvice()
	case n.genesis == nil:
		return fmt.Sprintf("This server has no data, and waits for %s to found the cluster.", n.founders.Servers[0].Name)
	case waiting != "" && !slices.ContainsFunc(s.Waiting, func(name string) bool { return !n.onlyInSettings(name) }):
		return fmt.Sprintf("This server waits for %[1]s, which --peers names. Its disk does not have them as members, but would not know if they had been added since. "+
			"If they are members, start or reconnect them. If not, take %[1]s out of --peers and restart this server.", waiting)
	case waiting != "":
		return fmt.Sprintf("This server cannot tell whether its disk is up to date until it hears from %s. Start or reconnect them. "+
			"If they are lost for good, and this disk is surely the one this server last ran with, restart it with --trust-disk, then remove them from the cluster.", waiting)
	case !slices.Contains(n.Roster().Staying(), n.id):
		return "This server was removed from the cluster. It can be stopped once no group is moving."
	case n.hung():
		return fmt.Sprintf("This server's disk has not finished a write for %v. Restart no other server until it is mended or stopped.", (time.Duration(n.now-max(n.writing[0], n.wroteAt)) * TickEvery).Round(time.Second))
	case leaderless > 0:
		return fmt.Sprintf("%d of %d groups have no leader. They need a majority of their servers up and in touch.%s", leaderless, len(s.Groups), n.deadHolders(s))
	case behind > 0:
		return fmt.Sprintf("This server is catching up in %d of %d groups.", behind, len(s.Groups))
	}
	return ""
}
