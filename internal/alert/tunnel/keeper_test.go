package tunnel

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert/host"
	"changewatch.dev/changewatch/internal/igp"
	"changewatch.dev/changewatch/internal/igp/bgpls"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/wire"
	"changewatch.dev/changewatch/internal/store/event"
)

func (c cluster) Submit(d *igp.Docket) { c.of.docket = d }

func (c cluster) Silent(context.Context) []int { return c.of.silent }

func (c cluster) Without([]int) host.Host { return part{c} }

// part is a cluster without its silent shards, which hold the paths that begin at pe2.
type part struct{ cluster }

func (p part) CountSteps(ctx context.Context, hops []route.Addr) (map[route.Step]int, error) {
	silent := p.of.silent
	p.of.silent = nil
	steps, err := p.cluster.CountSteps(ctx, hops)
	p.of.silent = silent
	maps.DeleteFunc(steps, func(s route.Step, _ int) bool { return s.From == hop(5) })
	return steps, err
}

func (c cluster) CountCurrent(_ context.Context, steps route.Crossings) (int, route.Step, error) {
	return c.of.current, steps[0].Step, nil
}

// topology has the core's three links, and perhaps one from pe1 to br.
func (c *core) topology(shortCut bool) igp.Topology {
	link := func(a string, host int, b string) igp.Link {
		return igp.Link{A: igp.End{Router: a, Addr: hop(host), Metric: 1}, B: igp.End{Router: b, Addr: hop(host + 1), Metric: 1}}
	}
	links := []igp.Link{link("pe1", 9, "p"), link("pe2", 13, "p"), link("p", 17, "br")}
	if shortCut {
		links = append(links, link("pe1", 21, "br"))
	}
	t, err := igp.New([]igp.Router{{ID: "pe1"}, {ID: "pe2"}, {ID: "p"}, {ID: "br"}}, links)
	c.check(err)
	return t
}

func (c *core) load(shortCut bool) {
	_, err := (&Topologies{c.Book}).SetTopology(c.t.Context(), &api.SetTopologyRequest{Topology: wire.Topology(c.topology(shortCut))})
	c.check(err)
}

// after lets time pass, and returns how the topology stands.
func (c *core) after(k *Keeper, d time.Duration) *api.GetTopologyResponse {
	for end := c.Now.Add(d); c.Now < end; c.Now = c.Now.Add(time.Second) {
		c.check(k.Step(c.t.Context()))
	}
	res, err := c.GetTopology(c.t.Context(), nil)
	c.check(err)
	return res
}

func TestABlackHoleIsPutAtTheHiddenRouterThatItsPathsShare(t *testing.T) {
	c := newCore(t)
	c.cutOff(20, 1)
	c.cutOff(40, 5)
	c.load(false)
	r := c.guess(&Placer{Assessor: c.Assessor}, 5, false)
	if !r.Cause.Hidden || r.Cause.Sure || !slices.Equal(r.Cause.Ends, []route.Addr{hop(10)}) || !slices.Equal(r.Suspects, []route.Addr{hop(10), hop(18)}) {
		t.Errorf("it is at %+v", r)
	}
}

func TestATopologyIsSetAsideWhileCurrentRoutesContradictIt(t *testing.T) {
	c := newCore(t)
	c.cutOff(30, 1)
	c.load(true)
	k := &Keeper{Book: c.Book}
	if why := c.after(k, time.Minute).GetSetAside(); why != "" {
		t.Errorf("by routes that are not current: %s", why)
	}
	if c.current = 30; !strings.Contains(c.after(k, time.Minute).GetSetAside(), "192.0.2.1 (pe1) to 192.0.2.18 (br)") {
		t.Error("it is not set aside")
	}
	if c.load(false); c.after(k, time.Second).GetSetAside() != "" {
		t.Error("one that agrees is set aside too")
	}
}

func TestAStaleTopologyIsSetAsideAndTheNextShowsWhatHasLeft(t *testing.T) {
	c := newCore(t)
	c.cutOff(30, 5)
	c.load(true)
	c.Now = c.Now.Add(UsualFreshFor + time.Second)
	res, err := c.GetImpact(t.Context(), &api.GetImpactRequest{Hop: "p"})
	if c.check(err); !res.GetCannotTell() || !strings.Contains(fmt.Sprint(res.GetWarnings()), "set aside: it was last given 1h0m1s ago") {
		t.Errorf("impact says %v", res)
	}
	c.load(false)
	if res := c.after(&Keeper{Book: c.Book}, 0); res.GetSetAside() != "" || len(res.GetGone()) != 1 {
		t.Errorf("the next is %v", res)
	}
}

