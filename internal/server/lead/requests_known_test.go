//go:build knownissues

package lead

import (
	"slices"
	"testing"

	"changewatch.dev/changewatch/internal/prober/probe"
)

func TestAnOperatorsTraceIsNotRepeatedByANewLeader(t *testing.T) {
	c := &tracing{cluster: newCluster(t), p: newCaller(1, "a")}
	c.p.orders(c.cluster)
	asked := c.ask(0)
	c.finish(c.order())
	c.elect()
	c.ask(asked.Since)
	if slices.ContainsFunc(c.p.orders(c.cluster), func(o probe.Order) bool { return o.Purpose == probe.Request }) {
		t.Error("the path was traced twice for one request")
	}
}
