package score

import (
	"context"
	"fmt"
	"sync"

	"github.com/RoaringBitmap/roaring/v2"
	"google.golang.org/protobuf/types/known/timestamppb"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/client"
	"changewatch.dev/changewatch/internal/event"
	"changewatch.dev/changewatch/internal/lab/cores"
	"changewatch.dev/changewatch/internal/lab/network"
	"changewatch.dev/changewatch/internal/ledger"
	"changewatch.dev/changewatch/internal/route"
)

// API is the part of the public API that scoring needs. A client.Client has it, and so has the code that serves one.
type API interface {
	GetMembership(context.Context, *api.MembershipRequest) (*api.MembershipUpdate, error)
	GetEvent(context.Context, *api.GetEventRequest) (*api.GetEventResponse, error)
	ListPaths(context.Context, *api.ListPathsRequest) (*api.ListPathsResponse, error)
	CountPaths(context.Context, *api.ListPathsRequest) (*api.CountPathsResponse, error)
	ListChanges(context.Context, *api.ListChangesRequest) (*api.ListChangesResponse, error)
}

// pageSize is the largest page that the API gives.
const pageSize = 10_000

var (
	followed = []api.PathState{api.PathState_PATH_STATE_CHANGED, api.PathState_PATH_STATE_INFERRED_CHANGED, api.PathState_PATH_STATE_UNCHANGED}
	statuses = map[api.EventStatus]event.Status{
		api.EventStatus_EVENT_STATUS_OPEN:    event.Open,
		api.EventStatus_EVENT_STATUS_UNDONE:  event.Undone,
		api.EventStatus_EVENT_STATUS_SETTLED: event.Settled,
		api.EventStatus_EVENT_STATUS_MERGED:  event.Merged,
	}
)

// overAPI turns the API's names and numbers into the simulator's.
type overAPI struct {
	api     API
	vps     []network.VP
	dests   []route.Addr
	vpOf    map[string]int
	destOf  map[string]uint32
	members client.Members

	mu sync.RWMutex
	// numberings is by shard.
	numberings map[uint32]*numbering
}

// numbering turns one shard's destination numbers into the simulator's.
type numbering struct {
	dests []uint32
	// differs is false while each number stands for itself.
	differs bool
}

// Over returns the Product that the public API shows of a simulated network.
func Over(server API, net *network.Network) Product {
	p := &overAPI{
		api: server, vps: net.VPs, dests: net.Dests,
		vpOf: map[string]int{}, destOf: make(map[string]uint32, len(net.Dests)), numberings: map[uint32]*numbering{},
	}
	for i, vp := range net.VPs {
		p.vpOf[string(vp.Name)] = i
	}
	for i, dest := range net.Dests {
		p.destOf[dest.String()] = uint32(i)
	}
	return p
}

func (p *overAPI) News(ctx context.Context) ([]Event, []Account, error) {
	var events []Event
	var changed []*api.Account
	err := p.follow(ctx, &p.members, &api.MembershipRequest{States: followed}, func(u *api.MembershipUpdate) {
		changed = append(changed, u.GetAccounts()...)
		for _, e := range u.GetEvents() {
			told := Event{ID: event.ID(e.GetId()), Round: int(e.GetRound()), Status: statuses[e.GetStatus()], Began: timeOf(e.GetBeganAt())}
			for _, suspect := range e.GetSuspects() {
				told.Suspects = append(told.Suspects, addrOf(suspect.GetAddress()))
			}
			events = append(events, told)
		}
	})
	accounts := make([]Account, 0, len(changed))
	var held []*client.Account
	for _, a := range changed {
		if e := p.members.Events[a.GetEventId()]; e != nil && e.Event.GetRound() == a.GetRound() {
			accounts = append(accounts, Account{Event: event.ID(a.GetEventId()), Round: int(a.GetRound()), VP: p.vpOf[a.GetVantagePoint()]})
			held = append(held, e.Accounts[a.GetVantagePoint()])
		}
	}
	cores.Each(len(accounts), func(i int) { accounts[i].Paths = p.states(held[i]) })
	return events, accounts, err
}

