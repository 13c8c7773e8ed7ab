package bgpsync

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/asn"
	"changewatch.dev/changewatch/internal/server/listsync"
	"changewatch.dev/changewatch/internal/server/query"
	"changewatch.dev/changewatch/internal/server/wire"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/target"
)

// host is a catalog with no shards. Its writes fail once it has made so many, unless that is negative.
type host struct {
	Host
	t       *testing.T
	cat     *catalog.State
	now     route.Time
	writes  int
	replies map[route.Addr]query.Response
	// before runs ahead of each write.
	before   func()
	disputed netip.Prefix
}

func newHost(t *testing.T) *host {
	return &host{t: t, cat: catalog.New(), now: 1e12, writes: -1, before: func() {}, replies: map[route.Addr]query.Response{}}
}

func (h *host) ReadCatalog(_ context.Context, read func(*catalog.State)) (route.Time, error) {
	read(h.cat)
	return h.now, nil
}

func (h *host) Commit(ctx context.Context, e *catalog.Entry) (*catalog.Outcome, error) {
	if h.before(); h.writes == 0 {
		return nil, errors.New("no quorum")
	}
	h.writes, e.Guard, e.Wants = h.writes-1, listsync.Guard(ctx), true
	out := h.cat.Do(e)
	if out.Overtaken {
		return nil, catalog.ErrOvertaken
	}
	return &out, nil
}

func (h *host) UpdateDestinations(ctx context.Context, req *api.UpdateDestinationsRequest) (*api.Ack, error) {
	var l catalog.Listing
	for _, d := range req.GetAdd() {
		row, _ := wire.ParseDest(d.GetAddress())
		row.Labels = d.GetLabels()
		l.Add = append(l.Add, row)
	}
	for _, text := range req.GetRemove() {
		row, _ := wire.ParseDest(text)
		l.Remove = append(l.Remove, row)
	}
	_, err := h.Commit(ctx, &catalog.Entry{Listing: &l})
	return &api.Ack{}, err
}

func (*host) ListNetworks(context.Context, *api.ListNetworksRequest) (*api.ListNetworksResponse, error) {
	return &api.ListNetworksResponse{Networks: []*api.Network{{Asn: 7, Relation: api.Relation_RELATION_CUSTOMER, Name: "acme"}, {Asn: 8, Relation: api.Relation_RELATION_OWN}}}, nil
}

func (h *host) Disputed(context.Context) (func(netip.Prefix) bool, error) {
	return func(prefix netip.Prefix) bool { return prefix == h.disputed }, nil
}

func (h *host) Replies(context.Context) (map[route.Addr]query.Response, error) { return h.replies, nil }

func addr(tail string) route.Addr { return route.AddrOf(netip.MustParseAddr("198.19." + tail)) }

// try syncs to a table written as "0.0/24=1", for that part of 198.19.0.0/16 and its origin.
func (h *host) try(routes string, req *api.SyncDestinationsRequest) error {
	table := &asn.Table{}
	for word := range strings.FieldsSeq(routes) {
		table.Add(netip.MustParsePrefix("198.19."+word[:len(word)-2]), route.ASN(word[len(word)-1]-'0'))
	}
	_, err := Run(h.t.Context(), h, table, req)
	return err
}

func (h *host) sync(routes string, req *api.SyncDestinationsRequest, want string) {
	h.t.Helper()
	err := h.try(routes, req)
	var all []string
	for _, dest := range h.cat.Common() {
		all = append(all, dest.String()+fmt.Sprint(h.cat.Labels(dest)))
	}
	if got := strings.NewReplacer("198.19.", "", "map[]", "", "map", "").Replace(strings.Join(all, " ")); got != want || err != nil {
		h.t.Fatalf("got %q, want %q: %v", got, want, err)
	}
}

func TestATargetIsOutsideLongerPrefixesAndExclusions(t *testing.T) {
	h := newHost(t)
	h.sync("0.0/22=1", &api.SyncDestinationsRequest{DryRun: true}, "")
	h.sync("0.0/22=1", nil, "0.1")
	const table = "0.0/22=1 0.0/24=7 1.1/32=1 8.0/24=2 9.0/24=2"
	h.cat.Do(&catalog.Entry{Listing: &catalog.Listing{Add: []target.Row{target.BareRow(addr("9.77"))}}})
	h.sync(table, nil, "0.1[customer:acme] 1.2 8.1 9.77")
	h.cat.Do(&catalog.Entry{Rules: &catalog.RuleChange{Exclude: []netip.Prefix{netip.MustParsePrefix("198.19.1.0/24"), netip.MustParsePrefix("198.19.8.0/24")}}})
	h.sync(table, nil, "0.1[customer:acme] 2.1 9.77")
	h.writes = 2 // for its turn, and to wait for the shards
	h.sync(table, nil, "0.1[customer:acme] 2.1 9.77")
}

