package lead

import (
	"net/netip"
	"testing"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/codec"
	"changewatch.dev/changewatch/internal/store/watchlist"
)

// givePackets gives all destinations a shape, or takes it away.
func (c *cluster) givePackets(shape *probe.Shape) {
	data, _ := codec.Marshal([]watchlist.Row{{Prefix: netip.MustParsePrefix("198.18.9.0/24"), Shape: shape}})
	c.catalog.Do(&catalog.Entry{Swap: &catalog.Swap{Key: watchlist.Setting, Old: c.catalog.Setting(watchlist.Setting), New: data}})
}

func TestAProberIsToldToEmptyItsReserveWhenPacketsChange(t *testing.T) {
	c, p := newCluster(t), newCaller(1, "a")
	p.orders(c)
	last := p.sync(c).List
	for _, shape := range []*probe.Shape{{Size: 1400}, {Size: 1500}, nil} {
		c.givePackets(shape)
		list := p.sync(c).List
		if list == last || list == 0 {
			t.Errorf("with %v the list is %d, after %d", shape, list, last)
		}
		c.elect()
		if last = p.sync(c).List; last != list {
			t.Errorf("with %v an election empties the reserve", shape)
		}
	}
}
