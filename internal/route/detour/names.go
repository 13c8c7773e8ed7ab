package detour

import (
	"encoding/binary"

	"changewatch.dev/changewatch/internal/route"
)

// names numbers addresses. A private one is another router at each vantage point, and so is the vantage point itself.
type names struct {
	numbers route.Numbering
	// scoped is false for the detours of format 1, which do not say where they were traced from.
	scoped bool
}

// scope is what sets one vantage point's private addresses apart.
type scope uint64

func (n *names) scopeOf(vp route.VP) scope {
	s := scope(14695981039346656037) // FNV-1a
	for i := 0; n.scoped && i < len(vp); i++ {
		s = (s ^ scope(vp[i])) * 1099511628211
	}
	return s
}

// key returns the name of a hop. That of route.Silent stands for the vantage point.
func (s scope) key(hop route.Addr) route.Addr {
	if !hop.Answers() || hop.Local() {
		binary.LittleEndian.PutUint64(hop[:], binary.LittleEndian.Uint64(hop[:])^uint64(s))
	}
	return hop
}

// appendLinks appends the vantage point's link and then each hop's, so that they are indexed by TTL.
// A hop that is silent or unknown has none.
func (n *names) appendLinks(links []linkID, vp route.VP, hops []route.Addr) []linkID {
	s := n.scopeOf(vp)
	links = append(links, n.find(s.key(route.Silent)))
	for _, hop := range hops {
		l := linkID(none)
		if hop.Answers() {
			if l = n.find(hop); l == none {
				l = n.find(s.key(hop))
			}
		}
		links = append(links, l)
	}
	return links
}

func (n *names) find(key route.Addr) linkID {
	if number, ok := n.numbers.Find(key); ok {
		return linkID(number)
	}
	return none
}
