package core

import (
	"maps"
	"slices"

	"changewatch.dev/changewatch/internal/replica/roster"
)

// UnknownPeers names the other servers in the settings that are not known as members, past or present.
func (n *Node) UnknownPeers() (names []string) {
	for _, s := range n.founders.Servers {
		if s.Name != n.cfg.Name && (n.catalog() == nil || !n.Roster().Has(roster.IDOf(s.Name)) && !n.gone(s.Name)) {
			names = append(names, s.Name)
		}
	}
	return names
}

// Respell goes on as if the settings had given one of the UnknownPeers by the name that it calls itself.
// Two peers never become one: too few servers could then found a cluster.
func (n *Node) Respell(given, name string) {
	id := roster.IDOf(name)
	if n.founders.Has(id) || !slices.Contains(n.UnknownPeers(), given) {
		return
	}
	peers := maps.Clone(n.cfg.Peers)
	peers[name] = peers[given]
	delete(peers, given)
	founders, err := roster.New(peers, n.cfg.Shards, n.cfg.Replicas)
	must(err)
	n.cfg.Log.Warn("a peer advertises another address than this server was given: use that one, so that it is known while it is down", "given", given, "advertised", name)
	n.cfg.Peers, n.founders = peers, founders
	n.meet(founders)

	was, is := n.peer(roster.IDOf(given)), n.peer(id)
	is.stranger, was.stranger = was.stranger && !slices.Contains(n.Roster().Staying(), id), false
	if h := n.hold; h != nil && slices.Contains(h.strangers, was.id) {
		if h.strangers = without(h.strangers, was.id); is.stranger && n.incarnations.of(id) == 0 {
			h.strangers = append(h.strangers, id)
		}
		n.endHold()
	}
}
