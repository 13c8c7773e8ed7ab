package prober

import (
	"testing"

	"changewatch.dev/changewatch/internal/prober/probe"
)

func TestResultsThatPileUpGoInRequestsOfBoundedSize(t *testing.T) {
	const made = 10*maxResults + 7
	c := New(Config{VP: "ams"})
	for i := range made {
		c.outbox.results = append(c.outbox.results, probe.Result{Order: probe.OrderID(i)})
	}
	sent, seq := 0, uint64(0)
	for more := true; more; {
		req, before := c.Request(0), sent
		for _, b := range req.Batches {
			if seq++; b.Seq != seq || b.Results[0].Order != probe.OrderID(sent) {
				t.Fatalf("batch %d begins with result %d, want batch %d and result %d", b.Seq, b.Results[0].Order, seq, sent)
			}
			sent += len(b.Results)
			c.acknowledge([]probe.BatchID{b.ID()})
		}
		if more = req.More; sent-before >= 2*maxResults {
			t.Fatalf("one request has %d results", sent-before)
		}
	}
	if sent != made {
		t.Errorf("%d of %d results were sent", sent, made)
	}
}
