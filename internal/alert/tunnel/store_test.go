package tunnel

import (
	"fmt"
	"slices"
	"testing"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/igp"
	"changewatch.dev/changewatch/internal/server/wire"
)

func (c cluster) Mixed() bool { return c.of.mixed }

// read returns the core's topology as a release reads it from two joined dumps. Beside its short cut is a link in a second area.
func (c *core) read(old, shortCut bool) igp.Topology {
	t := c.topology(shortCut)
	if t.Areas = []string{igp.Backbone, "0.0.0.1"}; old {
		t.Links = slices.Repeat(t.Links, 2)
		return t
	}
	in := func(area string) []igp.Lane { return []igp.Lane{{Area: area, Metrics: [2]uint32{1, 1}}} }
	for i := range t.Links {
		t.Links[i].Lanes = in(igp.Backbone)
	}
	if shortCut {
		t.Links = append(t.Links, igp.Link{A: igp.End{Router: "pe1", Addr: hop(25), Metric: 1}, B: igp.End{Router: "br", Addr: hop(26), Metric: 1}, Lanes: in("0.0.0.1")})
	}
	return t
}

func TestNoLinkIsLostBecauseAnotherReleaseReadsTheDump(t *testing.T) {
	const old, current, up, down = true, false, true, false
	type load struct {
		old, shortCut bool
		want          string
	}
	for name, story := range map[string]struct {
		mixed bool
		loads []load
	}{
		"after an upgrade":  {false, []load{{old, up, "8 0 0"}, {current, up, "5 5 0"}, {old, up, "8 0 0"}}},
		"during an upgrade": {true, []load{{old, up, "8 0 0"}, {current, up, "4 0 0"}, {old, up, "8 0 0"}}},
		"a link then fails": {false, []load{{old, up, "8 0 0"}, {current, down, "3 3 1"}, {current, up, "5 5 0"}}},
		"a link was down":   {false, []load{{old, up, "8 0 0"}, {old, down, "6 0 2"}, {current, down, "3 3 1"}, {current, up, "5 5 0"}}},
	} {
		c := newCore(t)
		c.mixed = story.mixed
		for i, l := range story.loads {
			_, err := (&Topologies{c.Book}).SetTopology(t.Context(), &api.SetTopologyRequest{Topology: wire.Topology(c.read(l.old, l.shortCut))})
			c.check(err)
			res, lanes := c.after(nil, 0), 0
			for _, link := range res.GetTopology().GetLinks() {
				lanes += len(link.GetLanes())
			}
			if got := fmt.Sprint(len(res.GetTopology().GetLinks()), lanes, len(res.GetGone())); got != l.want {
				t.Errorf("%s, load %d: links, lanes and gone are %s, want %s", name, i+1, got, l.want)
			}
		}
	}
}
