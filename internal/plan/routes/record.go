package routes

// footing sorts predictions by what they rest on.
type footing struct {
	// traces is the number of bits in the count of traces that bear out the weakest step.
	traces int
	// left says that other paths have left even the furthest hop that is shared with a trace.
	left bool
	// sameOrigin says that a trace has shared the path's route as far as its destination's AS.
	sameOrigin bool
}

const (
	// Beyond 16 traces over a link, more show nothing new of it.
	mostTraceBits = 5
	// memory is about how many traces of one footing count. Predictions get better as the map grows.
	memory = 100
)

// record is how predictions have fared against the traces that came after them. What is enough differs too much
// between events for any fixed rule: a dozen traces settle a failed link, and a lost peering takes one for each origin.
type record map[footing]struct{ tried, wrong float64 }

func (r *record) add(f footing, right bool) {
	if *r == nil {
		*r = record{}
	}
	t := (*r)[f]
	t.tried, t.wrong = t.tried*(1-1.0/memory)+1, t.wrong*(1-1.0/memory)
	if !right {
		t.wrong++
	}
	(*r)[f] = t
}

// risk returns the chance that a prediction is wrong. It is a half until there is a record.
func (r record) risk(f footing) float64 {
	t := r[f]
	return (t.wrong + 0.5) / (t.tried + 1)
}
