package belief

// Count is how many samples moved and how many stayed.
type Count struct {
	Moved  int32 `cbor:"1,keyasint,omitempty"`
	Stayed int32 `cbor:"2,keyasint,omitempty"`
}

// Total is the number of samples.
func (c Count) Total() int { return int(c.Moved + c.Stayed) }

// Add counts one sample.
func (c *Count) Add(moved bool) {
	if moved {
		c.Moved++
	} else {
		c.Stayed++
	}
}

// Plus returns the sum of two counts.
func (c Count) Plus(o Count) Count { return Count{c.Moved + o.Moved, c.Stayed + o.Stayed} }

// Rate returns the share that moved, as if there had been weight more samples at the prior rate.
func (c Count) Rate(prior, weight float64) float64 {
	return (float64(c.Moved) + weight*prior) / (float64(c.Total()) + weight)
}

// lean is a count reduced to one of a few kinds, so that cells which lean alike can be judged together.
type lean uint8

const (
	unsampled lean = iota
	movedOnce
	movedAlways
	stayedOnce
	stayedAlways
	mostlyMoved
	mostlyStayed
	// The rest are told apart only for legs and sources, which get many samples.
	movedSurely
	stayedSurely
	even
	leans
)

// typical is a count that stands for each lean.
var typical = [leans]Count{
	movedOnce: {1, 0}, movedAlways: {3, 0}, stayedOnce: {0, 1}, stayedAlways: {0, 3}, mostlyMoved: {4, 1}, mostlyStayed: {1, 4},
	movedSurely: {12, 0}, stayedSurely: {0, 12}, even: {3, 3},
}

func (c Count) roughLean() lean {
	switch {
	case c.Total() == 0:
		return unsampled
	case c.Stayed == 0:
		return movedOnce + lean(min(c.Moved-1, 1))
	case c.Moved == 0:
		return stayedOnce + lean(min(c.Stayed-1, 1))
	case c.Moved > c.Stayed:
		return mostlyMoved
	}
	return mostlyStayed
}

// moves reports whether more have moved than stale imports would explain.
func (c Count) moves() bool { return c.Moved > 0 && c.lean() != stayedSurely }

func (c Count) lean() lean {
	// One sample in fifty is a stale import's, and says nothing of its cell.
	const many, stray = 7, 50
	switch {
	case c.Moved >= many && c.Stayed*stray <= c.Moved:
		return movedSurely
	case c.Stayed >= many && c.Moved*stray <= c.Stayed:
		return stayedSurely
	case c.Total() > 0 && 4*min(c.Moved, c.Stayed) >= max(c.Moved, c.Stayed)+1:
		return even
	}
	return c.roughLean()
}
