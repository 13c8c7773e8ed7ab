package route

// TooBig stands as the code for IPv6's Packet Too Big (RFC 4443, 3.2), which is a type of its own. No refusal has been assigned this one.
const TooBig = 255

// Barred reports whether the last hop refuses packets for which it has a route: it filters them, or they are too large.
// Any other refusal may come of a route that was lost further on. The codes are those of RFC 1812, 5.2.7.1 and RFC 4443, 3.1.
func (r Route) Barred() bool {
	switch {
	case r.Stop != Unreachable || !r.Last().Answers():
		return false
	case r.Last().IP().Is4():
		return r.Code == 4 || r.Code == 9 || r.Code == 10 || r.Code == 13
	}
	return r.Code == 1 || r.Code == 5 || r.Code == TooBig
}
