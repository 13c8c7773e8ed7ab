package score

import (
	"fmt"
	"io"
	"strings"
)

// wrongAnswer names a score that counts wrong answers.
type wrongAnswer string

const (
	unaccountedPaths wrongAnswer = "unaccounted_paths"
	falseVerified    wrongAnswer = "false_verified"
	wrongCurrent     wrongAnswer = "wrong_current"
	revisedAnswers   wrongAnswer = "revised_answers"
	falseUnchanged   wrongAnswer = "false_unchanged"
	falseUndone      wrongAnswer = "false_undone"
)

// shownBreaches is how many cases of each score Explain shows.
const shownBreaches = 3 * examples

// breaches keeps descriptions of the first cases behind each such score.
type breaches struct{ cases map[wrongAnswer][]string }

func (b *breaches) breach(score wrongAnswer, describe func() string) {
	if b.cases == nil {
		b.cases = map[wrongAnswer][]string{}
	}
	if len(b.cases[score]) < shownBreaches {
		b.cases[score] = append(b.cases[score], describe())
	}
}

// explainBreaches takes the vantage points' cases by turns, since one's own tend to be alike.
func (s *Scorer) explainBreaches(w io.Writer) {
	for _, score := range []wrongAnswer{unaccountedPaths, falseVerified, wrongCurrent, revisedAnswers, falseUnchanged, falseUndone} {
		lines := append([]string(nil), s.cases[score]...)
		most := len(lines) + shownBreaches
		for nth := range shownBreaches {
			for vp := range s.vps {
				if own := s.vps[vp].cases[score]; nth < len(own) && len(lines) < most {
					lines = append(lines, own[nth])
				}
			}
		}
		if len(lines) > 0 {
			fmt.Fprintf(w, "\n=== %s\n%s\n", score, strings.Join(lines, "\n"))
		}
	}
}
