package query

import (
	"testing"

	"changewatch.dev/changewatch/internal/store/ledger"
)

func TestOnlyAWholeAuditVouchesForARound(t *testing.T) {
	looked := ledger.Audit{Shards: 1, Open: 50, InPlace: 40, Unknown: 10, Unrouted: 90}
	for name, c := range map[string]struct {
		other tally
		want  float64
	}{
		"has nothing": {tally{Shards: 1, Audit: ledger.Audit{Shards: 1}}, 0.9},
		"cannot tell": {tally{Shards: 1, Audit: ledger.Audit{Shards: 1, Blind: 1}}, 0},
		"is behind":   {tally{Shards: 1, Behind: 1}, 0},
	} {
		sum := tally{Shards: 1, Counts: ledger.Counts{ledger.Changed: 900}, Audit: looked}
		sum.Add(c.other)
		if got := tallyMessage(sum); got.GetCompleteness() != c.want || (got.GetAudit() != nil) != (c.want > 0) {
			t.Errorf("if another shard %s, the tally is %v", name, got)
		}
	}
}
