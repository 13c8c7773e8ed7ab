package shard

import (
	"errors"
	"testing"

	"changewatch.dev/changewatch/internal/route"
)

func TestRowsThatFormat1WroteBeyondItsLogAreFoundOut(t *testing.T) {
	for name, c := range map[string]struct {
		lost route.Record
		want error
	}{
		"known numbers":       {record("vp", "B A x", 2), nil},
		"a new hop":           {record("vp", "A C x", 2), errRowsAhead},
		"a new destination":   {record("vp", "A B y", 2), errRowsAhead},
		"a new vantage point": {record("other", "A B x", 2), errRowsAhead},
	} {
		f := newFixture(t)
		f.format1 = true
		f.do(&Entry{Now: second(9), Records: []route.Record{timed(record("vp", "A B x", 1), 1)}}, f.rows)
		f.restart()
		f.do(&Entry{Records: []route.Record{timed(c.lost, 1)}}, f.rows)
		f.ok(f.CheckRows1())
		f.ok(f.Load(f.rows))
		if err := f.CheckRows1(); !errors.Is(err, c.want) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}
