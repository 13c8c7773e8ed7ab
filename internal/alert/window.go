package alert

import (
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"net/url"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/cli/show"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/wire"
)

const (
	// sealAfter lets the paths that return at a window's very end be seen to.
	sealAfter   = 15 * time.Second
	keepWindows = 7 * 24 * time.Hour
	// longestWindow keeps a slip of the hand from silencing alerts for good.
	longestWindow = 31 * 24 * time.Hour
	mostWindows   = 1000
	// mostNear bounds the events of which a window remembers that it may be their cause.
	mostNear = 64
	// alarmFor bounds the alert about paths that are not back, since the work may have been meant to move them.
	alarmFor = 15 * time.Minute
	// CountWithin bounds the wait for a window's first count, which tells whether its last event is the way back.
	CountWithin = time.Minute
)

// lastTime is the last that the API can write as JSON.
var lastTime = route.TimeOf(time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC))

var windowName = regexp.MustCompile(`^[^\pC]{1,128}$`)

// Window is planned maintenance.
type Window struct {
	Plan Stored[*api.Window] `cbor:"1,keyasint"`
	// Sealed says that it is over and has all its events, so that its aftermath can be counted.
	Sealed bool `cbor:"2,keyasint,omitempty"`
	// Raised is when paths were first found not to be back.
	Raised  route.Time `cbor:"3,keyasint,omitempty"`
	Hearing Hearing    `cbor:"4,keyasint,omitempty"`
	// Settled says that the routes of one of its events have come to count as normal.
	Settled bool `cbor:"5,keyasint,omitempty"`
	// Near has, for some events that it does not cover, the suspects that are at its place. It begins at cluster version 3.
	Near map[uint64][]route.Addr `cbor:"6,keyasint,omitempty"`
	// Moved has about how many paths each event that it ever covered has moved, for when the event has expired.
	// It and Tunnels begin at cluster version 4.
	Moved   map[uint64]uint32 `cbor:"7,keyasint,omitempty"`
	Tunnels *Tunnels          `cbor:"8,keyasint,omitempty"`
}

// Tunnels is what the IGP's topology said of a window's hops as it began.
type Tunnels struct {
	Hops []route.Addr `cbor:"1,keyasint"`
	// Links is a checksum of theirs, and Paths how many crossed those unseen.
	Links uint32 `cbor:"2,keyasint"`
	Paths uint32 `cbor:"3,keyasint"`
}

func (w *Window) start() route.Time { return wire.Time(w.Plan.Is.GetStart()) }

func (w *Window) end() route.Time { return wire.Time(w.Plan.Is.GetEnd()) }

func (w *Window) spans(t route.Time) bool { return w.start() <= t && t < w.end() }

// Window returns the window with a name, or nil.
func (s *State) Window(name string) *Window {
	for _, w := range s.Windows {
		if w.Plan.Is.GetName() == name {
			return w
		}
	}
	return nil
}

// SetWindow plans a window, or changes one that has not ended.
func (s *State) SetWindow(now route.Time, req *api.SetWindowRequest) error {
	plan, old := proto.CloneOf(cmp.Or(req.GetWindow(), &api.Window{})), s.Window(req.GetWindow().GetName())
	plan.EventIds, plan.Aftermath = nil, nil
	from := cmp.Or(wire.Time(plan.GetStart()), now) // of the length, also for a window that is running
	if old != nil {
		plan.EventIds, plan.Start = old.Plan.Is.GetEventIds(), cmp.Or(plan.GetStart(), wire.Stamp(min(old.start(), now)))
	}
	plan.Start = cmp.Or(plan.GetStart(), wire.Stamp(now))
	if (req.GetLength() == nil) == (plan.GetEnd() == nil) {
		return errors.New("a window needs either an end or a length")
	}
	plan.End = cmp.Or(plan.GetEnd(), wire.Stamp(from.Add(req.GetLength().AsDuration())))
	w := &Window{Plan: Stored[*api.Window]{plan}}
	if old != nil && old.start() <= now {
		w.Settled, w.Moved, w.Tunnels = old.Settled, old.Moved, old.Tunnels
	}
	switch {
	case !windowName.MatchString(plan.GetName()):
		return errors.New("a window needs a name of up to 128 printable characters")
	case old != nil && old.end() <= now:
		return fmt.Errorf("window %q has ended, and is kept as a record: choose another name", plan.GetName())
	case len(plan.GetHops())+len(plan.GetAsns())+len(plan.GetVantagePoints()) == 0:
		return errors.New("a window must name hops, ASes or vantage points")
	case slices.Contains(plan.GetAsns(), 0):
		return errors.New("0 is not an AS number")
	case w.end() <= max(now, w.start()) || w.end() > w.start().Add(longestWindow):
		return fmt.Errorf("a window must end in the future, after its start and within %d days of it", longestWindow/(24*time.Hour))
	case w.end() > lastTime:
		return errors.New("a window must end before the year 10000")
	case old == nil && len(s.Windows) >= mostWindows:
		return fmt.Errorf("there may be %d windows at most", mostWindows)
	}
	s.Windows = append(slices.DeleteFunc(s.Windows, func(other *Window) bool { return other == old }), w)
	slices.SortStableFunc(s.Windows, func(a, b *Window) int { return cmp.Compare(a.start(), b.start()) })
	return nil
}

