package impact

import (
	"math"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

// harmsKept is how many bytes of them are remembered, and so the most that one summary can draw on.
const harmsKept = 256 << 20

func (h roundHarm) bytes() int {
	const ofRound, ofLabel = 512, 96
	n := ofRound
	for name := range h.labels {
		n += ofLabel + len(name)
	}
	if h.rider != nil {
		n += h.rider.bytes()
	}
	return n
}

// harms remembers what rounds did, since reading a week of them takes longer than one answer may.
type harms struct {
	mu     sync.Mutex
	naming naming
	kept   *simplelru.LRU[harmKey, roundHarm]
	bytes  int
}

func (c *harms) get(n naming, key harmKey) (roundHarm, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.kept == nil || c.naming != n {
		c.naming, c.bytes = n, 0
		c.kept, _ = simplelru.NewLRU(math.MaxInt, func(_ harmKey, h roundHarm) { c.bytes -= h.bytes() }) // the size is positive
	}
	return c.kept.Get(key)
}

// put follows a get.
func (c *harms) put(n naming, key harmKey, h roundHarm) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.naming != n {
		return
	}
	c.kept.Remove(key)
	c.kept.Add(key, h)
	for c.bytes += h.bytes(); c.bytes > harmsKept; {
		c.kept.RemoveOldest()
	}
}
