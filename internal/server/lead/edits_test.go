package lead

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"changewatch.dev/changewatch/internal/plan"
	"changewatch.dev/changewatch/internal/prober/lease"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/replica/roster"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/codec"
	"changewatch.dev/changewatch/internal/store/edit"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/shard"
	"changewatch.dev/changewatch/internal/store/target"
)

// follower is one of two shards, which takes up the catalog's edits only when the test says.
type follower struct {
	*shard.State
	t       *testing.T
	rows    *shard.MemRows
	catalog *catalog.State
	index   int
	term    probe.Term
	log     [][]byte
	lost    route.Time
	// keepsRemovals is for the entries that have the catalog forget edits.
	keepsRemovals bool
}

func (f *follower) check(err error) {
	if err != nil {
		f.t.Fatal(err)
	}
}

// round restarts the shard, and has a new leader commit one entry.
func (f *follower) round(calls ...*probe.SyncRequest) {
	f.check(f.Checkpoint()(f.rows))
	f.check(f.Load(f.rows))
	f.term++
	l := Unplanned(Config{Plan: plan.Config{Shard: f.index, Shards: 2}, Term: f.term, Lost: f.lost}, f.State, Now{Time: start})
	l.Brief(f.catalog)
	if e := l.Open(Now{start, lease.Mono(1 << 40)}, calls).Entry; e != nil {
		f.commit(e)
	}
	f.catalog.Do(&catalog.Entry{Swap: l.Roll()})
}

func (f *follower) commit(e *shard.Entry) {
	e.Version = roster.LatestVersion
	data, err := codec.Marshal(e)
	f.check(err)
	_, err = f.Apply(data, f.rows)
	f.check(err)
	f.log = append(f.log, data)
}

func (f *follower) catchUp() {
	for len(catalog.EditsAfter(f.catalog.Edits(), f.Edited())) > 0 {
		f.round()
	}
}

func TestANewShardDoesNotOweTheEditsThatAreForgotten(t *testing.T) {
	f := &follower{State: shard.New(), t: t, rows: shard.NewMemRows(), catalog: catalog.New()}
	number := f.catalog.Do(&catalog.Entry{Edit: &edit.Edit{AddVPs: []route.VP{"vp"}}}).Edit
	f.catalog.Do(&catalog.Entry{ForgetEdits: number})
	if f.round(); f.Edited() != number || len(f.VPs()) > 0 {
		t.Errorf("it has come to edit %d of %d, and has %d vantage points", f.Edited(), number, len(f.VPs()))
	}
}

// tracked is what should come of edits that are done at once, and in order.
type tracked struct {
	common  map[route.Addr]bool
	at      map[route.VP]map[route.Addr]bool
	removed map[route.VP]bool
}

func (m tracked) do(e edit.Edit) {
	for _, vp := range e.AddVPs {
		if m.at[vp] == nil || m.removed[vp] && len(m.at[vp]) == 0 {
			m.at[vp] = maps.Clone(m.common)
		}
		m.removed[vp] = false
	}
	for _, vp := range e.RemoveVPs {
		m.at[vp], m.removed[vp] = map[route.Addr]bool{}, true
	}
	change := func(list map[route.Addr]bool, adds bool) {
		for _, dest := range e.Add {
			if adds {
				list[dest] = true
			}
		}
		for _, dest := range e.Remove {
			delete(list, dest)
		}
	}
	for _, vp := range e.VPs {
		if m.at[vp] == nil && slices.ContainsFunc(e.Add, func(dest route.Addr) bool { return !slices.Contains(e.Remove, dest) }) {
			m.at[vp] = map[route.Addr]bool{}
		}
		change(m.at[vp], m.at[vp] != nil)
	}
	if len(e.VPs) == 0 {
		change(m.common, true)
		for vp, list := range m.at {
			change(list, !m.removed[vp])
		}
	}
}

