//go:build knownissues

package knownissues

// issues has a row for each known issue of the README, by the name that it has there.
var issues = map[string]show{
	"restart-with-one-down": restartWithOneDown,
	"founder-alone-again":   founderAloneAgain,
	"event-ids-repeat":      eventIDsRepeat,
	"salvage-needs-catalog": script("operator/check_salvage_damaged.py"),
}
