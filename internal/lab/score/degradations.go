package score

import (
	"fmt"
	"io"
	"time"

	"changewatch.dev/changewatch/internal/lab/network"
	"changewatch.dev/changewatch/internal/quality"
)

// degradationWithin is how soon a degradation must be found.
const degradationWithin = 3 * time.Minute

// Blame is the product's word that delay or loss arose at a link, in the minute before a time on the scenario's clock.
type Blame struct {
	At time.Duration
	quality.Figures
}

// DegradationScore is how one true degradation was reported.
type DegradationScore struct {
	Paths int     `json:"paths"`
	Delay float64 `json:"delay_ms"`
	Loss  float64 `json:"loss"`
	// Detect is when its link or one beside that was first blamed for it, and Placed says that its own was in time.
	Detect *float64 `json:"detect_s"`
	Placed bool     `json:"placed"`
	// SaidDelay and SaidLoss are the last figures given in that time. The loss includes the network's usual.
	SaidDelay float64 `json:"said_delay_ms"`
	SaidLoss  float64 `json:"said_loss"`
}

// JudgeDegradations scores all that was blamed, which must be in time order.
func (r *Result) JudgeDegradations(truths []*network.Degradation, blames []Blame) {
	for _, d := range truths {
		r.Degradations = append(r.Degradations, DegradationScore{Paths: d.Paths, Delay: d.Delay.Seconds() * 1000, Loss: d.Loss})
	}
	wrong, found := map[quality.Link]bool{}, map[int]bool{}
	for _, b := range blames {
		right := false
		for i, d := range truths {
			own, beside := b.concerns(d)
			if !own && !beside {
				continue
			}
			s := &r.Degradations[i]
			if right = true; s.Detect == nil {
				s.Detect = new((b.At - d.At).Seconds())
			}
			if b.At-d.At <= degradationWithin {
				found[i], s.Placed, s.SaidDelay, s.SaidLoss = true, s.Placed || own, float64(b.Added), float64(b.Loss)
			}
		}
		if !right {
			wrong[b.Link] = true
		}
	}
	if r.FalseDegradations = new(len(wrong)); len(truths) > 0 {
		r.DegradationsFound = new(float64(len(found)) / float64(len(truths)))
	}
}

func (b Blame) concerns(d *network.Degradation) (own, beside bool) {
	const judged = 70 * time.Second // from the start of a minute until its figures
	shown := d.Delay > 0 && b.Verdicts[quality.Delay] == quality.Here || d.Loss > 0 && b.Verdicts[quality.Loss] == quality.Here
	switch {
	case !shown || b.At < d.At || b.At > d.At+d.UndoAfter+judged:
		return false, false
	case b.Link.Onward:
		return d.Near[b.Link.Hop], d.Far[b.Link.Hop]
	}
	return d.Far[b.Link.Hop], d.Near[b.Link.Hop] || d.Far[b.Near]
}

func writeDegradations(w io.Writer, scores []DegradationScore) {
	if len(scores) == 0 {
		return
	}
	fmt.Fprintln(w, "degradation\tpaths\tms\tloss\tdetect\tplaced\tsaid ms\tsaid loss")
	for i, s := range scores {
		fmt.Fprintf(w, "%d\t%d\t%.0f\t%.2f\t%s\t%v\t%.1f\t%.3f\n", i+1, s.Paths, s.Delay, s.Loss, seconds(s.Detect), s.Placed, s.SaidDelay, s.SaidLoss)
	}
	fmt.Fprintln(w)
}
