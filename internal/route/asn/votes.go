package asn

import (
	"cmp"
	"slices"

	"changewatch.dev/changewatch/internal/route"
)

// mostOrigins is how many origins of one prefix are told apart.
const mostOrigins = 1024

// Votes counts the routes of one prefix by their origin.
type Votes []Vote

// Vote is an origin and its routes. One with none wins only where no other has any.
type Vote struct {
	Origin route.ASN
	Routes uint32
}

// With adds a vote, in place as append does. Routes that do not show their origin count for nothing.
func (all Votes) With(v Vote) Votes {
	if v.Origin == Unread {
		v.Routes = 0
	}
	if i := slices.IndexFunc(all, func(old Vote) bool { return old.Origin == v.Origin }); i >= 0 {
		all[i].Routes += v.Routes
	} else if len(all) < mostOrigins {
		return append(all, v)
	}
	return all
}

// Commonest returns the origin with the most routes. Of equals it takes the lowest, so that their order does not matter.
// There must be a vote.
func (all Votes) Commonest() route.ASN {
	return slices.MaxFunc(all, func(a, b Vote) int {
		return cmp.Or(cmp.Compare(a.Routes, b.Routes), cmp.Compare(b.Origin, a.Origin))
	}).Origin
}
