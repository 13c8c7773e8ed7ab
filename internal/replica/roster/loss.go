package roster

import (
	"slices"

	"changewatch.dev/changewatch/internal/route"
)

// Loss is an operator's word that a shard may go on without data that it has lost.
type Loss struct {
	Group Group `cbor:"1,keyasint"`
	// Members has one voter, whose copy is the best that is left. Its place is far past the end of any log of the shard.
	Members *Members `cbor:"2,keyasint"`
	// Run is the one incarnation of that voter which may act on this. A later one may have lost its disk in turn.
	Run uint64     `cbor:"3,keyasint"`
	At  route.Time `cbor:"4,keyasint"`
}

// Inherited returns the loss as a restored cluster has it: to tell of, with no members to act on it.
func (l Loss) Inherited() Loss { return Loss{Group: l.Group, Members: &Members{}, At: l.At} }

// Loss returns the last loss that was accepted of a group, or nil.
func (r *Roster) Loss(g Group) *Loss {
	if i := slices.IndexFunc(r.Losses, func(l Loss) bool { return l.Group == g }); i >= 0 {
		return &r.Losses[i]
	}
	return nil
}

// WithLoss returns r with that loss in place of its group's last.
func (r *Roster) WithLoss(loss Loss) *Roster {
	next := r.clone()
	next.Losses = append(slices.DeleteFunc(slices.Clone(r.Losses), func(l Loss) bool { return l.Group == loss.Group }), loss)
	return next
}