// follow brings members up to date.
func (p *overAPI) follow(ctx context.Context, members *client.Members, req *api.MembershipRequest, applied func(*api.MembershipUpdate)) error {
	for more := true; more; {
		req.Cursor = members.Cursor
		u, err := p.api.GetMembership(ctx, req)
		if err != nil {
			return err
		}
		if err := p.learn(u); err != nil {
			return err
		}
		u.Numberings = nil // members would keep millions of strings
		if err := members.Apply(u); err != nil {
			return err
		}
		applied(u)
		more = u.GetMore()
	}
	return nil
}

// learn takes an update's numberings, and checks that it names nothing which the network does not have.
func (p *overAPI) learn(u *api.MembershipUpdate) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, more := range u.GetNumberings() {
		n := p.numberings[more.GetShard()]
		if n == nil {
			n = &numbering{}
			p.numberings[more.GetShard()] = n
		}
		known := min(len(n.dests)-int(more.GetFirst()), len(more.GetDestinations()))
		for _, name := range more.GetDestinations()[known:] {
			dest, ok := p.destOf[name]
			if !ok {
				return fmt.Errorf("the product tracks %s, which is not in the network", name)
			}
			n.differs = n.differs || int(dest) != len(n.dests)
			n.dests = append(n.dests, dest)
		}
	}
	for _, a := range u.GetAccounts() {
		if _, ok := p.vpOf[a.GetVantagePoint()]; !ok {
			return fmt.Errorf("the product has a vantage point %s, which is not in the network", a.GetVantagePoint())
		}
	}
	return nil
}

// renumber returns a copy of a shard's set in the simulator's numbers. News has brought the shard's numbering.
func (p *overAPI) renumber(shard uint32, set *roaring.Bitmap) *roaring.Bitmap {
	p.mu.RLock()
	defer p.mu.RUnlock()
	n := p.numberings[shard]
	if set.IsEmpty() || !n.differs {
		return set.Clone()
	}
	if size(set) < len(p.dests)/256 {
		out := roaring.New()
		for d := range roaring.Values(set) {
			out.Add(n.dests[d])
		}
		return out
	}
	words := make([]uint64, len(p.dests)/64+1)
	for d := range roaring.Values(set) {
		words[n.dests[d]/64] |= 1 << (n.dests[d] % 64)
	}
	return roaring.FromDense(words, true)
}

func (p *overAPI) states(a *client.Account) States {
	states := States{}
	for state, set := range a.Sets {
		states[ledger.State(state)] = p.renumber(a.Shard, set)
	}
	return states
}

func (p *overAPI) Ledger(ctx context.Context, id event.ID) (Ledger, error) {
	// The leads are read first, so that the accounts are at least as new.
	about, err := p.api.GetEvent(ctx, &api.GetEventRequest{Id: uint64(id)})
	if err != nil {
		return Ledger{}, err
	}
	var members client.Members
	if err := p.follow(ctx, &members, &api.MembershipRequest{EventId: uint64(id), NoNumberings: true}, func(*api.MembershipUpdate) {}); err != nil {
		return Ledger{}, err
	}
	e, tally := members.Events[uint64(id)], about.GetEvent().GetTally()
	if e == nil || about.GetEvent().GetId() != uint64(id) || about.GetEvent().GetRound() != e.Event.GetRound() {
		return Ledger{}, nil // merged or reopened meanwhile
	}
	whole := Ledger{Round: int(e.Event.GetRound()), Paths: map[int]States{}, Missing: int(tally.GetMissing())}
	for _, lead := range about.GetLeads() {
		whole.Leads = append(whole.Leads, addrOf(lead))
	}
	for vp, account := range e.Accounts {
		whole.Paths[p.vpOf[vp]] = p.states(account)
	}
	if since := tally.GetPendingSince(); since != nil && timeOf(about.GetAsOf()).Sub(timeOf(since)) > ledger.Deadline {
		whole.Overdue = int(tally.GetStates()[ledger.Pending.String()])
	}
	return whole, nil
}

