package show

import (
	"cmp"
	"strings"

	"changewatch.dev/changewatch/api"
)

// Where names an event's cause, and says so if that is a guess. It is empty if there is neither a cause nor a suspect.
func Where(e *api.Event) string {
	text, x := place(e), e.GetEffect()
	if n := x.GetOffCause(); n > 0 && len(e.GetCause().GetEnds()) > 0 && cmp.Or(x.GetRound(), e.GetRound()) == e.GetRound() {
		return "at a place that traces do not show, as in a tunnel: " + estimate(n, x.GetSampled(), x.GetPaths()) + " of them never cross the best guess, router " + address(e.GetCause().GetEnds()[0])
	}
	if c := e.GetCause(); c.GetHidden() && len(c.GetEnds()) == 0 {
		return "cannot tell where: its paths share no router that traces show there, as in a tunnel"
	}
	if e.GetCause().GetHidden() {
		text += either(e.GetFromIgp(), ", inside a tunnel: the place and the paths are inferred from the IGP", ", as inferred from the IGP")
	}
	if text == "" || e.GetCause() == nil || e.GetCause().GetSure() {
		return text
	}
	return "perhaps " + text
}

var movements = map[api.Movement]string{
	api.Movement_MOVEMENT_LEFT: "away from ", api.Movement_MOVEMENT_TOOK: "onto ", api.Movement_MOVEMENT_EITHER: "to or from ",
}

func place(e *api.Event) string {
	c := e.GetCause()
	ends, ases := c.GetEnds(), c.GetAsns()
	on, at := "on ", "at "
	if onlyMoved(e) {
		on, at = movements[c.GetMovement()], movements[c.GetMovement()]
	}
	switch kind := c.GetKind(); {
	case kind == api.CauseKind_CAUSE_KIND_LINK && len(ends) > 0:
		return on + link(ends) + either(mayBeItsRouter(e), ", or at that router", "")
	case kind == api.CauseKind_CAUSE_KIND_ROUTER && len(ends) > 0:
		return at + "router " + address(ends[0])
	case kind == api.CauseKind_CAUSE_KIND_BORDER && len(ases) >= 2:
		return join(", on ", at+"the border of "+asName(ases[0])+" and "+asName(ases[1]), link(ends))
	case kind == api.CauseKind_CAUSE_KIND_ORIGIN && len(ases) > 0:
		return "in the routes to " + asName(ases[0])
	case kind == api.CauseKind_CAUSE_KIND_BALANCER:
		return join(" ", "as an equal-cost set changed", cmp.Or(near(ends), near(e.GetSuspects())))
	}
	return cmp.Or(near(e.GetSuspects()), near(ends))
}

// onlyMoved reports whether nothing shows a fault at an event's place: no path was seen to stop there, and no router spoke of it.
func onlyMoved(e *api.Event) bool {
	x := e.GetEffect()
	return x != nil && !e.GetCause().GetHidden() && e.GetCause().GetMovement() != 0 && x.GetUnreachable()+x.GetHealed() == 0 && e.GetCause().LastHeard == nil && len(e.GetRouterMessages()) == 0
}

// mayBeItsRouter reports whether a fault that is put on a link may be the death of its far router, which answers alike by every link.
// Only the inventory, or a router's word, shows that the address is a port's.
func mayBeItsRouter(e *api.Event) bool {
	c := e.GetCause()
	far := c.GetEnds()[len(c.GetEnds())-1]
	return c.GetSure() && !c.GetHidden() && c.GetMovement() != 0 && !onlyMoved(e) && len(e.GetRouterMessages()) == 0 && far.GetName() == "" && !far.GetRouterOnly()
}

// Candidates says what would have moved paths so, if nothing shows a fault at the event's place.
func Candidates(e *api.Event) string {
	switch c := e.GetCause(); {
	case !onlyMoved(e) || c.GetMovement() == api.Movement_MOVEMENT_EITHER || c.GetKind() == api.CauseKind_CAUSE_KIND_ORIGIN || c.GetKind() == api.CauseKind_CAUSE_KIND_BALANCER:
		return ""
	case c.GetMovement() == api.Movement_MOVEMENT_LEFT:
		return "that place, or a router at it, failed or was drained; or another way became better"
	}
	return "that place is new or became better; or the old way failed or was drained"
}

func link(ends []*api.Suspect) string {
	switch len(ends) {
	case 0:
		return ""
	case 1:
		if ends[0].GetRouterOnly() {
			return "a link of " + hop(ends[0])
		}
		return "the link into " + hop(ends[0])
	}
	return "the link between " + hop(ends[0]) + " and " + hop(ends[1])
}

func near(hops []*api.Suspect) string {
	if len(hops) == 0 {
		return ""
	}
	return "near " + hop(hops[0])
}

func address(s *api.Suspect) string {
	return join(" ", named(s.GetAddress(), s.GetName()), asName(s.GetAsn()))
}

func hop(s *api.Suspect) string {
	if s.GetRouterOnly() {
		return "router " + address(s)
	}
	return address(s)
}

// Suspects names an event's suspects, likeliest first.
func Suspects(e *api.Event) string {
	var names []string
	for _, s := range e.GetSuspects() {
		names = append(names, hop(s))
	}
	return dash(strings.Join(names, ", "))
}
