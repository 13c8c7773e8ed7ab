package alert

import (
	"cmp"
	"fmt"
	"hash/crc32"
	"slices"
	"strings"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/cli/show"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/wire"
)

// What cannot be kept whole for a receiver is folded into one notice, at a few bytes for each alert.

// mostNamed bounds each of its lists, since it is written with every change of any alert. The rest are told by their span of time.
const mostNamed = 10_000

// Missed returns that notice, or nil if none is waiting.
func (s *State) Missed(receiver string) *api.Notice {
	for _, n := range s.Waiting(receiver) {
		if n.GetMissed() != nil {
			return n
		}
	}
	return nil
}

// fold adds a notice to those that a receiver has missed. The sum gets a new id, since the receiver may just have taken the old.
func (s *State) fold(cfg Config, now route.Time, receiver string, n *api.Notice) {
	old := s.Missed(receiver)
	s.Outbox = slices.DeleteFunc(s.Outbox, func(l *Letter) bool { return l.Notice.Is == old })
	m, at := cmp.Or(old.GetMissed(), &api.Missed{First: n.GetAt()}), wire.Time(n.GetAt())
	m.Notices, m.First, m.Last = m.Notices+1, wire.Stamp(min(wire.Time(m.First), at)), wire.Stamp(max(wire.Time(m.Last), at))
	switch {
	case n.GetWindow() != nil:
		m.Windows = including(m.Windows, n.GetWindow().GetName())
	case n.GetDegradation() != nil:
		m.DegradedHops = including(m.DegradedHops, n.GetDegradation().GetLatest().GetHop())
	default:
		m.AlertIds = including(m.AlertIds, n.GetAlert().GetId())
	}
	sum := &api.Notice{Kind: api.NoticeKind_NOTICE_KIND_MISSED, At: wire.Stamp(now), Url: cfg.Link("events"), Missed: m}
	sum.Summary = fmt.Sprintf("%s could not be delivered, from %s to %s, about %s and %s",
		show.Count(m.Notices, "notice"), show.When(m.First), show.When(m.Last), show.Count(len(m.AlertIds), "closed alert"), show.Count(len(m.Windows), "window"))
	if n := len(m.DegradedHops); n > 0 {
		sum.Summary += ", and " + show.Count(n, "degraded link")
	}
	if max(len(m.AlertIds), len(m.Windows), len(m.DegradedHops)) >= mostNamed {
		sum.Summary += ", or more: list the events of that time for the rest"
	}
	s.post(sum, fmt.Sprintf("receiver-%08x", crc32.ChecksumIEEE([]byte(receiver))), []string{receiver})
}

func including[T cmp.Ordered](sorted []T, value T) []T {
	if i, found := slices.BinarySearch(sorted, value); !found && len(sorted) < mostNamed {
		return slices.Insert(sorted, i, value)
	}
	return sorted
}

// mustArrive reports whether a notice is of an alert that still fires, or that the receiver was or will be told has opened.
// There are few of those, and each is more than history.
func (s *State) mustArrive(receiver string, n *api.Notice) bool {
	if d := n.GetDegradation(); d != nil {
		folded := slices.Contains(s.Missed(receiver).GetMissed().GetDegradedHops(), d.GetLatest().GetHop())
		fires := func(a *Degraded) bool { return a.Message.Is.GetId() == d.GetId() && a.Closed == 0 }
		return d.GetEndedAt() != nil && !folded || slices.ContainsFunc(s.Degraded, fires)
	}
	id := n.GetAlert().GetId()
	named := s.Missed(receiver).GetMissed().GetAlertIds()
	place, folded := slices.BinarySearch(named, id)
	folded = folded || place >= mostNamed
	follows := n.GetKind() == api.NoticeKind_NOTICE_KIND_UPDATED || n.GetKind() == api.NoticeKind_NOTICE_KIND_CLOSED
	return follows && !folded || slices.ContainsFunc(s.Alerts, func(a *Alert) bool { return a.ID == id && a.Closed == 0 })
}

// MissedText lists all that was missed, for a receiver that takes only text.
func MissedText(m *api.Missed) string {
	var lines []string
	if len(m.GetAlertIds()) > 0 {
		lines = append(lines, "Events: "+strings.Trim(fmt.Sprint(m.GetAlertIds()), "[]"))
	}
	for _, name := range m.GetWindows() {
		lines = append(lines, "Window: "+show.Text(name))
	}
	for _, hop := range m.GetDegradedHops() {
		lines = append(lines, "Degraded link: "+hop)
	}
	return strings.Join(lines, "\n")
}
