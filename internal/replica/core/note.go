package core

import (
	"slices"

	"changewatch.dev/changewatch/internal/replica/roster"
)

// Note names the members to a server whose settings do not. It is kept apart from the disk, so as to outlive it.
// It only ever makes a server ask more of the others, so a note that is old or lost does no harm of its own.
type Note struct {
	Cluster uint64
	// Members are the catalog's. They are nil if there is nothing to note.
	Members *roster.Members
}

// Note returns what to keep from now on. It reports false while the one from before this run may still know better.
func (n *Node) Note() (Note, bool) {
	if n.Genesis() == nil && n.cfg.Note.Members != nil {
		return n.cfg.Note, true
	}
	if n.genesis == nil || !n.groups[roster.Catalog].recovered {
		return Note{}, false
	}
	if members := n.Roster().Staying(); !slices.Contains(members, n.id) || count(members, n.founders.Has) == len(members) {
		return Note{}, true
	}
	return Note{n.Cluster(), n.catalog()}, true
}

// noteFounders keeps the members of a founding that seems stillborn. It may have gone on without this server, which must ask them before it founds another.
func (n *Node) noteFounders(genesis *roster.Genesis) {
	if members := genesis.Roster.Staying(); n.cfg.Note.Members == nil && count(members, n.founders.Has) < len(members) {
		n.cfg.Note = Note{genesis.Cluster, genesis.Members(roster.Catalog)}
	}
}

// noteIsAhead reports whether this server has known a cluster that its disk knows less of, or nothing.
func (n *Node) noteIsAhead() bool {
	note, own := n.cfg.Note, n.catalog()
	return note.Members != nil && (own == nil || note.Cluster == n.Cluster() && note.Members.Index > own.Index)
}

// noted reports whether only the note may know that a server is a member.
func (n *Node) noted(id roster.ID) bool {
	return n.noteIsAhead() && slices.Contains(n.cfg.Note.Members.Roster.Staying(), id)
}
