package paging

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route"
)

// Wrong is a kind of wrong answer.
type Wrong string

// These are all that the judge counts.
const (
	Missed      Wrong = "missed page"
	FalseClear  Wrong = "false all-clear"
	FalsePage   Wrong = "false page"
	Double      Wrong = "double page"
	WrongPlace  Wrong = "wrong place"
	Outlasts    Wrong = "outlasts its repair"
	DarkMinutes Wrong = "wrong dark minutes"
)

// Wrongs lists them, the worst first.
var Wrongs = []Wrong{Missed, FalseClear, FalsePage, Double, WrongPlace, Outlasts, DarkMinutes}

const (
	// pageWithin is the time in which an outage must page. A crash meanwhile adds crashCosts.
	pageWithin, crashCosts = 90 * time.Second, 30 * time.Second
	// lateNotice is how long after its fault or window a notice may still come.
	lateNotice = 70 * time.Second
	// closeWithin allows for the hold, and for the two minutes by which a failover may put a closing off.
	closeWithin = hold + 150*time.Second
	// seenWithin is far longer than it takes to check every path, so a fault that has held so long is no news.
	seenWithin = 25 * time.Second
	// darkSlack is the error allowed in a customer's dark minutes, for each time that it went dark or the cluster crashed.
	darkSlack = 30 * time.Second
)

// Finding is one wrong answer.
type Finding struct {
	Wrong Wrong
	Why   string
}

type judge struct {
	*network
	*Record
	found []Finding
}

// Judge compares a record with the truth of its story.
func Judge(s *Story, r *Record) []Finding {
	j := &judge{network: newNetwork(s), Record: r}
	for i, f := range s.Faults {
		j.pages(f)
		if f.Window != nil {
			j.windowEnd(f, windowName(i))
		}
	}
	for _, n := range r.Notices {
		switch n.GetKind() {
		case api.NoticeKind_NOTICE_KIND_OPENED, api.NoticeKind_NOTICE_KIND_UPDATED:
			j.grounds(n)
		case api.NoticeKind_NOTICE_KIND_CLOSED:
			j.closing(n)
		}
	}
	for _, n := range openAfter(r.Notices) {
		j.note(Outlasts, "it never closed: %s", j.quote(n))
	}
	j.darkMinutes()
	return j.found
}

func (j *judge) note(w Wrong, format string, args ...any) {
	j.found = append(j.found, Finding{w, fmt.Sprintf(format, args...)})
}

func (r *Record) at(n *api.Notice) time.Duration { return n.GetAt().AsTime().Sub(r.Began) }

func (r *Record) quote(n *api.Notice) string {
	return fmt.Sprintf("%v %s %d %v %q", r.at(n).Round(time.Second), api.Name(n.GetKind()), n.GetAlert().GetId(), n.GetAlert().GetRules(), n.GetSummary())
}

func (r *Record) String() (text string) {
	for _, n := range r.Notices {
		text += "\n  " + r.quote(n)
	}
	return text
}

func names(n *api.Notice, rule string) bool {
	return slices.ContainsFunc(n.GetAlert().GetRules(), func(name string) bool { return strings.ReplaceAll(name, renamed, "") == rule })
}

func isPage(n *api.Notice) bool { return n.GetKind() == api.NoticeKind_NOTICE_KIND_OPENED }

// openAfter returns the last notice of each alert that is left open.
func openAfter(notices []*api.Notice) []*api.Notice {
	open := map[uint64]*api.Notice{}
	for _, n := range notices {
		if n.GetKind() == api.NoticeKind_NOTICE_KIND_CLOSED {
			delete(open, n.GetAlert().GetId())
		} else if n.GetAlert() != nil {
			open[n.GetAlert().GetId()] = n
		}
	}
	return slices.SortedFunc(maps.Values(open), func(a, b *api.Notice) int { return a.GetAt().AsTime().Compare(b.GetAt().AsTime()) })
}

func (j *judge) until(notices []*api.Notice, at time.Duration) []*api.Notice {
	return slices.DeleteFunc(slices.Clone(notices), func(n *api.Notice) bool { return j.at(n) > at })
}

