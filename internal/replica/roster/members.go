package roster

import "slices"

// Members is a group's Raft configuration from one log index on: where the group does live.
type Members struct {
	Index  uint64 `cbor:"1,keyasint"`
	Voters []ID   `cbor:"2,keyasint"`
	// Outgoing holds the old voters during a change, when both sets must agree.
	Outgoing []ID `cbor:"3,keyasint,omitempty"`
	Learners []ID `cbor:"4,keyasint,omitempty"`
	// Roster is set in the catalog only.
	Roster *Roster `cbor:"5,keyasint,omitempty"`
	// Term is that of the entry at Index.
	Term uint64 `cbor:"6,keyasint,omitempty"`
}

// Has reports whether the server holds a replica.
func (m *Members) Has(id ID) bool { return m.Votes(id) || slices.Contains(m.Learners, id) }

// Votes reports whether the server counts towards a quorum.
func (m *Members) Votes(id ID) bool {
	return slices.Contains(m.Voters, id) || slices.Contains(m.Outgoing, id)
}

// Changing reports whether the group is between two sets of voters.
func (m *Members) Changing() bool { return len(m.Outgoing) > 0 }

// Genesis is how a cluster began. Any server may start from it, as if from a very old disk.
type Genesis struct {
	// Cluster tells this cluster's servers and disks from another's. It is never zero.
	Cluster uint64  `cbor:"1,keyasint"`
	Roster  *Roster `cbor:"2,keyasint"`
	// Restored is set if the cluster began from a backup, so that no group may begin empty.
	Restored bool `cbor:"3,keyasint,omitempty"`
	// Lineage is zero until a restore starts a new one. Credentials hold only within theirs,
	// since a backup cannot know which were revoked after it.
	Lineage uint64 `cbor:"4,keyasint,omitempty"`
	Source  Source `cbor:"5,keyasint,omitzero"`
}

// Source is the cluster that a backup was made of. Backups of 0.4.0 and before do not say.
type Source struct {
	Cluster uint64   `cbor:"1,keyasint"`
	Servers []string `cbor:"2,keyasint"`
}

// Members returns a group's first configuration.
func (g *Genesis) Members(group Group) *Members {
	m := &Members{Index: 1, Voters: g.Roster.Places[group]}
	if g.Restored { // whichever server got the backup must be able to lead
		m.Voters = g.Roster.Staying()
	}
	if group == Catalog {
		m.Roster = g.Roster
	}
	return m
}
