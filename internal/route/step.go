package route

import (
	"cmp"
	"iter"
)

// Step is two hops that answer one after the other on a route. Routers that are silent, or inside a tunnel, may lie between.
// From is Silent for the first hop that answers.
type Step struct {
	_        struct{} `cbor:",toarray"`
	From, To Addr
}

// Compare orders steps by their first hop, and then by their second.
func (s Step) Compare(o Step) int { return cmp.Or(s.From.Compare(o.From), s.To.Compare(o.To)) }

// Steps visits a route's steps, each with the index of its second hop.
func (r Route) Steps() iter.Seq2[int, Step] {
	return func(yield func(int, Step) bool) {
		var s Step
		for i, hop := range r.Hops {
			if !hop.Answers() {
				continue
			}
			if s.From, s.To = s.To, hop; !yield(i, s) {
				return
			}
		}
	}
}