func TestEveryVantagePointEndsWithTheEditsInTheCatalogsOrder(t *testing.T) {
	names := []route.VP{"a", "b", "c", "d"}
	for seed := range uint64(300) {
		r := rand.New(rand.NewPCG(seed, 0))
		vps := func() []route.VP { return []route.VP{names[r.IntN(4)], names[r.IntN(4)]} }
		dests := func() (list []route.Addr) {
			for range r.IntN(4) {
				list = append(list, host(9, byte(1+r.IntN(5))))
			}
			return list
		}
		cat, want := catalog.New(), tracked{map[route.Addr]bool{}, map[route.VP]map[route.Addr]bool{}, map[route.VP]bool{}}
		var shards [2]*follower
		for i := range shards {
			shards[i] = &follower{t: t, catalog: cat, index: i}
			shards[i].State, shards[i].rows = shard.NewInMemory()
		}
		commit := func(e edit.Edit, rules *catalog.RuleChange) {
			cat.Do(&catalog.Entry{Now: start, Edit: &e, Rules: rules})
			want.do(e)
		}
		for step := range 1 + seed%30 {
			switch some := vps(); r.IntN(7) {
			case 0, 1:
				commit(edit.Edit{Add: dests(), Remove: dests()}, nil)
			case 2:
				commit(edit.Edit{VPs: some, Add: dests(), Remove: dests()}, nil)
				// Whether a name or its prober came first is open until the call has been acknowledged.
				shards[0].catchUp()
				shards[1].catchUp()
			case 3:
				commit(edit.Edit{AddVPs: some}, &catalog.RuleChange{VPs: some, Removed: new(false)})
			case 4:
				commit(edit.Edit{RemoveVPs: some}, &catalog.RuleChange{VPs: some, Removed: new(true)})
			case 5: // a prober starts
				vp := some[0]
				shards[shard.Of(vp, 2)].round(new(lease.NewHolder(vp, probe.Process{Nonce: step + 1}, 0).Request(0)))
				if want.at[vp] == nil {
					want.at[vp] = maps.Clone(want.common)
				}
			default:
				shards[r.IntN(2)].round()
			}
		}
		for _, f := range shards {
			f.catchUp()
			for _, name := range names {
				got := map[route.Addr]bool{}
				if vp := f.VP(name); vp != nil {
					for d := range routeset.Dests(vp.Routes.Tracked()) {
						got[f.Table().Addr(d)] = true
					}
				}
				if ours := shard.Of(name, 2) == f.index; ours && !maps.Equal(got, want.at[name]) || !ours && f.VP(name) != nil {
					t.Fatalf("seed %d: in shard %d, %s tracks %v, want %v", seed, f.index, name, got, want.at[name])
				}
			}
		}
	}
}

func (f *follower) tracks(name route.VP) (hosts []byte) {
	for n := range byte(20) {
		if d, ok := f.Table().DestOf(host(9, n)); ok && f.VP(name) != nil && f.VP(name).Routes.Tracked().Contains(uint32(d)) {
			hosts = append(hosts, n)
		}
	}
	return hosts
}