func (p *overAPI) Routes(ctx context.Context, id event.ID, paths []Path) ([]Routes, error) {
	req := &api.ListPathsRequest{EventId: uint64(id), Routes: true, PageSize: pageSize}
	place := map[Path]int{}
	for i, path := range paths {
		req.Only = append(req.Only, &api.PathKey{VantagePoint: string(p.vps[path.VP].Name), Destination: p.dests[path.Dest].String()})
		place[path] = i
	}
	routes := make([]Routes, len(paths))
	for {
		page, err := p.api.ListPaths(ctx, req)
		if err != nil {
			return nil, err
		}
		for _, path := range page.GetPaths() {
			if i, ok := place[Path{p.vpOf[path.GetVantagePoint()], p.destOf[path.GetDestination()]}]; ok {
				routes[i] = Routes{routeOf(path.GetOldRoute()), routeOf(path.GetNewRoute()), path.GetNewRoute().GetPredicted()}
			}
		}
		if req.PageToken = page.GetNextPageToken(); req.PageToken == "" {
			return routes, nil
		}
	}
}

func (p *overAPI) History(ctx context.Context, vp int, since route.Time) ([]Change, error) {
	var history []Change
	req := &api.ListChangesRequest{VantagePoint: string(p.vps[vp].Name), Since: timestamppb.New(since.Std()), FirstRoutes: true, PageSize: pageSize}
	for {
		page, err := p.api.ListChanges(ctx, req)
		if err != nil {
			return nil, err
		}
		for _, c := range page.GetChanges() {
			if c.GetRoute().GetMixed() && len(c.GetZones()) == 0 {
				continue // kept for the record, but never the path's route
			}
			change := Change{
				Dest: p.destOf[c.GetDestination()], At: timeOf(c.GetRoute().GetMeasuredAt()), New: *routeOf(c.GetRoute()),
				Decided: c.GetFate() != api.Fate_FATE_PENDING,
			}
			if old := routeOf(c.GetPrevious()); old != nil {
				change.Old = *old
			}
			if c.GetFate() == api.Fate_FATE_IN_EVENT {
				change.Event = event.ID(c.GetEventId())
			}
			history = append(history, change)
		}
		if req.PageToken = page.GetNextPageToken(); req.PageToken == "" {
			return history, nil
		}
	}
}

func (p *overAPI) Through(ctx context.Context, vp int, hops []route.Addr) ([]*roaring.Bitmap, error) {
	sets := make([]*roaring.Bitmap, len(hops))
	for i, hop := range hops {
		filter := &api.PathFilter{VantagePoint: string(p.vps[vp].Name)}
		counts, err := p.api.CountPaths(ctx, &api.ListPathsRequest{Through: hop.String(), Filter: filter, Sets: true})
		if err != nil {
			return nil, err
		}
		sets[i] = roaring.New()
		for _, account := range counts.GetAccounts() {
			for _, set := range account.GetSets() {
				if err := sets[i].UnmarshalBinary(set.GetDestinations()); err != nil {
					return nil, fmt.Errorf("the paths through %s: %w", hop, err)
				}
				sets[i] = p.renumber(account.GetShard(), sets[i])
			}
		}
	}
	return sets, nil
}

func (p *overAPI) Accounted(ctx context.Context, changed Path, at route.Time, vp int) (int, error) {
	counts, err := p.api.CountPaths(ctx, &api.ListPathsRequest{
		ZonesOf: &api.ChangeKey{VantagePoint: string(p.vps[changed.VP].Name), Destination: p.dests[changed.Dest].String(), At: timestamppb.New(at.Std())},
		Filter:  &api.PathFilter{VantagePoint: string(p.vps[vp].Name)},
	})
	return int(counts.GetPaths()), err
}

func timeOf(t *timestamppb.Timestamp) route.Time { return route.TimeOf(t.AsTime()) }

// addrOf reads a hop. Anything but an address counts as silence.
func addrOf(s string) route.Addr {
	if s == "*" {
		return route.Silent // spares making an error
	}
	a, _ := route.ParseAddr(s)
	return a
}

func routeOf(r *api.Route) *route.Route {
	if r == nil {
		return nil
	}
	out := &route.Route{Hops: make([]route.Addr, len(r.GetHops())), Stop: route.Stop(max(r.GetStop(), 1) - 1), Code: uint8(r.GetIcmpCode())}
	for i, hop := range r.GetHops() {
		out.Hops[i] = addrOf(hop)
	}
	return out
}