// EndWindow ends a window now, or cancels one that has not begun. It reports whether there is, or lately was, such a window.
func (s *State) EndWindow(now route.Time, name string) bool {
	w := s.Window(name)
	if w == nil {
		return slices.Contains(s.Cancelled, name)
	}
	if now < w.start() {
		s.Windows = slices.DeleteFunc(s.Windows, func(other *Window) bool { return other == w })
		s.Cancelled = append(slices.DeleteFunc(s.Cancelled, func(other string) bool { return other == name }), name)
		s.Cancelled = s.Cancelled[max(0, len(s.Cancelled)-mostWindows):]
	}
	w.Plan.Is.End = wire.Stamp(min(now, w.end()))
	return true
}

// Watching reports whether a window may still take in events, and how many vantage points such a window names at most.
func (s *State) Watching(now route.Time) (some bool, vantagePoints int) {
	for _, w := range s.Windows {
		if !w.Sealed && w.start() <= now {
			some, vantagePoints = true, max(vantagePoints, len(w.Plan.Is.GetVantagePoints()))
		}
	}
	return some, vantagePoints
}

// MayCover reports whether a window that is still in force spans the start of an event's present round.
func (s *State) MayCover(e *api.Event, now route.Time) bool {
	return slices.ContainsFunc(s.Windows, func(w *Window) bool {
		return w.spans(wire.Time(e.GetBeganAt())) && (w.inForce(e, now) || w.returning(e, now))
	})
}

// inForce reports whether the window can still excuse an event. One that outlasts it is judged like any other.
func (w *Window) inForce(e *api.Event, now route.Time) bool {
	return min(newsUntil(e), now).Sub(w.end()) < sealAfter
}

// returning reports whether an event that outlasts the window is the way back from its work, or may yet be found to be.
// Once a detour has settled its undoing is an event of its own, which stays open although every path is back.
// If that is undone in turn, the paths have left again.
func (w *Window) returning(e *api.Event, now route.Time) bool {
	return w.Settled && (e.GetStatus() != api.EventStatus_EVENT_STATUS_UNDONE || w.inForce(e, now)) && w.has(e) && (w.AllBack() || w.Plan.Is.GetAftermath() == nil && now.Sub(w.end()) < CountWithin)
}

func (w *Window) has(e *api.Event) bool {
	_, tagged := slices.BinarySearch(w.Plan.Is.GetEventIds(), e.GetId())
	return tagged && w.spans(wire.Time(e.GetBeganAt()))
}

// Covering returns the name of the window that covers an event's present round, or "".
func (s *State) Covering(e *api.Event) string {
	for _, w := range s.Windows {
		if w.has(e) {
			return w.Plan.Is.GetName()
		}
	}
	return ""
}

// unexcused returns the rules that an event matches and that no window silences.
func (s *State) unexcused(now route.Time, sight *Sight) []string {
	rules := sight.Rules
	for _, w := range s.Windows {
		switch inForce := w.has(sight.Event) && w.inForce(sight.Event, now); {
		case inForce && w.Plan.Is.GetAllowUnreachable():
			return sight.OnDetour
		case inForce || w.returning(sight.Event, now):
			rules = slices.Concat(sight.Piercing, sight.OnDetour)
		}
	}
	return rules
}

