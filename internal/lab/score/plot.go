package score

import (
	"bufio"
	"fmt"
	"html"
	"io"
	"math"
	"strings"
	"time"
)

// The size of one panel of the plot, and the margins around its axes.
const (
	panelWidth, panelHeight = 460, 230
	marginLeft, marginRight = 52, 18
	marginTop, marginBottom = 30, 36
	legendHeight            = 52
)

// afterUndo is how far a panel goes on past the undo.
const afterUndo = 30 * time.Second

var lines = []struct {
	name, colour string
	value        func(count) int
}{
	{"found", "#0072b2", func(c count) int { return c.found }},
	{"verified", "#009e73", func(c count) int { return c.verified }},
	{"wrongly reported", "#d55e00", func(c count) int { return c.wrong }},
}

// WritePlot draws paths found against time as SVG, one panel for each occurrence. Call it after Finish.
func (s *Scorer) WritePlot(w io.Writer) error {
	columns := min(max(len(s.occurrences), 1), 3)
	rows := (len(s.occurrences) + columns - 1) / columns
	out := bufio.NewWriter(w)
	fmt.Fprintf(out, `<svg xmlns="http://www.w3.org/2000/svg" width="%[1]d" height="%[2]d" viewBox="0 0 %[1]d %[2]d" font-family="sans-serif" font-size="12" fill="#222">`+"\n",
		columns*panelWidth, legendHeight+rows*panelHeight)
	fmt.Fprintln(out, `<rect width="100%" height="100%" fill="white"/>`)
	fmt.Fprintf(out, `<text x="%d" y="20" font-size="15" font-weight="bold">%s</text>`+"\n",
		marginLeft, html.EscapeString(fmt.Sprintf("%s, seed %d, strategy %s", s.net.Scenario.Name, s.net.Scenario.Seed, s.cfg.Strategy)))
	for i, line := range lines {
		x := marginLeft + 100*i
		fmt.Fprintf(out, `<path d="M%d 38h18" stroke="%s" stroke-width="2"/><text x="%d" y="42">%s</text>`+"\n", x, line.colour, x+23, line.name)
	}
	for i, o := range s.occurrences {
		fmt.Fprintf(out, `<g transform="translate(%d %d)">`+"\n", i%columns*panelWidth+marginLeft, legendHeight+i/columns*panelHeight+marginTop)
		s.drawPanel(out, o)
		fmt.Fprintln(out, "</g>")
	}
	fmt.Fprintln(out, "</svg>")
	return out.Flush()
}

func (s *Scorer) drawPanel(out io.Writer, o *occurrence) {
	const width, height = panelWidth - marginLeft - marginRight, panelHeight - marginTop - marginBottom
	end := min(o.end+afterUndo, s.net.Scenario.Duration)
	span := max((end - o.At).Seconds(), 1)
	x := func(t time.Duration) float64 { return (t - o.At).Seconds() / span * width }

	fmt.Fprintf(out, `<text y="-10" font-weight="bold">%s</text>`+"\n", html.EscapeString(fmt.Sprintf("%s: %s, %d paths", o.Event.ID, o.Event.Kind, size(o.Affected...))))
	for percent := 0; percent <= 100; percent += 25 {
		y := height - height*percent/100
		fmt.Fprintf(out, `<path d="M0 %dh%d" stroke="#ddd"/><text x="-6" y="%d" text-anchor="end">%d%%</text>`+"\n", y, width, y+4, percent)
	}
	for t, tick := 0.0, roundStep(span/6); t <= span; t += tick {
		fmt.Fprintf(out, `<text x="%.1f" y="%d" text-anchor="middle">%.4g s</text>`+"\n", t/span*width, height+16, t)
	}
	if o.Undo < end {
		fmt.Fprintf(out, `<path d="M%.1f 0v%d" stroke="#888" stroke-dasharray="3"/><text x="%.1[1]f" y="-3" text-anchor="middle" fill="#666">undo</text>`+"\n", x(o.Undo), height)
	}
	for _, line := range lines {
		var steps strings.Builder
		for at := s.pollsUntil(o.At - 1); at < s.pollsUntil(end); at++ {
			fmt.Fprintf(&steps, "H%.1fV%.1f", x(s.polls[at]), height*(1-min(share(line.value(o.counts[at]), o.counts[at].owed), 1)))
		}
		fmt.Fprintf(out, `<path d="M0 %d%s" fill="none" stroke="%s" stroke-width="2"/>`+"\n", height, steps.String(), line.colour)
	}
}

// roundStep returns the least of 1, 2, 5, 10, 20 and so on that is at least step.
func roundStep(step float64) float64 {
	power := math.Pow(10, math.Floor(math.Log10(step)))
	for _, factor := range []float64{1, 2, 5} {
		if factor*power >= step {
			return factor * power
		}
	}
	return 10 * power
}
