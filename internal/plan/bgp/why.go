package bgp

import (
	"fmt"
	"strings"

	"changewatch.dev/changewatch/internal/plan/scene"
	"changewatch.dev/changewatch/internal/route/bestpath"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// Why returns what routers have lately said of a path, oldest first.
func (p *Listener) Why(v *scene.Vantage, d routeset.Dest) (said []string) {
	for _, w := range p.words {
		if w.dest != d || w.tie.v != v || w.void {
			continue
		}
		text := fmt.Sprintf("At %s a router said by BGP that its route had gone from %s to %s", w.at.Std().Format("15:04:05 UTC"), spell(w.from), spell(w.to))
		switch {
		case !w.credible:
			text += ", but the stored route had neither"
		case w.found == stayed:
			text += ", but a probe has since found the path on the first"
		}
		said = append(said, text)
	}
	return said
}

func spell(w *bestpath.Way) string {
	if w.Withdrawn {
		return "none"
	}
	text := "its own AS"
	if len(w.Path) > 0 {
		text = "AS " + strings.Trim(fmt.Sprint(w.Path), "[]")
	}
	if w.Next.Answers() {
		text += " by " + w.Next.String()
	}
	return text
}
