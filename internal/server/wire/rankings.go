package wire

import (
	"cmp"
	"strings"

	"changewatch.dev/changewatch/api"
)

// CutRankings keeps the first so many rows of each, and counts the rest.
func CutRankings(res *api.GetEventResponse, top int) {
	left := cmp.Or(res.GetLeftOut(), &api.LeftOut{})
	cut := func(shares *[]*api.Share, more *uint32) {
		if len(*shares) > top {
			*shares, *more, res.LeftOut = (*shares)[:top], *more+uint32(len(*shares)-top), left
		}
	}
	cut(&res.TopLabels, &left.Labels)
	cut(&res.TopOrigins, &left.Origins)
	cut(&res.TopVantagePoints, &left.VantagePoints)
}

// FoldLabel gives one text for the spellings of "name=value" that a filter takes for the same.
func FoldLabel(label string) string {
	if name, value, _ := strings.Cut(label, "="); strings.ContainsAny(name, "- ") {
		label = LabelName(name) + "=" + value
	}
	return strings.ToLower(label)
}

// Spellings holds the one to show for each folded text. It does not depend on the order in which they are met.
type Spellings map[string]string

// Note adds one.
func (s Spellings) Note(folded, text string) { s[folded] = min(cmp.Or(s[folded], text), text) }
