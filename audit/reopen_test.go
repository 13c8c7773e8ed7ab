package main

import (
	"testing"

	"changewatch.dev/changewatch/api"
)

func TestOnlyRoundsThatTheEarlierVersionLacksAreExcused(t *testing.T) {
	type events = []*api.Event
	one, two := []*api.Round{{Number: 1}}, []*api.Round{{Number: 1}, {Number: 2}}
	for name, c := range map[string]struct {
		before, after  events
		upgraded, same bool
	}{
		"an upgrade adds rounds":          {events{{Id: 1}}, events{{Id: 1, Rounds: one}}, true, true},
		"a restart keeps them":            {events{{Id: 1, Rounds: two}}, events{{Id: 1, Rounds: two}}, false, true},
		"a restart adds them":             {events{{Id: 1}}, events{{Id: 1, Rounds: one}}, false, false},
		"an upgrade loses one":            {events{{Id: 1, Rounds: two}}, events{{Id: 1, Rounds: one}}, true, false},
		"an upgrade loses all":            {events{{Id: 1, Rounds: two}}, events{{Id: 1}}, true, false},
		"only one event had none":         {events{{Id: 1, Rounds: one}, {Id: 2}}, events{{Id: 1, Rounds: one}, {Id: 2, Rounds: one}}, true, false},
		"an upgrade changes an old field": {events{{Id: 1, Round: 2}}, events{{Id: 1, Round: 1, Rounds: one}}, true, false},
		"an upgrade sets an empty field":  {events{{Id: 1}}, events{{Id: 1, MergedInto: 2, Rounds: one}}, true, false},
		"an upgrade hides an event":       {events{{Id: 1}}, events{{Id: 1, Background: true, Rounds: one}}, true, false},
		"an upgrade loses an event":       {events{{Id: 1}}, nil, true, false},
		"an upgrade adds an event":        {nil, events{{Id: 1, Rounds: one}}, true, false},
	} {
		read := func(list events) contents {
			all := contents{}
			for _, e := range list {
				all.putEvent(e)
			}
			return all
		}
		g, got := &rig{rec: &record{}}, read(c.after)
		g.compare("server", read(c.before).owed(got, c.upgraded), got, true)
		if v := (check{judge: sameContents(true)}).on(g.rec); (len(v.breaches) == 0) != c.same {
			t.Errorf("%s: the breaches are %q", name, v.breaches)
		}
	}
}