// rules returns those that a fault must set off.
func (j *judge) rules(f Fault) (all []string) {
	if f.Kind == Reroute {
		return []string{moved}
	}
	for _, c := range j.Customers {
		if f.concerns(c) {
			all = append(all, c.name())
		}
	}
	return all
}

func (j *judge) about(n *api.Notice, f Fault) bool {
	return slices.ContainsFunc(j.rules(f), func(rule string) bool { return names(n, rule) })
}

// unplanned is the part of a fault that no window excuses, if there is one.
func unplanned(f Fault) (Span, bool) {
	s := f.whole()
	if f.Window != nil {
		s.From = f.Window.To
	}
	return s, s.From < s.To
}

func (j *judge) crashesIn(s Span) (n time.Duration) {
	for _, u := range j.Upsets {
		if (u.Act == Crash || u.Act == Restore) && u.At > s.From-crashCosts && u.At < s.To {
			n++
		}
	}
	return n
}

// pages checks that a fault paged once, in time, for all its rules and at its place.
func (j *judge) pages(f Fault) {
	span, due := unplanned(f)
	if !due {
		return
	}
	deadline := span.From + pageWithin + crashCosts*j.crashesIn(span)
	told := slices.DeleteFunc(slices.Clone(j.Notices), func(n *api.Notice) bool { return !j.about(n, f) })
	pages := slices.DeleteFunc(slices.Clone(j.Notices), func(n *api.Notice) bool { return !j.pagesFor(n, f, told) })
	if len(j.until(pages, deadline)) == 0 {
		j.note(Missed, "no page for the %s at %d by %v", f.Kind, f.At, deadline)
		return
	}
	for _, rule := range j.rules(f) {
		if !slices.ContainsFunc(j.until(told, deadline), func(n *api.Notice) bool { return names(n, rule) }) {
			j.note(Missed, "the rule %s was not told of the %s at %d by %v", rule, f.Kind, f.At, deadline)
		}
	}
	if i := slices.IndexFunc(j.Upsets, func(u Upset) bool { return u.Act == AddWebhook }); i >= 0 && j.Upsets[i].At+pageWithin < span.To &&
		!slices.ContainsFunc(j.Later, func(n *api.Notice) bool { return isPage(n) && j.about(n, f) }) {
		j.note(Missed, "the new webhook got no page for the %s at %d", f.Kind, f.At)
	}
	if f.Kind == Reroute { // its rule also matches large outages, so not every page of that rule is for it
		pages = slices.DeleteFunc(pages, func(n *api.Notice) bool {
			return slices.ContainsFunc(j.Faults, func(other Fault) bool { return other.Kind != Reroute && j.near(n, other) })
		})
	} else if before := j.until(told, span.To); len(before) > 0 {
		j.place(f, before[len(before)-1])
	}
	if len(pages) > 1 {
		j.note(Double, "the %s at %d paged %d times", f.Kind, f.At, len(pages))
	}
}

// pagesFor reports whether a notice is a page for a fault. A large outage may first page by the rule on events, and be told of in an update.
func (j *judge) pagesFor(n *api.Notice, f Fault, told []*api.Notice) bool {
	if !isPage(n) || j.about(n, f) {
		return isPage(n)
	}
	return slices.ContainsFunc(told, func(later *api.Notice) bool { return later.GetAlert().GetId() == n.GetAlert().GetId() }) && j.near(n, f) &&
		!slices.ContainsFunc(j.Faults, func(other Fault) bool { return (other.Kind != f.Kind || other.At != f.At) && j.about(n, other) })
}

// near reports whether a fault, with no excuse, can account for a notice at its time.
func (j *judge) near(n *api.Notice, f Fault) bool {
	span, due := unplanned(f)
	return due && Span{span.From, span.To + lateNotice}.has(j.at(n))
}

