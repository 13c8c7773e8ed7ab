package pool

import (
	"slices"

	"changewatch.dev/changewatch/internal/plan/cause"
)

// A change at one vantage point moves too small a share of a hop that many share for a fair sample to show it.
// So when a swap goes unexplained, or cuts a path off, the roll is also called of that vantage point's paths alone.

// ownCells returns the cells in which a change began, cut down to its vantage point.
func ownCells(c *cause.Change, cells []cause.Cell) (own []cause.Cell) {
	for i, cell := range cells {
		if cell.Wide() && cell.Only == "" && (i == 0 || cell.Past) {
			cell.Only = c.VP
			own = append(own, cell)
		}
	}
	return own
}

// oneSided returns the whole of a hop that most of the vantage point's paths have left, if that explains more than
// the best cell. Its count is that of all vantage points, so that the site does not take the one for the rest.
func (c *rollCall) oneSided(best estimate, found bool) (estimate, bool) {
	const least = 6
	if found && best.Wide() {
		return best, true
	}
	worth := 0.0
	if found {
		worth = best.worth()
	}
	for i := c.shared; i < len(c.Cells); i++ {
		own := c.estimate(i)
		if !own.real() || own.count.Moved < least || own.count.Moved < own.count.Stayed || own.worth() <= worth {
			continue
		}
		own.Only, worth = "", own.worth()
		best, found = c.estimate(slices.Index(c.Cells, own.Cell)), true
		best.moved, best.paths, best.apart = max(best.moved, own.moved), max(best.paths, own.paths), own.count.Moved
		if best.count.Total() == 0 {
			best.count = own.count // the hop has no paths but those of the change's origin
		}
	}
	return best, found
}
