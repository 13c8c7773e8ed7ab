package prober

import (
	"changewatch.dev/changewatch/internal/prober/packet"
	"changewatch.dev/changewatch/internal/route"
)

// hosts holds, by the last router before them, how destinations that had just answered took being asked again.
// Linux rations "port unreachable" for all of a host's addresses together, and the silence of such a host is no black hole.
type hosts map[route.Addr]secondLooks

type secondLooks struct{ answered, ignored uint8 }

// learn takes a finished trace.
func (h *hosts) learn(t *tracer) {
	const memory = 16
	last, far := &t.hops[t.last], &t.hops[farSlot]
	router, answered := last.addr, false
	switch {
	case t.stop == route.Reached && last.owed > 0:
		router, answered = t.hops[t.beforeEnd()].addr, last.replies > max(last.repliesBefore, 1)
	case t.ended || !far.answered() || far.kind != packet.Arrived:
		return
	}
	if *h == nil || len(*h) >= mostRemembered {
		*h = hosts{}
	}
	looks := (*h)[router]
	if looks.answered+looks.ignored == memory {
		looks = secondLooks{looks.answered / 2, looks.ignored / 2}
	}
	if answered {
		looks.answered++
	} else {
		looks.ignored++
	}
	(*h)[router] = looks
}

// ration reports whether the destination of a route that reached it is likely to be out of replies.
func (h hosts) ration(r route.Route) bool {
	const proof = 3
	routers := route.Route{Hops: route.Trim(r.Hops[:max(len(r.Hops)-1, 0)])}
	looks := h[routers.At(len(routers.Hops))]
	return r.Stop == route.Reached && looks.ignored >= proof && looks.ignored > 2*looks.answered
}
