package tunnel

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert/host"
	"changewatch.dev/changewatch/internal/alert/host/hosttest"
	"changewatch.dev/changewatch/internal/alert/impact"
	"changewatch.dev/changewatch/internal/alert/inventory"
	"changewatch.dev/changewatch/internal/igp"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/border"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/event"
)

// core has the routers pe1 and pe2, whose paths cross p unseen and then show br. Hops are hosts of 192.0.2.0/24.
type core struct {
	*hosttest.Lone
	*impact.Assessor
	t     *testing.T
	paths []*api.Path
	// current is how many of them have current routes.
	current int
	docket  *igp.Docket
	silent  []int
	mixed   bool
}

// cluster is what the product sees of a core.
type cluster struct {
	*hosttest.Lone
	of *core
}

func hop(host int) route.Addr {
	addr, _ := route.ParseAddr(fmt.Sprint("192.0.2.", host))
	return addr
}

func newCore(t *testing.T) *core {
	c := &core{Lone: &hosttest.Lone{Catalog: catalog.New(), Now: 1_800_000_000_000}, t: t}
	client := &host.Client{Host: cluster{c.Lone, c}, Peek: func(read func(*catalog.State)) { read(c.Catalog) }}
	c.Assessor = &impact.Assessor{Book: &inventory.Book{Client: client}}
	req := &api.SetInventoryRequest{}
	for router, hosts := range map[string][]int{"pe1": {1, 9}, "pe2": {5, 13}, "p": {10, 14, 17}, "br": {18}} {
		for _, host := range hosts {
			req.Interfaces = append(req.Interfaces, &api.Interface{Address: hop(host).String(), Router: router, PrefixLength: 30})
		}
	}
	_, err := c.SetInventory(t.Context(), req)
	c.check(err)
	return c
}

func (c *core) check(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

// cutOff adds paths that end at their first hop.
func (c *core) cutOff(paths, first int) {
	for range paths {
		c.paths = append(c.paths, &api.Path{
			Destination: fmt.Sprint("203.0.113.", len(c.paths)), OldRoute: hosttest.Way(1, first, 18, 99), NewRoute: hosttest.Way(2, first),
		})
	}
}

// guess has the pool put event 1 at a router, and returns where it is then said to be.
func (c *core) guess(p *Placer, at int, sure bool) event.Round {
	cause := event.Cause{Kind: event.RouterCause, Ends: []route.Addr{hop(at)}, Sure: sure}
	c.Catalog.Do(&catalog.Entry{Events: []*event.Event{{ID: 1, Round: 1, Status: event.Open, Opened: c.Now, Cause: cause, Suspects: cause.Ends}}})
	c.check(p.Step(c.t.Context()))
	r, _ := c.Catalog.Events().Get(1).RoundOf(1)
	return r
}

func (c cluster) GetEvent(context.Context, *api.GetEventRequest) (*api.GetEventResponse, error) {
	return &api.GetEventResponse{Event: &api.Event{Id: 1}}, nil
}

func (c cluster) ListPaths(context.Context, *api.ListPathsRequest) (*api.ListPathsResponse, error) {
	return &api.ListPathsResponse{Paths: c.of.paths}, nil
}

func (c cluster) CountSteps(context.Context, []route.Addr) (map[route.Step]int, error) {
	if len(c.of.silent) > 0 {
		return nil, context.DeadlineExceeded
	}
	counts := map[route.Step]int{}
	for _, p := range c.of.paths {
		for _, step := range host.HopsOf(p.GetOldRoute()).Steps() {
			counts[step]++
		}
	}
	return counts, nil
}

func (c cluster) Crossing(context.Context, border.Place, func(*api.Cause) bool, *api.GetImpactRequest) (*api.GetImpactResponse, error) {
	return &api.GetImpactResponse{}, nil
}

func TestABlackHoleIsNotPutAtARouterThatItsPathsDoNotShare(t *testing.T) {
	c := newCore(t)
	c.cutOff(20, 1)
	c.cutOff(40, 5)
	p := &Placer{Assessor: c.Assessor}
	if r := c.guess(p, 5, false); !r.Cause.Equal(event.Cause{Hidden: true}) || len(r.Suspects) > 0 {
		t.Errorf("a guess that a third never cross became %+v", r)
	}
	if r := c.guess(p, 18, false); r.Cause.Hidden {
		t.Errorf("a guess that all cross became %+v", r)
	}
	if r := c.guess(p, 5, true); r.Cause.Hidden {
		t.Errorf("a sure cause became %+v", r)
	}
}

func TestAFewStrayPathsLeaveAGuessStanding(t *testing.T) {
	c := newCore(t)
	c.cutOff(2, 1)
	c.cutOff(40, 5)
	if r := c.guess(&Placer{Assessor: c.Assessor}, 5, false); r.Cause.Hidden {
		t.Errorf("it became %+v", r)
	}
}

func TestImpactGivesNoZeroWhileTheCoreIsHidden(t *testing.T) {
	for paths, want := range map[int]bool{0: false, 30: true} {
		c := newCore(t)
		c.cutOff(paths, 1)
		res, err := c.GetImpact(t.Context(), &api.GetImpactRequest{Hop: "p"})
		if c.check(err); res.GetCannotTell() != want || strings.Contains(fmt.Sprint(res.GetWarnings()), "unseen: 30") != want {
			t.Errorf("with %d paths that skip a router: %v", paths, res)
		}
	}
}
