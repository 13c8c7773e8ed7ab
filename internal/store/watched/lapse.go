package watched

import "changewatch.dev/changewatch/internal/route"

// Lapse is an unbroken time in which a vantage point measured nothing, for whatever reasons.
type Lapse struct {
	From, To route.Time
	// CutOff says that it did see its paths dark, and only nothing beyond.
	CutOff bool
	// Own says that it concerns only some of the paths.
	Own bool
}

// Lapses returns those among a vantage point's losses, in order.
func Lapses(losses []Loss) (lapses []Lapse) {
	for _, l := range losses {
		switch last := len(lapses) - 1; {
		case !l.Stop || l.InPart || l.Reason == Unrecorded:
		case last >= 0 && l.From <= lapses[last].To && lapses[last].CutOff == (l.Reason == CutOff):
			lapses[last].To = l.To
		default:
			lapses = append(lapses, Lapse{From: l.From, To: l.To, CutOff: l.Reason == CutOff})
		}
	}
	return lapses
}
