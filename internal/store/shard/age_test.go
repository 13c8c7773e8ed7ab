package shard

import (
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/kv"
)

type countedRows struct {
	kv.Reader
	scans int
}

func (r *countedRows) Scan(lo, hi []byte, visit func(key, value []byte) bool) error {
	r.scans++
	return r.Reader.Scan(lo, hi, visit)
}

func TestAnOldRouteIsReadWithoutTheDaysSince(t *testing.T) {
	const day = 24 * 60 * 60
	f := newFixture(t)
	f.load("vp", "A B x", "A B y", "A B z")
	timed := func(dest string, at int) route.Trace {
		return route.Trace{Route: reached("A C " + dest), At: second(at), Details: []route.Detail{{}, {RTT: time.Millisecond}, {}}}
	}
	f.traceOf("x", timed("x", 100))
	for n := 1; n < 30; n++ {
		if f.trace("A B z", n*day); n == 2 {
			f.traceOf("y", timed("y", 200)) // from a spool, two days late
		}
	}
	f.restart()
	rows := &countedRows{Reader: f.State.rows}
	f.State.rows = rows
	for _, dest := range []string{"x", "y"} {
		rows.scans = 0
		trace, _, err := f.Current(f.VP("vp"), f.dest(dest))
		if f.ok(err); len(trace.Details) != 3 || trace.Details[1].RTT != time.Millisecond || rows.scans > 2 {
			t.Errorf("%s took %d scans, and gave %v", dest, rows.scans, trace)
		}
	}
}
