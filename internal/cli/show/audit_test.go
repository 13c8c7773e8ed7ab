package show

import (
	"testing"

	"changewatch.dev/changewatch/api"
)

func TestAnEventSaysNoMoreThanItsAuditShows(t *testing.T) {
	for want, tally := range map[string]*api.Tally{
		"cannot tell how many more moved":                          {Reported: 100},
		"99.9% or more: at most 1 more among 700 other candidates": {Completeness: 0.99999, Audit: &api.Audit{MissingAtMost: 1, Candidates: 700}},
		"20% or more: at most 400 more among 700 other candidates, of which about 30 are expected": {
			Completeness: 0.2, Missing: 30, Audit: &api.Audit{MissingAtMost: 400, Candidates: 700},
		},
		"10% or more: at most 5 more among 20 other candidates, and nothing is known of 895 paths that had no route": {
			Completeness: 0.1, Audit: &api.Audit{MissingAtMost: 900, Candidates: 20, Unrouted: 895},
		},
	} {
		if got := complete(tally); got != want {
			t.Errorf("it says %q, want %q", got, want)
		}
	}
}
