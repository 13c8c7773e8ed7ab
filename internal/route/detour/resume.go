package detour

import "slices"

// headStart is what a builder had read before it began to join routers up. The next model of the book goes on from there,
// which spares two fifths of its work. It never changes.
type headStart struct {
	model   *model
	lessons []lesson
	named   []linkID
	// at is where in the book the next detour is, or a little before.
	at bookmark
}

// keep returns what has been read so far.
func (b *builder) keep(at bookmark) *headStart {
	h := &headStart{b.model, slices.Clone(b.lessons), slices.Clone(b.named), at}
	layOut(h.lessons, h.named)
	return h
}

// resume makes a builder that has read nothing as that one was.
func (b *builder) resume(h *headStart) {
	for i, name := range h.model.numbers.Addrs() {
		b.numbers.Add(name)
		b.links = append(b.links, link{hop: h.model.links[i].hop, span: 1, network: h.model.links[i].network})
	}
	b.lessons, b.named = append(b.lessons, h.lessons...), append(b.named, h.named...)
	layOut(b.lessons, b.named)
}

// layOut has lessons refer to a copy of their routes.
func layOut(lessons []lesson, named []linkID) {
	for i := range lessons {
		l := &lessons[i]
		old, both := len(l.old), len(l.old)+len(l.next)
		l.old, l.next, named = named[:old], named[old:both], named[both:]
	}
}
