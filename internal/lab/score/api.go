package score

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/RoaringBitmap/roaring/v2"
	"google.golang.org/protobuf/types/known/timestamppb"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/client"
	"changewatch.dev/changewatch/internal/lab/cores"
	"changewatch.dev/changewatch/internal/lab/network"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/ledger"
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
	// events and changed are what News has yet to tell.
	events  []Event
	changed []*api.Account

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
func Over(server API, net *network.Network) Product { return over(server, net) }

// Following is Over for a client that has been following for some time. A new one must first be sent every shard's
// numbering of its destinations, which takes a minute in a large cluster.
func Following(ctx context.Context, server API, net *network.Network) (Product, error) {
	p := over(server, net)
	return p, p.catchUp(ctx)
}

func over(server API, net *network.Network) *overAPI {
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

func (p *overAPI) catchUp(ctx context.Context) error {
	return p.follow(ctx, &p.members, &api.MembershipRequest{States: followed}, func(u *api.MembershipUpdate) {
		p.changed = append(p.changed, u.GetAccounts()...)
		for _, e := range u.GetEvents() {
			told := Event{ID: event.ID(e.GetId()), Round: int(e.GetRound()), Status: statuses[e.GetStatus()], Began: timeOf(e.GetBeganAt()), RepairUnseen: e.GetRepairUnseen()}
			for _, suspect := range e.GetSuspects() {
				told.Suspects = append(told.Suspects, addrOf(suspect.GetAddress()))
			}
			for _, end := range e.GetCause().GetEnds() {
				told.Cause.Ends = append(told.Cause.Ends, addrOf(end.GetAddress()))
			}
			for _, as := range e.GetCause().GetAsns() {
				told.Cause.ASes = append(told.Cause.ASes, route.ASN(as))
			}
			told.Cause.Kind, told.Cause.Sure = event.CauseKind(e.GetCause().GetKind()), e.GetCause().GetSure()
			p.events = append(p.events, told)
		}
	})
}

func (p *overAPI) News(ctx context.Context) ([]Event, []Account, error) {
	err := p.catchUp(ctx)
	events, changed := p.events, p.changed
	p.events, p.changed = nil, nil
	accounts := make([]Account, 0, len(changed))
	var held []*client.Account
	for _, a := range changed {
		if e := p.members.Events[a.GetEventId()]; e != nil && e.Event.GetRound() == a.GetRound() && e.Accounts[a.GetVantagePoint()] != nil {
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

func (p *overAPI) Ledger(ctx context.Context, id event.ID, round int) (Ledger, error) {
	// The leads are read first, so that the accounts are at least as new.
	about, err := p.api.GetEvent(ctx, &api.GetEventRequest{Id: uint64(id), Round: uint32(round)})
	if err != nil {
		return Ledger{}, err
	}
	if about.GetEvent().GetId() != uint64(id) || int(about.GetEvent().GetRound()) != round {
		return Ledger{}, nil // merged meanwhile
	}
	tally := about.GetEvent().GetTally()
	whole := Ledger{Round: round, Missing: int(tally.GetMissing()), Claimed: tally.GetCompleteness(), Partial: tally.GetShardsBehind() > 0}
	for _, lead := range about.GetLeads() {
		whole.Leads = append(whole.Leads, addrOf(lead))
	}
	if whole.Paths, err = p.accounts(ctx, id, round); err != nil || whole.Paths == nil {
		return Ledger{}, err
	}
	if since := tally.GetPendingSince(); since != nil && timeOf(about.GetAsOf()).Sub(timeOf(since)) > ledger.Deadline {
		whole.Overdue = int(tally.GetStates()[ledger.Pending.String()])
	}
	return whole, nil
}

// accounts returns a round's paths, or nil if its event was merged meanwhile.
func (p *overAPI) accounts(ctx context.Context, id event.ID, round int) (map[int]States, error) {
	var members client.Members
	if err := p.follow(ctx, &members, &api.MembershipRequest{EventId: uint64(id), NoNumberings: true}, func(*api.MembershipUpdate) {}); err != nil {
		return nil, err
	}
	e, paths := members.Events[uint64(id)], map[int]States{}
	if e == nil || e.Event.GetStatus() == api.EventStatus_EVENT_STATUS_MERGED {
		return nil, nil
	}
	if int(e.Event.GetRound()) == round {
		for vp, account := range e.Accounts {
			paths[p.vpOf[vp]] = p.states(account)
		}
		return paths, nil
	}
	// Membership follows the latest round alone.
	each := make([]States, len(p.vps))
	err := cores.Try(len(each), func(vp int) (err error) {
		each[vp], err = p.sets(ctx, vp, &api.ListPathsRequest{EventId: uint64(id), Round: uint32(round)})
		return err
	})
	return maps.Collect(slices.All(each)), err
}

// sets returns the paths of a vantage point that a request picks. Outside an event they have the state None.
func (p *overAPI) sets(ctx context.Context, vp int, req *api.ListPathsRequest) (States, error) {
	req.Filter, req.Sets = &api.PathFilter{VantagePoint: string(p.vps[vp].Name)}, true
	counts, err := p.api.CountPaths(ctx, req)
	states := States{}
	for _, account := range counts.GetAccounts() {
		for _, set := range account.GetSets() {
			paths := roaring.New()
			if err := paths.UnmarshalBinary(set.GetDestinations()); err != nil {
				return nil, fmt.Errorf("a set of paths of %s: %w", p.vps[vp].Name, err)
			}
			states[ledger.State(set.GetState())] = p.renumber(account.GetShard(), paths)
		}
	}
	return states, err
}

func (p *overAPI) Routes(ctx context.Context, id event.ID, round int, paths []Path) ([]Routes, error) {
	return listed(ctx, p, &api.ListPathsRequest{EventId: uint64(id), Round: uint32(round)}, paths, func(path *api.Path) Routes {
		return Routes{servedOf(path.GetOldRoute()), servedOf(path.GetNewRoute())}
	})
}

func (p *overAPI) Current(ctx context.Context, paths []Path) ([]Standing, error) {
	return listed(ctx, p, &api.ListPathsRequest{}, paths, func(path *api.Path) Standing {
		return Standing{routeOf(path.GetRoute()), path.GetCurrent(), timeOf(path.GetRoute().GetMeasuredAt()), timeOf(path.GetCheckedAt()), choicesOf(path.GetRoute())}
	})
}

// listed asks for some paths with their routes, and returns what read makes of each, in order.
func listed[T any](ctx context.Context, p *overAPI, req *api.ListPathsRequest, paths []Path, read func(*api.Path) T) ([]T, error) {
	req.Routes, req.PageSize = true, pageSize
	found := make(map[Path]T, len(paths))
	for _, path := range paths {
		req.Only = append(req.Only, &api.PathKey{VantagePoint: string(p.vps[path.VP].Name), Destination: p.dests[path.Dest].String()})
	}
	for more := true; more; more = req.PageToken != "" {
		page, err := p.api.ListPaths(ctx, req)
		if err != nil {
			return nil, err
		}
		for _, path := range page.GetPaths() {
			found[Path{p.vpOf[path.GetVantagePoint()], p.destOf[path.GetDestination()]}] = read(path)
		}
		req.PageToken = page.GetNextPageToken()
	}
	all := make([]T, len(paths))
	for i, path := range paths {
		all[i] = found[path]
	}
	return all, nil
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
				Detail:  len(c.GetZones()) == 0 && c.GetFate() == api.Fate_FATE_UNSPECIFIED,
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
		states, err := p.sets(ctx, vp, &api.ListPathsRequest{Through: hop.String()})
		if err != nil {
			return nil, err
		}
		sets[i] = states.of(ledger.None)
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

func servedOf(r *api.Route) *Served {
	if r == nil {
		return nil
	}
	return &Served{*routeOf(r), r.GetPredicted(), choicesOf(r)}
}

func choicesOf(r *api.Route) (choices map[int][]route.Addr) {
	for _, c := range r.GetChoices() {
		if choices == nil {
			choices = map[int][]route.Addr{}
		}
		for _, hop := range c.GetOthers() {
			choices[int(c.GetTtl())] = append(choices[int(c.GetTtl())], addrOf(hop))
		}
	}
	return choices
}
