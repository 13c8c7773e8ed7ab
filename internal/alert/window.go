package alert

import (
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/wire"
)

const (
	// sealAfter lets the paths that return at a window's very end be seen to.
	sealAfter   = 15 * time.Second
	keepWindows = 7 * 24 * time.Hour
	// longestWindow keeps a slip of the hand from silencing alerts for good.
	longestWindow = 31 * 24 * time.Hour
	mostWindows   = 1000
)

var windowName = regexp.MustCompile(`^[^\pC]{1,128}$`)

// Window is planned maintenance.
type Window struct {
	Plan Stored[*api.Window] `cbor:"1,keyasint"`
	// Sealed says that it is over and has all its events, so that its aftermath can be counted.
	Sealed bool `cbor:"2,keyasint,omitempty"`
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
	if old != nil {
		plan.EventIds, plan.Start = old.Plan.Is.GetEventIds(), cmp.Or(plan.GetStart(), wire.Stamp(min(old.start(), now)))
	}
	plan.Start = cmp.Or(plan.GetStart(), wire.Stamp(now))
	if (req.GetLength() == nil) == (plan.GetEnd() == nil) {
		return errors.New("a window needs either an end or a length")
	}
	plan.End = cmp.Or(plan.GetEnd(), wire.Stamp(wire.Time(plan.GetStart()).Add(req.GetLength().AsDuration())))
	w := &Window{Plan: Stored[*api.Window]{plan}}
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
	case old == nil && len(s.Windows) >= mostWindows:
		return fmt.Errorf("there may be %d windows at most", mostWindows)
	}
	s.Windows = append(slices.DeleteFunc(s.Windows, func(other *Window) bool { return other == old }), w)
	slices.SortStableFunc(s.Windows, func(a, b *Window) int { return cmp.Compare(a.start(), b.start()) })
	return nil
}

// EndWindow ends a window now, or cancels one that has not begun.
func (s *State) EndWindow(now route.Time, w *Window) {
	if now < w.start() {
		s.Windows = slices.DeleteFunc(s.Windows, func(other *Window) bool { return other == w })
	}
	w.Plan.Is.End = wire.Stamp(min(now, w.end()))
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

// Covering returns the name of the window that covers an event's present round, or "".
func (s *State) Covering(e *api.Event) string {
	for _, w := range s.Windows {
		if _, ok := slices.BinarySearch(w.Plan.Is.GetEventIds(), e.GetId()); ok && w.spans(wire.Time(e.GetBeganAt())) {
			return w.Plan.Is.GetName()
		}
	}
	return ""
}

// tag notes the event in the windows that cover it, and reports whether any does.
// An event that turns out to reach further than planned leaves its window, and so can raise an alert after all.
func (s *State) tag(sight *Sight) bool {
	e := sight.Event
	for _, w := range s.Windows {
		if w.Sealed || !w.spans(wire.Time(e.GetBeganAt())) {
			continue
		}
		plan := w.Plan.Is
		i, tagged := slices.BinarySearch(plan.GetEventIds(), e.GetId())
		if covers := w.covers(sight); covers && !tagged {
			plan.EventIds = slices.Insert(plan.EventIds, i, e.GetId())
		} else if !covers && tagged && e.GetTally().GetReported() > 0 {
			plan.EventIds = slices.Delete(plan.EventIds, i, i+1)
		}
	}
	return s.Covering(e) != ""
}

func (w *Window) covers(sight *Sight) bool {
	plan := w.Plan.Is
	for _, hop := range plan.GetHops() {
		if slices.ContainsFunc(sight.Routers, func(router string) bool { return strings.EqualFold(router, hop) }) {
			return true
		}
	}
	unnamed := func(vp string) bool { return !slices.Contains(plan.GetVantagePoints(), vp) }
	return slices.ContainsFunc(sight.Event.GetSuspects(), w.names) || len(sight.VantagePoints) > 0 && !slices.ContainsFunc(sight.VantagePoints, unnamed)
}

func (w *Window) names(suspect *api.Suspect) bool {
	addr, _ := route.ParseAddr(suspect.GetAddress())
	return slices.Contains(w.Plan.Is.GetAsns(), suspect.GetAsn()) || slices.ContainsFunc(w.Plan.Is.GetHops(), func(hop string) bool {
		prefix, err := wire.ParsePrefix(hop)
		return err == nil && prefix.Contains(addr.IP())
	})
}

func (s *State) ageWindows(now route.Time) {
	s.Windows = slices.DeleteFunc(s.Windows, func(w *Window) bool {
		w.Sealed = w.Sealed || now.Sub(w.end()) >= sealAfter
		return w.Plan.Is.GetAftermath() != nil && now.Sub(w.end()) > keepWindows
	})
}

// Conclude stores a sealed window's aftermath, and tells every webhook of it, once.
func (s *State) Conclude(cfg Config, name string, aftermath *api.Aftermath) {
	w := s.Window(name)
	if w == nil || !w.Sealed || w.Plan.Is.GetAftermath() != nil {
		return
	}
	w.Plan.Is.Aftermath = aftermath
	s.post(&api.Notice{
		Kind: api.NoticeKind_NOTICE_KIND_WINDOW_ENDED, At: aftermath.GetAt(), Summary: w.Summary(), Url: w.Link(cfg), Window: w.Plan.Is,
	}, fmt.Sprintf("window-%08x", crc32.ChecksumIEEE([]byte(name))), cfg.webhooks())
}

// Link returns the address of the window on the web page, or "".
func (w *Window) Link(cfg Config) string {
	return cfg.Link("window/" + url.PathEscape(w.Plan.Is.GetName()))
}