func TestAnOutageOrAShortTableRemovesNothing(t *testing.T) {
	h := newHost(t)
	h.sync("0.0/24=1 1.0/24=2", nil, "0.1 1.1")
	for _, err := range []error{h.try("0.0/24=1", nil), h.try("", &api.SyncDestinationsRequest{AllowShrink: true})} {
		if connect.CodeOf(err) != connect.CodeFailedPrecondition {
			t.Error("a short table got", err)
		}
	}
	h.sync("0.0/24=1", &api.SyncDestinationsRequest{AllowShrink: true}, "0.1 1.1")
	if h.cat.Origins().Of(addr("1.1")) != 2 {
		t.Error("a withdrawn prefix lost its origin")
	}
	h.now = h.now.Add(defaultKeep)
	h.sync("0.0/24=1", nil, "0.1")
}

func TestTheCapTakesCustomersThenTrafficThenEachOrigin(t *testing.T) {
	h := newHost(t)
	const table = "0.0/24=1 1.0/24=1 2.0/24=2 3.0/24=7"
	h.sync(table, &api.SyncDestinationsRequest{MaxPrefixes: 3}, "0.1 2.1 3.1[customer:acme]")
	traffic := []*api.Traffic{{Prefix: "198.19.1.5", Amount: 2}, {Prefix: "198.19.1.0/25", Amount: 3}, {Prefix: "198.19.2.0/23", Amount: 4}}
	h.sync(table, &api.SyncDestinationsRequest{Traffic: traffic}, "1.1[weight:5] 2.1[weight:2] 3.1[customer:acme weight:2]")
	h.sync(table, nil, "1.1[weight:5] 2.1[weight:2] 3.1[customer:acme weight:2]")
}

func TestASilentTargetStaysUntilAnotherAnswers(t *testing.T) {
	h := newHost(t)
	const table = "0.0/24=1 1.0/24=1"
	h.sync(table, nil, "0.1 1.1")
	h.replies[addr("0.1")], h.replies[addr("1.1")] = query.Ignores, query.OutOfReach
	h.sync(table, nil, "0.1 0.254[weight:0] 1.1")
	h.replies[addr("0.254")] = query.Ignores
	h.sync(table, nil, "0.1 0.2[weight:0] 1.1")
	h.replies[addr("0.2")] = query.Answers
	h.sync(table, nil, "0.2 1.1")
}

func TestASyncThatIsCutShortIsFinishedByTheNext(t *testing.T) {
	for writes := range 6 {
		h, req := newHost(t), &api.SyncDestinationsRequest{Keep: durationpb.New(0)}
		h.sync("0.0/23=1 4.0/24=2", &api.SyncDestinationsRequest{Traffic: []*api.Traffic{{Prefix: "198.19.0.0/23", Amount: 5}}}, "0.1[weight:5] 4.1[weight:0]")
		if h.writes = writes; h.try("0.0/23=1 0.0/24=7", req) == nil {
			t.Fatal("it needed no more writes than", writes)
		}
		h.writes = -1
		h.sync("0.0/23=1 0.0/24=7", req, "0.1[customer:acme] 1.1[weight:5]")
	}
}

func TestASyncUndoesNothingThatWasWrittenMeanwhile(t *testing.T) {
	weighing := func(amount float64) *api.SyncDestinationsRequest {
		return &api.SyncDestinationsRequest{Traffic: []*api.Traffic{{Prefix: "198.19.0.0/24", Amount: amount}}}
	}
	for name, write := range map[string]func(*host) (kept func() bool){
		"origins": func(h *host) func() bool {
			table := &asn.Table{}
			table.Add(netip.MustParsePrefix("198.19.9.0/24"), 9)
			h.cat.Do(&catalog.Entry{Origins: table})
			return func() bool { return h.cat.Origins().Of(addr("9.1")) == 9 }
		},
		"a label": func(h *host) func() bool {
			add := []*api.Destination{{Address: "198.19.0.1/24", Labels: map[string]string{"tier": "gold"}}}
			_, err := h.UpdateDestinations(t.Context(), &api.UpdateDestinationsRequest{Add: add})
			return func() bool { return err == nil && h.cat.Labels(addr("0.1"))["tier"] == "gold" }
		},
		"a sync": func(h *host) func() bool {
			h.sync("0.0/24=3", weighing(1), "0.1[weight:1]")
			return func() bool { return h.cat.Origins().Of(addr("0.1")) == 3 && h.cat.Labels(addr("0.1"))["weight"] == "1" }
		},
	} {
		for nth := 1; ; nth++ {
			h, made := newHost(t), 0
			var kept func() bool
			h.sync("0.0/24=1", weighing(1), "0.1[weight:1]")
			h.before = func() {
				if made++; made == nth {
					kept = write(h)
				}
			}
			err := h.try("0.0/24=2", weighing(2))
			if kept == nil {
				break
			}
			// One that has yet to write anything may count as the later sync.
			later := name == "a sync" && nth == 1 && err == nil
			if !kept() && !later || err != nil && connect.CodeOf(err) != connect.CodeUnavailable {
				t.Errorf("%s before write %d: kept is %v, and the sync got %v", name, nth, kept(), err)
			}
		}
	}
}

