package heap

const (
	leastRoom, ampleRoom = 192 << 20, 1200 << 20
	// collectorsShare is how much time the collector may take, beside that of the rest of the program.
	collectorsShare = 0.04
)

// totals counts collections, the bytes allocated, and the seconds that cores spent on collecting and on the rest.
type totals struct{ cycles, bytes, collecting, working float64 }

// history weighs each collection half as much as the next.
type history struct{ last, recent totals }

// note ignores all but the first look after each collection, since only those bring the runtime's times up to date.
func (h *history) note(now totals) {
	if now.cycles == h.last.cycles {
		return
	}
	r, was := h.recent, h.last
	h.last, h.recent = now, totals{
		r.cycles/2 + now.cycles - was.cycles, r.bytes/2 + now.bytes - was.bytes,
		r.collecting/2 + now.collecting - was.collecting, r.working/2 + now.working - was.working,
	}
}

// room returns how much garbage may gather before the next collection: the least that keeps the collector to its share.
// It is a tenth of what is live at least, since calls are slow during each. It is a third at most, or a sixth once that is ampleRoom.
func (h *history) room(live uint64) uint64 {
	room := float64(max(live/6, min(live/3, ampleRoom)))
	if r := h.recent; r.working > 0 {
		room = min(room, r.bytes/r.cycles*r.collecting/r.working/collectorsShare)
	}
	return max(leastRoom, live/10, uint64(max(room, 0)))
}