func TestAnEventEndsUnseenOnceItsTopologyHasStayedStale(t *testing.T) {
	c := newCore(t)
	c.cutOff(30, 5)
	c.load(true)
	c.load(false)
	k, lost := &Keeper{Book: c.Book}, c.Now
	c.after(k, 10*time.Second)
	e := c.docket.Map.Losses(c.Now)[0].Opening(nil, nil)
	e.Status = event.Open
	ends := func(d time.Duration) []*event.Event {
		c.after(k, d)
		return c.docket.Decide(c.Now, []*event.Event{&e}, func() event.ID { return 2 })
	}
	for range 2 { // the servers are down, and then the topology is given again in time
		c.Now = c.Now.Add(2 * UsualFreshFor)
		if over := ends(awaitedFor); len(over) > 0 {
			t.Fatalf("it ends after %s, as %+v", c.Now.Sub(lost), over[0])
		}
		c.load(false)
	}
	if over := ends(UsualFreshFor + awaitedFor + 2*time.Second); len(over) != 1 || over[0].Status != event.Settled || !over[0].RepairUnseen {
		t.Errorf("it ends as %+v", over)
	}
}

func TestASecondSpeakerIsHeardOnceTheFirstIsSilent(t *testing.T) {
	c := newCore(t)
	for _, offer := range []struct {
		source string
		after  time.Duration
		want   string
	}{{"first", 0, "first 0"}, {"second", time.Second, "first 0"}, {"second", takeOverAfter, "second 1"}} {
		c.Now = c.Now.Add(offer.after)
		c.check((&Topologies{c.Book}).OfferTopology(t.Context(), offer.source, bgpls.Offer{Topology: c.topology(offer.source == "first"), By: igp.Withdrawals}))
		if res := c.after(nil, 0); fmt.Sprint(res.GetSource(), " ", len(res.GetGone())) != offer.want {
			t.Errorf("after %v: %v", offer, res)
		}
	}
}

func TestASilentShardHoldsUpOnlyItsOwnPaths(t *testing.T) {
	c := newCore(t)
	c.cutOff(30, 1)
	c.cutOff(20, 5)
	links := append(c.topology(false).Links, igp.Link{A: igp.End{Router: "br", Addr: hop(18), Metric: 9}, B: igp.End{Router: "p", Metric: 9}})
	offer := func(links []igp.Link) {
		t, err := igp.New(c.topology(false).Routers, slices.Clone(links))
		c.check(err)
		_, err = (&Topologies{c.Book}).SetTopology(c.t.Context(), &api.SetTopologyRequest{Topology: wire.Topology(t)})
		c.check(err)
	}
	k, book := &Keeper{Book: c.Book}, event.NewBook(0, 0, nil)
	pathsAfter := func(d time.Duration) (paths []int) {
		c.after(k, d)
		book.Put(c.docket.Decide(c.Now, book.All(), func() event.ID { return book.LastID() + 1 })...)
		for _, e := range book.All() {
			paths = append(paths, e.Paths)
		}
		return paths
	}
	offer(links)
	pathsAfter(time.Second)
	c.silent = []int{1}
	offer(links[1:])
	if got := pathsAfter(20 * time.Minute); !slices.Equal(got, []int{30}) {
		t.Errorf("while it is silent, events have %v paths", got)
	}
	if c.silent = nil; !slices.Equal(pathsAfter(time.Minute), []int{30, 20}) {
		t.Errorf("once it answers, they have %v", pathsAfter(0))
	}
}

func TestAFrozenSessionsOffersKeepNoOtherOut(t *testing.T) {
	for _, second := range []string{"second", "first"} { // which has restarted
		c := newCore(t)
		offer := func(source string, shortCut bool, silence time.Duration) {
			c.check((&Topologies{c.Book}).OfferTopology(t.Context(), source, bgpls.Offer{Topology: c.topology(shortCut), By: igp.Withdrawals, Silence: silence}))
		}
		if offer("first", true, time.Second); wire.Time(c.after(nil, 0).GetHeardAt()) != c.Now.Add(-time.Second) {
			t.Error("a topology is dated later than its speaker was heard")
		}
		for silence := bgpls.OfferEvery; silence <= 2*takeOverAfter; silence += bgpls.OfferEvery {
			c.Now = c.Now.Add(bgpls.OfferEvery)
			offer(second, false, 0)
			offer("first", true, silence+time.Second)
			if res := c.after(nil, 0); silence >= takeOverAfter && (res.GetSource() != second || len(res.GetGone()) != 1) {
				t.Errorf("after %s of silence, %s has %d links gone", silence, res.GetSource(), len(res.GetGone()))
			}
		}
	}
}
