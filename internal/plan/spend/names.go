package spend

import (
	"cmp"

	"changewatch.dev/changewatch/internal/plan/term"
	"changewatch.dev/changewatch/internal/route"
)

// names gives the addresses by which the cap knows routers. The atlas has not seen a detour's, so they are learnt from
// traces by its rule: all the hops that come before one address are one router.
type names struct {
	// before holds a hop that came before each, and aliases leads from a name to one that its router had already.
	before, aliases map[route.Addr]route.Addr
}

// mostNames bounds both. They are soon learnt again.
const mostNames = 1 << 16

func (n *names) of(t *term.Term, hop route.Addr) route.Addr {
	hop = inAtlas(t, hop)
	return cmp.Or(n.aliases[hop], hop)
}

func inAtlas(t *term.Term, hop route.Addr) route.Addr {
	if id := t.Router(hop); id != 0 {
		return t.Table.Hop(id)
	}
	return hop
}

func (n *names) hopBefore(t *term.Term, next route.Addr) route.Addr {
	if id := t.Atlas.ID(next); id != 0 && t.Atlas.Before(id).Answers() {
		return t.Atlas.Before(id)
	}
	return n.before[next]
}

// link takes in two hops that follow each other. Aliases form no chains, so a trace across a change joins little.
func (n *names) link(t *term.Term, hop, next route.Addr) {
	if n.before == nil || len(n.before)+len(n.aliases) > mostNames {
		n.before, n.aliases = map[route.Addr]route.Addr{}, map[route.Addr]route.Addr{}
	}
	other := n.hopBefore(t, next)
	if !other.Answers() {
		n.before[next] = hop
	} else if name := n.of(t, other); name != n.of(t, hop) {
		n.aliases[inAtlas(t, hop)] = name
	}
}

// between returns a hop that stands for the silent router between two, if either answers.
func (n *names) between(t *term.Term, last, next route.Addr) route.Addr {
	if hop := n.hopBefore(t, next); hop.Answers() || !last.Answers() {
		return hop
	}
	last[0] ^= 0xff
	return last
}