// tag notes the event in the windows that cover it.
// An event that turns out to reach further than planned leaves its window, and so can raise an alert after all.
// One that is in sight for another reason, and was not placed, stays as it is.
func (s *State) tag(sight *Sight, look *Look) {
	e, now := sight.Event, look.At
	if reflect.ValueOf(sight.Site).IsZero() {
		return
	}
	for _, w := range s.Windows {
		if w.Sealed || !w.spans(wire.Time(e.GetBeganAt())) {
			continue
		}
		plan := w.Plan.Is
		i, tagged := slices.BinarySearch(plan.GetEventIds(), e.GetId())
		covers, near := w.weigh(sight.Site)
		if delete(w.Near, e.GetId()); !covers && len(near) > 0 && len(w.Near) < mostNear {
			if w.Near == nil {
				w.Near = map[uint64][]route.Addr{}
			}
			w.Near[e.GetId()] = near
		}
		if covers && !tagged {
			plan.EventIds = slices.Insert(plan.EventIds, i, e.GetId())
		} else if !covers && tagged && e.GetTally().GetReported() > 0 {
			plan.EventIds = slices.Delete(plan.EventIds, i, i+1)
		}
		if w.Settled = w.Settled || w.has(e) && Lasted(e, now); covers && !look.Mixed {
			w.noteMoved(e)
		}
	}
}

// noteMoved passes over an open event's slight growth, since each change is a write.
func (w *Window) noteMoved(e *api.Event) {
	if paths, known := e.GetTally().GetReported(), w.Moved[e.GetId()]; paths > known+known/8 || paths > known && e.GetClosedAt() != nil {
		if w.Moved == nil {
			w.Moved = map[uint64]uint32{}
		}
		w.Moved[e.GetId()] = paths
	}
}

// NeedsShifts reports whether the hops that an event's paths left or took could bring it into a further window, or a guess out of one.
func (s *State) NeedsShifts(sight *Sight) bool {
	return slices.ContainsFunc(s.Windows, func(w *Window) bool {
		return !w.Sealed && w.spans(wire.Time(sight.Event.GetBeganAt())) && len(w.Plan.Is.GetHops())+len(w.Plan.Is.GetAsns()) > 0 &&
			(!sight.Event.GetCause().GetSure() || !w.explains(sight.Site))
	})
}

// Message is the alert's own, with a word on the work that was going on and does not cover it, since that may yet be the cause.
func (s *State) Message(a *Alert) *api.Alert {
	const most = 5
	m, e := a.Message(), a.Description.Is.GetEvent()
	var names []string
	for _, w := range s.Windows {
		if w.spans(wire.Time(e.GetBeganAt())) && !w.has(e) && len(names) < most {
			names = append(names, show.Text(w.Plan.Is.GetName()))
			m.Details += w.doubt(e)
		}
	}
	if len(names) > 0 {
		m.Details += "\nPlanned work that is not known to explain it: " + strings.Join(names, ", ")
	}
	return m
}

// doubt returns a line that sets the window's place among an event's suspects, or "".
func (w *Window) doubt(e *api.Event) string {
	var all, own []string
	for _, s := range e.GetSuspects() {
		name := show.Suspects(&api.Event{Suspects: []*api.Suspect{s}})
		if all = append(all, name); slices.Contains(wire.Addrs(w.Near[e.GetId()]), s.GetAddress()) {
			own = append(own, name)
		}
	}
	if len(own) == 0 || e.GetCause().GetSure() {
		return ""
	}
	return fmt.Sprintf("\nAt %s. Planned work %s is at %s.", strings.Join(all, " or "), show.Text(w.Plan.Is.GetName()), strings.Join(own, " and "))
}

func (s *State) ageWindows(cfg Config, look *Look) {
	now := look.At
	s.Windows = slices.DeleteFunc(s.Windows, func(w *Window) bool {
		w.Sealed = w.Sealed || !look.Partial && now.Sub(w.end()) >= sealAfter
		old := w.Plan.Is.GetAftermath() != nil && now.Sub(w.end()) > keepWindows
		if old {
			s.letGo(cfg, now, w.Hearing, &api.Notice{At: wire.Stamp(w.Raised), Window: w.Plan.Is})
		}
		return old
	})
}

