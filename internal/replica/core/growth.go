package core

import (
	"fmt"

	"changewatch.dev/changewatch/internal/replica/roster"
)

// SetShards is a change for ChangeRoster that adds shards until there are so many. It may be repeated.
func (n *Node) SetShards(r *roster.Roster, shards int) (*roster.Roster, error) {
	runs := map[roster.ID]uint64{}
	for _, id := range r.Staying() {
		// A shard that can elect no leader would hold up every read of all shards.
		if id != n.id && !n.up(n.peer(id)) && shards > r.Shards() {
			return nil, fmt.Errorf("shards can be added only while every server is up: start or remove %s", n.Name(id))
		}
		runs[id] = n.incarnations.of(id)
	}
	return r.WithShards(shards, runs)
}

// has reports whether a group is open. None is until the cluster is known.
func (n *Node) has(id roster.Group) bool { return int(id) < len(n.groups) }

// openGroups opens those of the newest roster that are not open yet. The catalog comes first, since it has that roster.
func (n *Node) openGroups() error {
	for !n.has(roster.Catalog) || len(n.groups) < len(n.Roster().Places) {
		g, err := openGroup(n, roster.Group(len(n.groups)))
		if err != nil {
			return err
		}
		n.groups = append(n.groups, g)
	}
	return nil
}

// grow opens the shards that a roster adds. A run that is older than a shard need ask nobody about it,
// so a server that is lost just then does not keep the others from starting it.
func (n *Node) grow(r *roster.Roster) {
	had := len(n.groups)
	must(n.openGroups())
	for _, g := range n.groups[had:] {
		if g.stir(); r.GrowthOf(g.id).Runs[n.id] == n.incarnations.of(n.id) {
			g.conclude(survey{})
		}
	}
}
