package scenario

import (
	"fmt"
	"time"

	"go.yaml.in/yaml/v4"
)

// Degradation asks for a link that becomes slow or lossy, and moves no route.
type Degradation struct {
	At time.Duration
	// Size is how many paths should cross the link.
	Size int
	// Delay is added to each round trip that crosses it, and Loss is the share of those that are lost.
	Delay     time.Duration
	Loss      float64
	UndoAfter time.Duration
}

func (p *parser) degradation(n *yaml.Node) error {
	d := Degradation{At: 180 * time.Second, Size: 10_000, UndoAfter: Never}
	err := keys{
		"at":         span(&d.At, 0),
		"size":       whole(&d.Size, 1, maxVPs*maxDests),
		"delay":      span(&d.Delay, 0),
		"loss":       share(&d.Loss),
		"undo_after": span(&d.UndoAfter, time.Millisecond),
	}.read(n)
	p.check(n, func() (key, why string) {
		switch {
		case d.At >= p.Duration:
			return "at", fmt.Sprintf("%s is not before the scenario's end at %s", d.At, p.Duration)
		case d.Delay == 0 && d.Loss == 0:
			return "delay", "a degradation needs a delay or a loss"
		case len(p.Network.Recorded) > 0:
			return "at", "a recorded network has no degradations"
		}
		return "", ""
	})
	if p.Degradations = append(p.Degradations, d); len(p.Degradations) > MaxEvents {
		return fmt.Errorf("a scenario may have %d degradations", MaxEvents)
	}
	return err
}