// place checks the last word on an outage before its repair. Naming no router is wrong too, where the probes show one.
func (j *judge) place(f Fault, n *api.Notice) {
	c := j.Customers[f.At]
	right := map[Kind][]string{
		Router: {coreOf(f.At), borderAt(f.At)}, Filter: {coreOf(c.Border)}, Port: {borderAt(c.Border), c.edge()},
		Routes: {borderAt(c.Border), c.edge()}, Site: {c.edge(), c.inner()}, Hosts: {c.inner()},
	}[f.Kind]
	cause := n.GetAlert().GetDescription().GetEvent().GetCause()
	// A link is right if it leads to one of those routers, or begins at the last that answers.
	if ends := cause.GetEnds(); len(ends) > 0 && slices.Contains(right, j.routers[ends[len(ends)-1].GetAddress()]) ||
		len(ends) > 0 && j.routers[ends[0].GetAddress()] == f.lastRouter(0, c) {
		return
	}
	withdrawn := f.Stop == route.Unreachable && f.Code == 0 // the route may have been lost anywhere beyond the router that refuses
	inCustomer := len(cause.GetEnds()) == 0 && slices.Contains(cause.GetAsns(), c.asn()) && f.Kind != Filter && f.Kind != Router
	if !inCustomer && (!withdrawn || cause.GetSure()) {
		j.note(WrongPlace, "the %s at %d is at %v: %s", f.Kind, f.At, right, j.quote(n))
	}
}

// grounds checks that each rule which a notice is the first to name has a fault.
func (j *judge) grounds(n *api.Notice) {
	earlier := openAfter(j.Notices[:slices.Index(j.Notices, n)])
	for _, rule := range n.GetAlert().GetRules() {
		rule = strings.ReplaceAll(rule, renamed, "")
		if !slices.ContainsFunc(earlier, func(e *api.Notice) bool { return e.GetAlert().GetId() == n.GetAlert().GetId() && names(e, rule) }) &&
			!slices.ContainsFunc(j.Faults, func(f Fault) bool { return j.near(n, f) && (rule == moved || slices.Contains(j.rules(f), rule)) }) {
			j.note(FalsePage, "nothing unplanned accounts for the rule %s: %s", rule, j.quote(n))
		}
	}
}

// closing checks that an all-clear is neither early nor late. It is none if another alert has the fault, as after a merge.
func (j *judge) closing(n *api.Notice) {
	at, repaired := j.at(n), time.Duration(0)
	others := openAfter(j.until(j.Notices, at+2*time.Second))
	for _, f := range j.Faults {
		if !j.about(n, f) && !names(n, moved) {
			continue
		}
		repaired = max(repaired, f.whole().To)
		lasts := slices.ContainsFunc(f.Spans, func(s Span) bool { return s.has(at) && s.has(at-seenWithin) })
		if f.Kind != Reroute && j.about(n, f) && lasts && !slices.ContainsFunc(others, func(o *api.Notice) bool { return j.about(o, f) }) {
			j.note(FalseClear, "the %s at %d goes on: %s", f.Kind, f.At, j.quote(n))
		}
	}
	if repaired > 0 && at > repaired+closeWithin {
		j.note(Outlasts, "it was repaired at %v: %s", repaired, j.quote(n))
	}
}

func (j *judge) windowEnd(f Fault, name string) {
	ended := false
	for _, n := range j.Notices {
		if n.GetWindow().GetName() != name {
			continue
		}
		if ended = true; n.GetWindow().GetAftermath().GetPaths() == 0 && f.holds(j.at(n)) {
			j.note(FalseClear, "the %s at %d goes on: %s", f.Kind, f.At, j.quote(n))
		}
	}
	if !ended {
		j.note(Missed, "the end of %s was never told", name)
	}
}

func (j *judge) darkMinutes() {
	for _, c := range j.Customers {
		var dark, slack time.Duration
		for _, f := range j.Faults {
			if f.Kind != Reroute && f.concerns(c) {
				for _, s := range f.Spans {
					dark, slack = dark+s.To-s.From, slack+darkSlack*(1+j.crashesIn(s))
				}
			}
		}
		if got := j.DarkMinutes[c.name()]; math.Abs(got-dark.Minutes()) > slack.Minutes() {
			j.note(DarkMinutes, "%s was dark for %.1f minutes, and the report has %.1f", c.name(), dark.Minutes(), got)
		}
	}
}