func TestAShardThatHasGoneBackEndsWithTodaysCommonList(t *testing.T) {
	for _, c := range []struct {
		emptied, forgotten bool
		common, own        []byte
	}{
		{true, false, []byte{2, 3, 4, 10}, []byte{4, 11}},
		{true, true, []byte{2, 3, 4, 10}, []byte{4, 11}},
		{false, false, []byte{2, 3, 4, 10}, []byte{4, 11}},
		{false, true, []byte{2, 3, 4, 10}, []byte{4, 11}},
	} {
		f := newFollower(t)
		var last uint64
		commit := func(e edit.Edit) {
			last = f.catalog.Do(&catalog.Entry{Now: start, Edit: &e}).Edit
			f.catchUp()
		}
		commit(edit.Edit{Add: []route.Addr{host(9, 1), host(9, 2), host(9, 3)}})
		f.round(new(lease.NewHolder("a", probe.Process{Nonce: 1}, 0).Request(0)))
		commit(edit.Edit{VPs: []route.VP{"a"}, Add: []route.Addr{host(9, 10)}})
		commit(edit.Edit{VPs: []route.VP{"c"}, Add: []route.Addr{host(9, 11)}})
		old := f.log
		commit(edit.Edit{Add: []route.Addr{host(9, 4)}, Remove: []route.Addr{host(9, 1)}})

		if f.State, f.rows = shard.NewInMemory(); !c.emptied {
			for _, entry := range old {
				_, err := f.Apply(entry, f.rows)
				f.check(err)
			}
		}
		if c.forgotten {
			f.catalog.Do(&catalog.Entry{ForgetEdits: last})
		}
		f.round()
		f.round(new(lease.NewHolder("c", probe.Process{Nonce: 2}, 0).Request(0)))
		if !slices.Equal(f.tracks("a"), c.common) || !slices.Equal(f.tracks("c"), c.own) || c.emptied && f.LostAt() == 0 {
			t.Errorf("%+v: they track %v and %v, and the loss is dated %v", c, f.tracks("a"), f.tracks("c"), f.LostAt())
		}
	}
}

// list has a person, or with a guard the configured list, add hosts, and remove those that are given negated.
func (f *follower) list(e catalog.Entry, vps []route.VP, hosts ...int) {
	e.Now, e.Listing = start, &catalog.Listing{VPs: vps}
	for _, n := range hosts {
		if n > 0 {
			e.Listing.Add = append(e.Listing.Add, target.BareRow(host(9, byte(n))))
		} else {
			e.Listing.Remove = append(e.Listing.Remove, target.BareRow(host(9, byte(-n))))
		}
	}
	f.catalog.Do(&e)
}

var (
	byHand = catalog.Entry{Wants: true}
	byList = catalog.Entry{Wants: true, Guard: catalog.GuardOf(catalog.ListKey, nil)}
)

func (f *follower) imports(vp route.VP, hosts ...byte) {
	e := &shard.Entry{Now: start}
	for _, n := range hosts {
		e.Records = append(e.Records, route.Record{VP: vp, Dest: host(9, n), Trace: route.Trace{Route: route.Route{Hops: []route.Addr{host(9, n)}, Stop: route.Reached}, At: start}})
	}
	f.commit(e)
}

func (f *follower) wantAt(vp route.VP, hosts ...byte) {
	if f.t.Helper(); !slices.Equal(f.tracks(vp), hosts) {
		f.t.Errorf("%s tracks %v, want %v", vp, f.tracks(vp), hosts)
	}
}

func TestAListLeavesThePathsThatWereThereBeforeIt(t *testing.T) {
	f := newFollower(t)
	f.list(catalog.Entry{}, []route.VP{"a"}, 1)
	f.list(catalog.Entry{}, nil, 2)
	f.Do(&shard.Entry{Now: start, Version: roster.FirstVersion, Edits: f.catalog.Edits()}, f.rows)
	f.imports("c", 3, 4)
	// The shard learns of the upgrade and of these in one entry.
	f.list(byList, nil, 1, 3, 4, 5)
	f.list(byHand, nil, -4)
	f.catchUp()
	f.imports("c", 5)
	f.list(byList, nil, 1, 3, 4, 5)
	f.list(byList, nil, -1, -3, -4, -5)
	f.catchUp()
	f.wantAt("a", 1, 2)
	f.wantAt("c", 3)
}

