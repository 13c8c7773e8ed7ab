package spend

import (
	"cmp"

	"changewatch.dev/changewatch/internal/plan/sieve"
	"changewatch.dev/changewatch/internal/plan/term"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// names gives the addresses by which the cap knows routers. The atlas has not seen a detour's, so they are learnt from
// traces by its rule: all the hops that come before one address are one router.
type names struct {
	// before holds a hop that came before each, and aliases leads from a name to one that its router had already.
	before, aliases sieve.Map[route.Addr]
}

// mostNames bounds both. They are soon learnt again.
const mostNames = 1 << 16

func (n *names) of(t *term.Term, hop route.Addr) route.Addr {
	hop = inAtlas(t, hop)
	return cmp.Or(n.aliases.Get(hop), hop)
}

// number returns that of the name of a hop, whose router in the atlas is known.
func (n *names) number(t *term.Term, hop route.Addr, router routeset.HopID) routeset.HopID {
	if router != 0 {
		hop = t.Table.Hop(router)
	}
	if alias := n.aliases.Get(hop); alias.Answers() {
		return t.Atlas.ID(alias)
	}
	return router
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
	return n.before.Get(next)
}

// link takes in two hops that follow each other. Aliases form no chains, so a trace across a change joins little.
func (n *names) link(t *term.Term, hop, next route.Addr) {
	if n.before.Len()+n.aliases.Len() > mostNames {
		n.before.Clear()
		n.aliases.Clear()
	}
	other := n.hopBefore(t, next)
	if !other.Answers() {
		n.before.Set(next, hop)
	} else if name := n.of(t, other); name != n.of(t, hop) {
		n.aliases.Set(inAtlas(t, hop), name)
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
