package lead

import (
	"testing"

	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/event"
)

// A shard of format 1 has no watermark, and is not behind. It must not seem so until its first planner has read the events.
func TestTheFirstWatermarkWaitsForThePlanner(t *testing.T) {
	c := newCluster(t)
	c.catalog.Do(&catalog.Entry{Now: start, Events: []*event.Event{{ID: 1, Round: 1, Status: event.Settled, Began: start - 2, Closed: start - 1}}})
	c.elect()
	if mark, _ := c.leader.watermark(c.now()); mark != nil {
		t.Errorf("before any planning, the leader would log %+v", mark)
	}
	newCaller(1, "a").orders(c)
	if mark := c.state.Watermark(); mark == nil || mark.Events != c.catalog.Events().Version() {
		t.Errorf("afterwards the watermark is %+v", mark)
	}
}
