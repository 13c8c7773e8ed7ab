package query_test

import (
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/query"
	"changewatch.dev/changewatch/internal/server/wire"
	"changewatch.dev/changewatch/internal/store/shard"
)

func TestAVantagePointThatALossHasLeftUnheardShouldStillBeProbing(t *testing.T) {
	w := newWorld(t)
	lost := w.now
	w.do(0, shard.Entry{Lost: lost, Records: []route.Record{{VP: "zrh", Dest: dest(1), Trace: route.Trace{Route: via(west, 1), At: start}}}})
	for _, heard := range []route.Time{lost, 0} {
		all := must(query.New(afterLoss{w.still()}).Probing(t.Context()))
		want(t, "the last", all[len(all)-1].GetName(), "zrh")
		want(t, "when it was heard", wire.Time(all[len(all)-1].GetHeardAt()), heard)
		w.now = w.now.Add(time.Hour)
	}
}