// AllBack reports whether the window is over, and every path that it moved has been seen to be back.
func (w *Window) AllBack() bool { return w.cleared() != 0 }

func (w *Window) cleared() route.Time {
	if after := w.Plan.Is.GetAftermath(); after.GetPaths() == 0 {
		return wire.Time(after.GetAt())
	}
	return 0
}

// Alarm returns when the alert about the window's paths starts and ends, or zeros if there is none.
func (w *Window) Alarm() (starts, ends route.Time) {
	if w.Raised == 0 {
		return 0, 0
	}
	if ends = w.Raised.Add(alarmFor); w.AllBack() {
		ends = min(ends, w.cleared())
	}
	return w.Raised, ends
}

// Conclude stores the latest count of a sealed window's aftermath. Every webhook hears of the first, and of the last path's return.
func (s *State) Conclude(cfg Config, name string, aftermath *api.Aftermath) {
	w := s.Window(name)
	if w == nil || !w.Sealed || w.AllBack() {
		return
	}
	last, kind := w.Plan.Is.GetAftermath(), api.NoticeKind_NOTICE_KIND_WINDOW_ENDED
	if last != nil && (last.GetPaths() == aftermath.GetPaths() || wire.Time(aftermath.GetAt()) < wire.Time(last.GetAt())) {
		return
	}
	switch w.Plan.Is.Aftermath = aftermath; {
	case last != nil && !w.AllBack():
		return
	case last != nil:
		kind = api.NoticeKind_NOTICE_KIND_PATHS_BACK
	case !w.AllBack():
		w.Raised = wire.Time(aftermath.GetAt())
		for _, name := range cfg.alertmanagers() {
			w.Hearing.owe(name)
		}
	}
	s.post(&api.Notice{
		Kind: kind, At: aftermath.GetAt(), Summary: show.Aftermath(w.Plan.Is), Url: w.Link(cfg), Window: w.Plan.Is,
	}, fmt.Sprintf("window-%08x", crc32.ChecksumIEEE([]byte(name))), cfg.webhooks())
}

// Link returns the address of the window on the web page, or "".
func (w *Window) Link(cfg Config) string {
	return cfg.Link("window/" + url.PathEscape(w.Plan.Is.GetName()))
}

// AllowsOutage reports whether a window is open that allows one at a site.
func (s *State) AllowsOutage(site Site, now route.Time) bool {
	return slices.ContainsFunc(s.Windows, func(w *Window) bool { return w.AllowsOutages(now) && w.explains(site) })
}

// AllowsOutages reports whether it does at a time.
func (w *Window) AllowsOutages(now route.Time) bool {
	return w.Plan.Is.GetAllowUnreachable() && w.start() <= now && now.Sub(w.end()) < sealAfter
}

// ExcusesOutage reports whether such a window covers an event, or did until it ended if the event did not outlast it.
func (s *State) ExcusesOutage(sight *Sight, now route.Time) bool {
	return slices.ContainsFunc(s.Windows, func(w *Window) bool {
		e := sight.Event
		covers := w.has(e) || !w.Sealed && w.spans(wire.Time(e.GetBeganAt())) && w.explains(sight.Site)
		return covers && w.Plan.Is.GetAllowUnreachable() && min(cmp.Or(wire.Time(e.GetClosedAt()), now), now).Sub(w.end()) < sealAfter
	})
}

// ExcusesCut is ExcusesOutage for a path that no event has, and that was cut off at some time.
func (s *State) ExcusesCut(site Site, at, now route.Time) bool {
	return slices.ContainsFunc(s.Windows, func(w *Window) bool { return w.AllowsOutages(now) && w.start() <= at && w.explains(site) })
}

// LastAllowed returns the first start and the last end of the windows that allowed outages, and have ended since some time.
func (s *State) LastAllowed(since, now route.Time) (start, end route.Time) {
	start = since
	for _, w := range s.Windows {
		if w.Plan.Is.GetAllowUnreachable() && since < w.end() && w.end() <= now {
			start, end = min(start, w.start()), max(end, w.end())
		}
	}
	return start, end
}
