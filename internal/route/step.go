package route

import (
	"cmp"
	"iter"
	"slices"
)

// Step is two hops that answer one after the other on a route. Routers that are silent, or inside a tunnel, may lie between.
// From is Silent for the first hop that answers.
type Step struct {
	_        struct{} `cbor:",toarray"`
	From, To Addr
}

// Compare orders steps by their second hop, and then by their first.
func (s Step) Compare(o Step) int { return cmp.Or(s.To.Compare(o.To), s.From.Compare(o.From)) }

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

// Crossing is a step that crosses some place unseen. Its share is under 1 if it has equal-cost ways around that.
type Crossing struct {
	_     struct{} `cbor:",toarray"`
	Step  Step
	Share float32
}

// Crossings are in the order of their steps.
type Crossings []Crossing

// Sorted puts them in order.
func (cs Crossings) Sorted() Crossings {
	slices.SortFunc(cs, func(a, b Crossing) int { return a.Step.Compare(b.Step) })
	return cs
}

// Share returns a step's, which is zero if it is none of them.
func (cs Crossings) Share(s Step) float32 {
	if i, found := slices.BinarySearchFunc(cs, s, func(c Crossing, s Step) int { return c.Step.Compare(s) }); found {
		return cs[i].Share
	}
	return 0
}

// On returns the greatest share of a route's steps, and the index of that one's second hop. They are 0 and -1 if it has none.
func (cs Crossings) On(r Route) (share float32, at int) {
	if at = -1; len(cs) == 0 {
		return 0, at
	}
	for i, s := range r.Steps() {
		if its := cs.Share(s); its > share {
			share, at = its, i
		}
	}
	return share, at
}
