package roster

import (
	"cmp"
	"fmt"
	"slices"
)

// Growth is how some shards began that the cluster was not founded with.
type Growth struct {
	First Group `cbor:"1,keyasint"`
	// Voters has the first voters of each.
	Voters [][]ID `cbor:"2,keyasint"`
	// Runs has an incarnation of each server that began before these shards did, and so has forgotten nothing of them.
	Runs map[ID]uint64 `cbor:"3,keyasint"`
}

// Shards returns how many there are.
func (r *Roster) Shards() int { return len(r.Places) - 1 }

// FirstShards returns how many there were before any growth. It is the same in every roster of a cluster, and of its restores.
func (r *Roster) FirstShards() int { return cmp.Or(r.GrownFrom, r.Shards()) }

// WithShards returns r with so many shards, and with those Runs for any that are new.
func (r *Roster) WithShards(shards int, runs map[ID]uint64) (*Roster, error) {
	if shards < r.Shards() {
		return nil, fmt.Errorf("the cluster has %d shards, and cannot have fewer", r.Shards())
	} else if shards == r.Shards() {
		return r, nil
	}
	next, led := r.clone(), tally{}
	for _, ids := range r.Places[1:] {
		led[ids[0]]++
	}
	// With their leaders spread already, no shard that is at work need change its own.
	for next.Places = slices.Clone(r.Places); next.Shards() < shards; {
		leader := slices.MinFunc(r.Staying(), led.compare)
		next.Places = append(next.Places, []ID{leader})
		led[leader]++
	}
	next, err := next.placed()
	if err != nil {
		return nil, err
	}
	first := len(r.Places)
	next.GrownFrom, next.Growths = r.FirstShards(), append(slices.Clone(r.Growths), Growth{Group(first), next.Places[first:], runs})
	return next, nil
}

// GrowthOf returns the one that added a group, or nil.
func (r *Roster) GrowthOf(g Group) *Growth {
	for _, growth := range slices.Backward(r.Growths) {
		if growth.First <= g {
			return &growth
		}
	}
	return nil
}

// Members returns the first configuration of one of its groups.
func (g *Growth) Members(group Group) *Members {
	return &Members{Index: 1, Voters: g.Voters[group-g.First]}
}