func TestAnEmptiedShardGivesEachVantagePointTheListThatItHad(t *testing.T) {
	for _, forgotten := range []bool{false, true} {
		f := newFollower(t)
		f.list(byHand, nil, 1, 2, 3, 4, 5)
		f.round(new(lease.NewHolder("a", probe.Process{Nonce: 1}, 0).Request(0)))
		f.imports("c", 10)
		f.list(byHand, []route.VP{"a"}, -1)
		f.list(byHand, nil, 6)
		if f.catchUp(); forgotten {
			f.catalog.Do(&catalog.Entry{ForgetEdits: f.Edited()})
		}
		f.State, f.rows = shard.NewInMemory()
		f.list(byHand, nil, 7, -2)
		f.round(new(lease.NewHolder("c", probe.Process{Nonce: 2}, 0).Request(0)))
		f.catchUp()
		f.wantAt("a", 3, 4, 5, 6, 7)
		f.wantAt("c", 6, 7, 10)
	}
}

// newFollower returns the shard that has the vantage points a and c.
func newFollower(t *testing.T) *follower {
	f := &follower{t: t, catalog: catalog.New(), index: shard.Of("a", 2)}
	f.State, f.rows = shard.NewInMemory()
	return f
}

func TestAListThatRepeatsARowGivesItToNobodyNew(t *testing.T) {
	f := newFollower(t)
	f.list(byList, nil, 1)
	f.list(byHand, []route.VP{"a"}, 2)
	f.list(byList, nil, 1)
	f.catchUp()
	f.wantAt("a", 2)
}

func TestAListTakesBackARowThatOneVantagePointHadBeforeTheUpgrade(t *testing.T) {
	f, row := newFollower(t), target.BareRow(host(9, 1))
	row.Labels = map[string]string{"customer": "acme"}
	f.catalog.Do(&catalog.Entry{Now: start, Listing: &catalog.Listing{VPs: []route.VP{"a"}, Add: []target.Row{row}}})
	f.list(byHand, []route.VP{"c"}, 2)
	f.list(byList, nil, 1)
	f.list(byList, nil, -1)
	f.catchUp()
	f.wantAt("a", 1)
	f.wantAt("c", 2)
}

func TestAListThatWasLostWithTheCatalogIsNotRemovedAtALaterLoss(t *testing.T) {
	f := newFollower(t)
	f.list(byHand, nil, 1)
	f.round(new(lease.NewHolder("a", probe.Process{Nonce: 1}, 0).Request(0)))
	f.catalog = catalog.New()
	f.catalog.Do(&catalog.Entry{Now: start + 1000})
	f.round()
	f.list(byHand, nil, 2)
	f.catalog.Do(&catalog.Entry{ForgetEdits: f.catalog.LastEdit()})
	f.round()
	f.wantAt("a", 1, 2)
}

func TestAShardThatHasGoneBackKeepsJustThePathsThatAListDidNotAdd(t *testing.T) {
	for _, c := range []struct{ emptied, forgotten bool }{{false, false}, {false, true}, {true, false}, {true, true}} {
		f, old := newFollower(t), newFollower(t)
		for _, f := range []*follower{f, old} {
			f.list(byList, nil, 1, 2, 3)
			f.round(new(lease.NewHolder("a", probe.Process{Nonce: 1}, 0).Request(0)))
			f.imports("a", 3, 4, 5)
			f.list(byHand, []route.VP{"a"}, 3)
			f.list(byList, nil, 4, 5)
			f.catchUp()
		}
		f.list(byList, nil, -3, -4)
		if f.catchUp(); c.forgotten {
			f.catalog.Do(&catalog.Entry{ForgetEdits: f.Edited()})
		}
		f.list(byList, nil, -2)
		if f.State, f.rows = old.State, old.rows; c.emptied {
			f.State, f.rows = shard.NewInMemory()
		}
		f.catchUp()
		f.list(byList, nil, -5)
		f.catchUp()
		if f.wantAt("a", 1, 3, 4, 5); !c.emptied && f.VP("a").Routes.Unrouted().GetCardinality() != 1 {
			t.Errorf("%+v: it has dropped routes that its copy had", c)
		}
	}
}