func TestASyncTakesOffOnlyItsOwnLabels(t *testing.T) {
	h := newHost(t)
	h.sync("0.0/24=7 1.0/24=7", nil, "0.1[customer:acme] 1.1[customer:acme]")
	_, _ = h.UpdateDestinations(t.Context(), &api.UpdateDestinationsRequest{Add: []*api.Destination{{Address: "198.19.1.1/32", Labels: map[string]string{"customer": "mine"}}}})
	h.sync("0.0/24=1 1.0/24=1", nil, "0.1 1.1[customer:mine]")
}

func TestASyncWithNothingToDoStillWaitsForTheShards(t *testing.T) {
	h := newHost(t)
	h.sync("0.0/24=1", nil, "0.1")
	before := h.cat.LastEdit()
	if h.sync("0.0/24=1", nil, "0.1"); h.cat.LastEdit() == before {
		t.Error("it made no edit to wait for")
	}
}

func TestAPrefixIsLeftOutWhileEveryVantagePointHasAnAddressOfItByName(t *testing.T) {
	h := newHost(t)
	name := func(vp route.VP, removed bool) {
		h.cat.Do(&catalog.Entry{Wants: true, Rules: &catalog.RuleChange{VPs: []route.VP{vp}, Removed: &removed}})
	}
	for _, vp := range []route.VP{"ams", "fra"} {
		name(vp, false)
		h.cat.Do(&catalog.Entry{Wants: true, Listing: &catalog.Listing{VPs: []route.VP{vp}, Add: []target.Row{target.BareRow(addr("4.77"))}}})
	}
	const table = "4.0/24=1 5.0/24=2"
	h.sync(table, nil, "5.1")
	name("lon", false)
	h.sync(table, nil, "4.1 5.1")
	name("lon", true)
	h.sync(table, nil, "5.1")
}

func TestAnAddressAddedByHandGetsItsCustomersLabel(t *testing.T) {
	h := newHost(t)
	const table = "0.0/24=7 1.0/24=1"
	h.sync(table, nil, "0.1[customer:acme] 1.1")
	h.cat.Do(&catalog.Entry{Wants: true, Listing: &catalog.Listing{Add: []target.Row{target.BareRow(addr("0.77")), target.BareRow(addr("1.77"))}}})
	h.replies[addr("0.77")] = query.Ignores
	for range 2 {
		h.sync(table, nil, "0.77[customer:acme] 1.77")
	}
	h.sync("0.0/24=2 1.0/24=1", nil, "0.77 1.77")
	h.sync(table, nil, "0.77[customer:acme] 1.77")
	h.cat.Do(&catalog.Entry{Wants: true, Listing: &catalog.Listing{Remove: []target.Row{target.BareRow(addr("0.77"))}}})
	h.sync(table, nil, "0.1[customer:acme] 1.77")
}

func TestASummaryCountsEachPrefixOfTheTableOnce(t *testing.T) {
	h := newHost(t)
	h.sync("0.0/24=1 1.0/24=1", nil, "0.1 1.1")
	h.cat.Do(&catalog.Entry{Wants: true, Listing: &catalog.Listing{Add: []target.Row{target.BareRow(addr("1.77"))}}})
	table := &asn.Table{}
	table.Add(netip.MustParsePrefix("198.19.0.0/24"), 1)
	s, err := Run(t.Context(), h, table, &api.SyncDestinationsRequest{AllowShrink: true})
	if err != nil || s.GetTracked()-s.GetWithdrawn()+s.GetByHand() != s.GetInTable() || s.GetRemoved() != 1 {
		t.Errorf("got %v and %v", s, err)
	}
}
