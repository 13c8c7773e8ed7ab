package detour

import (
	"changewatch.dev/changewatch/internal/route"
)

// model is a map of the routers that an event's traces crossed. It never changes once it is built.
type model struct {
	names
	// size is how many detours it was built from.
	size int
	// links begins with one for each name, in the order of their numbers.
	links   []link
	routers []router
	// in holds the links that end at each router, and used those of them that new routes cross.
	in, used lists[linkID]
	// visits says how each new route goes on from it, in the order of the traces.
	visits   lists[visit]
	visitors crowds
	// kin lists the traces that crossed it, before the event or since.
	kin traces
	// comers lists those whose new route crosses it.
	comers traces
	// copies finds the link that stands for a hop where that follows another router than its own.
	copies map[follower]linkID
}

// follower is a hop, by its link, that comes straight after a router.
type follower struct {
	after routerID
	link  linkID
}

type (
	linkID   int32
	routerID int32
	traceID  int32
)

const none = -1

// link leads from one router to the next. A hop's address names the link by which a probe came in.
type link struct {
	from, to routerID
	// hop is silent on a link that stands for a run of silent hops, of which there are span.
	// A link with no span ends the route, for the reason that stop and code give. With twice, the last hop is repeated.
	hop     route.Addr
	span    uint8
	stop    route.Stop
	code    uint8
	twice   bool
	network route.ASN
	// copy is the next link that stands for the same hop after another router, or 0.
	copy linkID
	// seen counts the routes of each era that showed it, before their holes were filled.
	seen [2]int32
	// taken counts the new routes that cross it, and left the old ones whose path no longer does.
	taken, left int32
	// beside counts the new routes that join the same two routers, by this link or another.
	beside int32
}

// silent returns how many of its hops do not answer.
func (l *link) silent() int {
	if l.hop.Answers() {
		return 0
	}
	return int(l.span)
}

// abandoned reports whether the event has taken nearly every traced path off the link. A trace that missed the new hop
// may carry over the old one, and a balancer that deals its flows afresh takes at most twice as many off as it leaves.
func (l *link) abandoned() bool { return l.left > 4*l.taken }

type router struct {
	// turned counts the visits that left their old route here.
	turned int32
	// broken counts those of its kin whose new route breaks off.
	broken int32
	// forks is set unless every visit takes the same link.
	forks bool
}

type visit struct {
	trace traceID
	link  linkID
	// joined says that the old route lacked the link, and turned that it crossed the router too.
	joined, turned bool
}
