package alert

import (
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/route"
)

const (
	// prompt is how soon an Alertmanager that is well accepts an alert.
	prompt = 10 * time.Second
	// linger outlasts the 30 s that Alertmanager waits by default before it tells anyone of an alert.
	linger = 2 * time.Minute
)

// Hearing tracks the Alertmanagers that have not heard of an alert in good time. Unlike a webhook an Alertmanager
// takes states and not notices, and tells nobody of an alert that has ended by the time it would.
// Each has the time at which it accepted the alert, or zero while it has not.
type Hearing map[string]route.Time

func (h *Hearing) owe(receiver string) {
	if *h == nil {
		*h = Hearing{}
	}
	(*h)[receiver] = 0
}

// Owed reports whether a receiver has yet to accept the alert.
func (h Hearing) Owed(receiver string) bool {
	at, late := h[receiver]
	return late && at == 0
}

func (h Hearing) owedToAny() bool {
	for receiver := range h {
		if h.Owed(receiver) {
			return true
		}
	}
	return false
}

// End returns when a receiver should take the alert to have ended: not before it has had time to tell of it.
func (h Hearing) End(receiver string, ended, now route.Time) route.Time {
	heard, late := h[receiver]
	switch {
	case !late || ended == 0:
		return ended
	case heard == 0:
		heard = now
	}
	return max(ended, heard.Add(linger))
}

// accept notes that a receiver took, at a time, an alert that had opened and perhaps closed.
func (h Hearing) accept(receiver string, opened, closed, at route.Time) {
	if !h.Owed(receiver) {
		return
	}
	if h[receiver] = at; closed == 0 && at.Sub(opened) <= prompt {
		delete(h, receiver)
	}
}

// Posted notes that an Alertmanager has accepted all that an earlier state held for it at a time.
func (s *State) Posted(receiver string, earlier *State, at route.Time) {
	if n := earlier.Missed(receiver); n != nil {
		s.Accepted(receiver, n.GetId())
	}
	isIt := func(name string) bool { return name == receiver }
	for _, old := range earlier.Alerts {
		for _, a := range s.Alerts {
			if a.ID == old.ID && a.Opened == old.Opened && len(a.Rules) == len(old.Rules) {
				a.Hearing.accept(receiver, a.Opened, old.Closed, at)
				if old.Closed != 0 {
					a.Unresolved = slices.DeleteFunc(a.Unresolved, isIt)
				}
			}
		}
	}
	for _, old := range earlier.Degraded {
		for _, a := range s.Degraded {
			if was, is := old.Message.Is, a.Message.Is; is.GetId() == was.GetId() && len(is.GetRules()) == len(was.GetRules()) {
				a.Hearing.accept(receiver, a.Opened(), old.Closed, at)
				if old.Closed != 0 {
					a.Unresolved = slices.DeleteFunc(a.Unresolved, isIt)
				}
			}
		}
	}
	for _, old := range earlier.Windows {
		if w := s.Window(old.Plan.Is.GetName()); w != nil && old.Hearing.Owed(receiver) {
			w.Hearing.accept(receiver, w.Raised, old.cleared(), at)
		}
	}
}
