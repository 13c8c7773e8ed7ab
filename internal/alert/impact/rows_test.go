package impact

import (
	"testing"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert/digest"
)

func TestAFlapHasOneRowUnlessItsRoundsWereSurelyElsewhere(t *testing.T) {
	at := func(address, name string, sure bool) *api.Cause {
		return &api.Cause{Kind: api.CauseKind_CAUSE_KIND_LINK, Sure: sure, Ends: []*api.Suspect{{Address: address, Name: name}}}
	}
	for name, c := range map[string]struct {
		second *api.Cause
		rows   int
	}{
		"its other IP version is not listed": {at("2001:db8::1", "", true), 1},
		"a round is only a guess":            {at("192.0.2.9", "", false), 1},
		"a round is at another port":         {at("192.0.2.9", "", true), 2},
		"at another port, over IPv6":         {at("2001:db8::1", "core2 et-1", true), 2},
	} {
		e := &api.Event{Id: 1}
		rounds := []pastRound{{event: e, Round: &api.Round{Number: 2, Cause: c.second}}, {event: e, Round: &api.Round{Number: 1, Cause: at("192.0.2.1", "core1 et-0", true)}}}
		if _, rows := tolls(digest.Span{Until: 60_000, Step: time.Minute}, rounds, api.Grouping_GROUPING_LINK); len(rows) != c.rows {
			t.Errorf("%s: the rows are %v", name, rows)
		}
	}
}
