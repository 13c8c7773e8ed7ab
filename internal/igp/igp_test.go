package igp

import (
	"fmt"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/ports"
	"changewatch.dev/changewatch/internal/store/codec"
	"changewatch.dev/changewatch/internal/store/event"
)

const start = route.Time(1_800_000_000_000)

// Routers are letters. port("ab") is a's address on its link to b, and port("a") its loopback.
func port(ends string) route.Addr {
	text := fmt.Sprint("203.0.113.", ends[0])
	if len(ends) > 1 {
		text = fmt.Sprintf("198.%d.%d.%d", min(ends[0], ends[1]), max(ends[0], ends[1]), map[bool]int{true: 1, false: 2}[ends[0] < ends[1]])
	}
	addr, _ := route.ParseAddr(text)
	return addr
}

func step(from, to string) route.Step { return route.Step{From: port(from), To: port(to)} }

// database reads links such as "ab", or "ab=20" if its metric is not 10.
func database(links string) Database {
	db := Database{}
	for link := range strings.FieldsSeq(links) {
		metric, err := strconv.Atoi(link[min(3, len(link)):])
		if err != nil {
			metric = 10
		}
		for _, ends := range []string{link[:2], link[1:2] + link[:1]} {
			n := db.Node(ends[:1])
			n.Addrs, n.Adjacencies = []route.Addr{port(ends[:1])}, append(n.Adjacencies, Adjacency{To: ends[1:], Addr: port(ends), Metric: uint32(metric)})
		}
	}
	return db
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// topology keeps some more routers, with no links.
func topology(links string, lone ...string) Topology {
	db := database(links)
	for _, id := range lone {
		db.Node(id).Addrs = []route.Addr{port(id)}
	}
	return must(db.Topology())
}

func mapOf(t Topology) *Map { return NewMap(Record{Topology: t}, ports.Inventory{}) }

func same(t *testing.T, what string, got any, want string) {
	t.Helper()
	if fmt.Sprint(got) != want {
		t.Errorf("%s: got %v, want %s", what, got, want)
	}
}

func between(m *Map, s route.Step) (hops []string) {
	for _, hop := range m.Between(s) {
		hops = append(hops, fmt.Sprintf("%s %.2f", hop.Router, hop.Share))
	}
	return hops
}

// core has two equal ways from a to z, which meet at y, and a longer one by x.
const core = "ap aq py qy yz ax=30 xz=30"

func TestHiddenHopsAreOnTheShortestWaysThatEndAsTheStepDoes(t *testing.T) {
	m := mapOf(topology(core))
	same(t, "to a loopback", between(m, step("a", "z")), "[p 0.50 q 0.50 y 1.00]")
	same(t, "to a port", between(m, step("a", "yq")), "[q 1.00]")
	for s, want := range map[route.Step]Fit{
		step("a", "pa"): Direct, step("a", "zy"): Hidden, step("a", "zx"): Contradicted, step("n", "zy"): Unplaced, step("a", "n"): Outside, step("n", "a"): Outside,
	} {
		same(t, fmt.Sprint(s), m.Fit(s), fmt.Sprint(want))
	}
	overloaded := database(core)
	overloaded["y"].NoTransit, overloaded["a"].NoTransit = true, true
	same(t, "round an overloaded router", between(mapOf(must(overloaded.Topology())), step("a", "z")), "[x 1.00]")
}

func TestAPlaceIsCrossedByTheShareOfTheWaysThatHaveIt(t *testing.T) {
	m, steps := mapOf(topology(core)), Steps{step("a", "z"): 1}
	for names, want := range map[string]float32{"y": 1, "p": 0.5, "x": 0, "y z": 1, "z y": 1, "q y": 0.5} {
		spot, _ := m.Named(strings.Fields(names)...)
		same(t, names, m.Crossings(steps, spot).Share(step("a", "z")), fmt.Sprint(want))
	}
	same(t, "both branches", m.Crossings(steps, m.At([]route.Addr{port("yp"), port("yq")})).Share(step("a", "z")), "1")
	same(t, "the other direction", m.Crossings(steps, m.At([]route.Addr{port("py")})), "[]")
}

func TestTheInventoryGivesLinksTheirAddresses(t *testing.T) {
	db, inv := database("ap pz"), ports.Inventory{Ports: map[route.Addr]ports.Port{}, Bits: map[route.Addr]int{}}
	for id, n := range db {
		n.Name, n.Addrs = id+"-core.example.net", nil
		for i := range n.Adjacencies {
			n.Adjacencies[i].Addr = route.Silent
		}
	}
	list := func(name string, all ...string) {
		for _, ends := range all {
			inv.Ports[port(ends)], inv.Bits[port(ends)] = ports.Port{Router: ends[:1] + "-core", Name: name}, 30
		}
	}
	fit := func(s route.Step) Fit { return NewMap(Record{Topology: must(db.Topology())}, inv).Fit(s) }
	list("et1", "ap", "pa", "pz", "zp", "az", "za")
	same(t, "a link", fit(step("ap", "pa")), fmt.Sprint(Direct))
	same(t, "a hidden router", fit(step("ap", "zp")), fmt.Sprint(Hidden))
	same(t, "a link that the topology lacks", fit(step("ap", "za")), fmt.Sprint(Contradicted))
	list("Tunnel1", "az", "za")
	same(t, "a tunnel", fit(step("ap", "za")), fmt.Sprint(Hidden))
}

func gone(r Record) (links []string) {
	for _, d := range r.Gone {
		links = append(links, d.Link.A.Router+d.Link.B.Router)
	}
	return links
}

func TestALinkHasLeftOnlyIfThatCannotBeTheFeedsDoing(t *testing.T) {
	const all = "ab bc ca cd de ec bf fa"
	for _, c := range []struct {
		what  string
		next  Topology
		by    Witness
		wants string
	}{
		{"a link", topology("ab bc cd de ec bf fa"), Dump, "[ac]"},
		{"the first after a stale one", topology("ab bc cd de ec bf fa"), FirstTable, "[ac]"},
		{"a router", topology("ab bc ca cd de ec"), Dump, "[af bf]"},
		{"an area", topology("ab bc ca bf fa"), Dump, "[]"},
		{"two routers that a speaker withdraws", topology("ab bc ca bf fa"), Withdrawals, "[cd ce]"},
	} {
		same(t, c.what, gone(must(Record{Topology: topology(all)}.With(c.next, c.by, start, start))), c.wants)
	}
	if _, err := (Record{Topology: topology(all)}).With(topology("ab bc"), Withdrawals, start, start); err == nil {
		t.Error("a quarter of the network passes for the whole")
	}
	bare := topology(all)
	for i := range bare.Links {
		bare.Links[i].A.Addr, bare.Links[i].B.Addr = route.Silent, route.Silent
	}
	same(t, "links that lose their addresses", gone(must(Record{Topology: topology(all)}.With(bare, Dump, start, start))), "[]")
}

func TestADatabaseThatLacksANeighbourIsPartial(t *testing.T) {
	db := database("ab bc cd")
	delete(db, "d")
	if _, err := db.Topology(); err == nil || !strings.Contains(err.Error(), "partial") {
		t.Errorf("got %v", err)
	}
	db["c"].Adjacencies = db["c"].Adjacencies[:1]
	db.Node("x").Adjacencies = []Adjacency{{To: "y"}, {To: "a"}}
	same(t, "the links beside a dead router's word", len(must(db.Topology()).Links), "2")
}

func TestALANOfTooManyRoutersIsRefused(t *testing.T) {
	db := Database{"lan": {LAN: true}}
	for i := range 300 {
		db.Node(fmt.Sprint(i)).Adjacencies, db["lan"].Adjacencies = []Adjacency{{To: "lan"}}, append(db["lan"].Adjacencies, Adjacency{To: fmt.Sprint(i)})
	}
	_, err := db.Topology()
	same(t, "the error", err, ErrTooLarge.Error())
}

// court follows a topology as the catalog's leader does.
type court struct {
	Record
	book  *event.Book
	steps Steps
	now   route.Time
	// detours may be dropped at any time at which nothing is amiss but what events tell.
	detours Detours
}

func newCourt(links string, steps Steps) *court {
	return &court{Record{Topology: topology(links)}, event.NewBook(0, 0, nil), steps, start, Detours{}}
}

func (c *court) becomes(t Topology) {
	c.Record = must(c.With(t, Dump, c.now, c.now))
}

// after lets time pass, and returns the events.
func (c *court) after(d time.Duration) (events []string) {
	m := NewMap(c.Record, ports.Inventory{})
	for end, look := c.now.Add(d), c.now; c.now < end; c.now = c.now.Add(time.Second) {
		if c.now >= look {
			c.detours.Look(m, c.now, c.steps, true, c.book.Pick(func(e *event.Event) bool { return e.Status.Live() }))
			look = c.now.Add(10 * time.Second)
		}
		id := c.book.LastID()
		docket := c.detours.Docket(m, c.now, c.steps)
		c.book.Put(docket.Decide(c.now, c.book.All(), func() event.ID { id++; return id })...)
	}
	for _, e := range c.book.All() {
		events = append(events, fmt.Sprint(e.ID, ".", e.Round, " ", e.Status, " ", e.Cause.Kind, " ", e.Paths))
	}
	return events
}

func TestALinksEventLastsUntilItIsBack(t *testing.T) {
	const rest = "bp pz aq=20 bq=20 qz"
	c := newCourt("ap "+rest, Steps{step("a", "z"): 100, step("b", "z"): 7})
	c.becomes(topology(rest))
	c.after(2 * time.Second)
	c.becomes(topology("ap " + rest))
	same(t, "after a blip", c.after(time.Minute), "[]")
	c.becomes(topology(rest))
	same(t, "while it is gone", c.after(time.Hour), "[1.1 open link 100]")
	c.becomes(topology("ap " + rest))
	same(t, "once it is back", c.after(time.Minute), "[1.1 undone link 100]")
	c.becomes(topology(rest))
	same(t, "gone again", c.after(time.Minute), "[1.2 open link 100]")
	c.now = c.now.Add(event.HomeKeptFor)
	same(t, "after a day", c.after(time.Minute), "[1.2 settled link 100]")
}

func TestALinkThatComesAndGoesBetweenTwoDocketsKeepsItsEventOpen(t *testing.T) {
	const rest = "pz aq=20 qz"
	c := newCourt("ap "+rest, Steps{step("a", "z"): 100})
	c.becomes(topology(rest))
	for range 3 {
		same(t, "while it is gone", c.after(time.Minute), "[1.1 open link 100]")
		c.becomes(topology("ap " + rest))
		c.becomes(topology(rest))
	}
	c.after(time.Minute)
	c.becomes(topology("ap " + rest))
	same(t, "once it is back", c.after(time.Minute), "[1.1 undone link 100]")
}

func TestWhatAFirstTableLacksIsAnEventOnlyIfThatLasts(t *testing.T) {
	const rest = "pz aq=20 qz"
	c := newCourt("ap "+rest, Steps{step("a", "z"): 100})
	c.Record = must(c.With(topology(rest), FirstTable, c.now, c.now))
	c.after(25 * time.Second)
	c.becomes(topology("ap " + rest))
	same(t, "after a slow start", c.after(time.Minute), "[]")
	c.Record = must(c.With(topology(rest), FirstTable, c.now, c.now))
	same(t, "after a failure between two sessions", c.after(time.Minute), "[1.1 open link 100]")
}

func TestAHoleIsPlacedByTheWaysOfItsTime(t *testing.T) {
	all := Steps{step("a", "z"): 100}
	m := NewMap(must(Record{Topology: topology("ap pz aq=20 qz")}.With(topology("ap aq=20 qz"), Dump, start, start)), ports.Inventory{})
	same(t, "its router", m.NameOf(m.AsOf(start-1).Holes(all, 100, all)[0].Cause.Ends[0]), "p")
}

func TestARoutersLinksAreOneEvent(t *testing.T) {
	const rest = "aq=20 bq=20 qz"
	c := newCourt("ap bp pz "+rest, Steps{step("a", "z"): 100, step("b", "z"): 7})
	c.becomes(topology("bp pz " + rest))
	c.after(2 * time.Second)
	c.becomes(topology(rest, "p"))
	same(t, "while it is dead", c.after(time.Minute), "[1.1 open router 107]")
	c.becomes(topology("ap " + rest))
	c.after(10 * time.Second)
	c.becomes(topology("ap pz " + rest))
	same(t, "once it is back but for one link", c.after(time.Minute), "[1.1 undone router 107 2.1 open link 7]")
	c.becomes(topology("ap " + rest))
	same(t, "when another fails again", c.after(time.Minute), "[1.1 undone router 107 2.1 open link 7 3.1 open link 100]")
}

func TestOneLinksRepairLeavesAnothersEventAlone(t *testing.T) {
	const rest = "pz aq=20 bq=20 qz"
	c := newCourt("ap bp "+rest, Steps{step("a", "z"): 100, step("b", "z"): 7})
	c.becomes(topology(rest))
	c.after(time.Minute)
	c.becomes(topology("ap " + rest))
	same(t, "the events", c.after(time.Minute), "[1.1 undone link 100 2.1 open link 7]")
}

func TestALossThatTracesShowIsLeftToProbesAndExplainsTheirEvent(t *testing.T) {
	const rest = "pz aq=20 qz"
	steps := Steps{step("a", "zp"): 100}
	c := newCourt("ap "+rest, steps)
	c.becomes(topology(rest))
	same(t, "events", c.after(time.Minute), "[]")
	loss := NewMap(c.Record, ports.Inventory{}).Losses(c.now)[0]
	looks := loss.Looks(steps)
	same(t, "where probes look", looks, fmt.Sprint([]route.Addr{port("zp")}))
	by := func(hop string) route.Route { return route.Route{Hops: []route.Addr{port("a"), port(hop)}} }
	e := &event.Event{Began: start.Add(-time.Second), Example: event.Sighting{Old: by("zp"), New: by("zq")}}
	same(t, "it explains their event", loss.Explains(e), "true")
	same(t, "and an earlier one", loss.Explains(&event.Event{Began: start.Add(-time.Hour), Example: e.Example}), "false")
	same(t, "and another place's", loss.Explains(&event.Event{Began: e.Began, Example: event.Sighting{Old: by("zq"), New: by("zp")}}), "false")
}

func TestAHoleIsWhereItsPathsMeetAndFewestOthersPass(t *testing.T) {
	m, all := mapOf(topology("ap bp pz")), Steps{step("a", "z"): 100, step("b", "z"): 200}
	same(t, "when both are cut off", m.Holes(all, 300, all)[0].Cause, fmt.Sprint(routerCause(&m.routers[m.routerOf[port("p")]])))
	if ends := m.Holes(Steps{step("a", "z"): 100}, 100, all)[0].Cause.Ends; !slices.Equal(ends, []route.Addr{port("ap"), port("pa")}) {
		t.Errorf("when one is: %v", ends)
	}
}

// BenchmarkLargestTopology draws the map of a torus at the limits, and finds the paths through one router among 10,000 steps from 500.
func BenchmarkLargestTopology(b *testing.B) {
	db, steps := Database{}, Steps{}
	loopback := func(i int) route.Addr { return must(route.ParseAddr(fmt.Sprint("198.18.", i/256, ".", i%256))) }
	for i := range MostRouters {
		n := db.Node(fmt.Sprint(i))
		n.Addrs = []route.Addr{loopback(i)}
		for _, apart := range []int{1, 7, 71, 500} {
			for _, j := range []int{(i + apart) % MostRouters, (i + MostRouters - apart) % MostRouters} {
				n.Adjacencies = append(n.Adjacencies, Adjacency{To: fmt.Sprint(j), Metric: uint32(10 + (i+j)%13)})
			}
		}
	}
	for i := range 10_000 {
		steps[route.Step{From: loopback(i % 500 * 10), To: loopback(i / 500 * 249)}] = 1
	}
	t := must(db.Topology())
	for b.Loop() {
		m := mapOf(t)
		spot, _ := m.Named("0")
		m.Crossings(steps, spot)
	}
}

func TestTheLastReleaseReadsARecordWithLanes(t *testing.T) {
	r := must(Record{Topology: topology(core)}.With(topology("ap aq py qy yz ax=30"), Dump, start, start))
	r.Links[0].Lanes, r.Gone[0].Link.Lanes, r.Routers[0].Area = []Lane{{Area: Level1}}, []Lane{{Area: Level2, Six: true}}, Level1
	var again Record
	var old struct {
		Links [][2][3]any `cbor:"2,keyasint"`
	}
	data := must(codec.Marshal(r))
	if codec.Unmarshal(data, &again) != nil || !reflect.DeepEqual(again, r) || codec.Unmarshal(data, &old) != nil || len(old.Links) != len(r.Links) {
		t.Errorf("it is read as %v, and was as %v", again, old)
	}
}
