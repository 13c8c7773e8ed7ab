package watched

import "changewatch.dev/changewatch/internal/route"

// Lapse is an unbroken time in which a vantage point measured nothing, for whatever reasons.
type Lapse struct{ From, To route.Time }

// Lapses returns those among a vantage point's losses, in order. One that is cut off does measure: it sees its paths dark.
func Lapses(losses []Loss) (lapses []Lapse) {
	for _, l := range losses {
		switch last := len(lapses) - 1; {
		case !l.Stop || l.InPart || l.Reason == CutOff || l.Reason == Unrecorded:
		case last >= 0 && l.From <= lapses[last].To:
			lapses[last].To = l.To
		default:
			lapses = append(lapses, Lapse{l.From, l.To})
		}
	}
	return lapses
}
