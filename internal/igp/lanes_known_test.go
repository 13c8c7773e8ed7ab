//go:build knownissues

package igp

import (
	"slices"
	"testing"
	"time"
)

// layered has some links in the standard topology, and some in IPv6's own.
func layered(standard, six string) Topology {
	db := database(standard)
	for id, n := range database(six) {
		for i := range n.Adjacencies {
			n.Adjacencies[i].Six = true
		}
		db[id].Adjacencies = slices.Concat(db[id].Adjacencies, n.Adjacencies)
	}
	for _, n := range db {
		for i := range n.Adjacencies {
			n.Adjacencies[i].Area = Level2
		}
	}
	return must(db.Topology())
}

func TestAHiddenLinkThatLosesOneIPVersionIsAnEvent(t *testing.T) {
	const rest = "pz aq=20 qz"
	c := newCourt(rest, Steps{step("a", "z"): 100})
	c.Record = Record{Topology: layered("ap "+rest, "ap "+rest)}
	way := func() []string { return between(mapOf(c.Topology), step("a", "z")) }
	was := way()
	c.becomes(layered(rest, "ap "+rest))
	if events := c.after(time.Minute); len(events) == 0 {
		t.Errorf("100 paths of IPv4 have moved from %v to %v, and there is no event", was, way())
	}
}
