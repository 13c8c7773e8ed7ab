package event_test

import (
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/event"
	"changewatch.dev/changewatch/internal/route"
)

const second = time.Second

var dawn = route.TimeOf(time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC))

// hop returns the address that a name such as "a1" stands for. Its letter is its AS.
func hop(name string) route.Addr {
	if ip, err := netip.ParseAddr(name); err == nil {
		return route.AddrOf(ip)
	}
	return route.AddrOf(netip.AddrFrom4([4]byte{240, 0, name[0], name[1]}))
}

func hops(names string) (all []route.Addr) {
	for name := range strings.FieldsSeq(names) {
		all = append(all, hop(name))
	}
	return all
}

func asOf(a route.Addr) route.ASN {
	if a.Local() {
		return 0
	}
	return route.ASN(a.IP().As4()[2])
}

// routeOf reads a route that ends at its destination, or in the word "dark" or "loop".
func routeOf(text string) route.Route {
	for word, stop := range map[string]route.Stop{"dark": route.Dark, "loop": route.Loop} {
		if rest, ok := strings.CutSuffix(text, word); ok {
			return route.Route{Hops: hops(rest), Stop: stop}
		}
	}
	return route.Route{Hops: hops(text), Stop: route.Reached}
}

// sighting reads a change written as "old route > new route". Its leads are the hops that the path left.
func sighting(vp route.VP, at route.Time, change string) event.Sighting {
	was, is, _ := strings.Cut(change, ">")
	s := event.Sighting{VP: vp, At: at, Old: routeOf(strings.TrimSpace(was)), New: routeOf(is), Wide: true}
	s.Dest = s.Old.Hops[len(s.Old.Hops)-1]
	for _, z := range route.Diff(s.Old, s.New) {
		s.Leads = append(s.Leads, z.Left()...)
	}
	return s
}

// The link into b2 fails, as seen on the way to three origins.
var linkDown = []string{
	"a1 b1 b2 b5 X1 > a1 b1 b3 b4 b5 X1",
	"a2 b1 b2 b5 Y1 > a2 b1 b3 b4 b5 Y1",
	"a3 b1 b2 b6 Z1 > a3 b1 b3 b4 b6 Z1",
}

const elsewhere = "m1 n1 n2 n5 Q1 > m1 n1 n3 n5 Q1"

// desk is a Book with a clock.
type desk struct {
	*testing.T
	*event.Book
	now route.Time
}

func newDesk(t *testing.T) *desk { return &desk{t, event.NewBook(), dawn} }

func (d *desk) wait(span time.Duration) {
	for end := d.now.Add(span); d.now < end; {
		if d.now = d.now.Add(second / 4); d.Due(d.now) {
			d.Tick(d.now)
		}
	}
}

func (d *desk) tell(s event.Sighting) event.ID {
	return d.Absorb(d.now, event.Report{Sightings: []event.Sighting{s}}, asOf)[0]
}

// see reports changes, and returns the event of the last.
func (d *desk) see(changes ...string) (id event.ID) {
	for _, change := range changes {
		id = d.tell(sighting("ams", d.now, change))
	}
	return id
}

// poll reports a shard's count of returned paths.
func (d *desk) poll(id event.ID, shard, paths, back, away int) {
	t := event.Tally{Event: id, Round: d.Get(id).Round, Paths: paths, Back: back, Away: away}
	if back > 0 {
		t.Stirred = d.now
	}
	d.Absorb(d.now, event.Report{Shard: shard, Tallies: []event.Tally{t}}, asOf)
}

// undone returns the link's event, just undone after a minute.
func (d *desk) undone() event.ID {
	d.Helper()
	id := d.see(linkDown...)
	d.wait(time.Minute)
	d.poll(id, 0, 100, 20, 0)
	d.want(id, event.Undone, 1)
	return id
}

func (d *desk) want(id event.ID, status event.Status, round int) {
	d.Helper()
	if e := d.Get(id); e.Status != status || e.Round != round {
		d.Fatalf("event %d is %s in round %d, want %s in round %d", id, e.Status, e.Round, status, round)
	}
}

func (d *desk) live() (n int) {
	for _, e := range d.All() {
		if e.Status.Live() {
			n++
		}
	}
	return n
}

func TestGrouping(t *testing.T) {
	for name, c := range map[string]struct {
		first  []string
		after  time.Duration
		next   string
		events int
	}{
		"the same link to another origin":  {linkDown[:1], 0, linkDown[1], 1},
		"the same link, much later":        {linkDown, 10 * time.Minute, "a4 b1 b2 b7 W1 > a4 b1 b3 b4 b7 W1", 1},
		"another detour, at once":          {linkDown, second, "a4 b1 b2 b7 W1 > a4 b1 b8 b7 W1", 1},
		"one AS border at another place":   {[]string{"a1 b1 X1 > a1 c1 b2 X1"}, second, "a2 b5 Y1 > a2 d1 b6 Y1", 1},
		"nothing in common":                {linkDown, 0, elsewhere, 2},
		"a shared detour hop, much later":  {linkDown, 10 * time.Minute, "m1 b9 b5 W1 > m1 b4 b5 W1", 2},
		"a failure on the detour":          {linkDown, 30 * second, "a1 b1 b3 b4 b5 X1 > a1 b1 b3 b8 b5 X1", 2},
		"a failure behind an earlier loop": {[]string{"a1 b1 b2 c1 d1 X1 > a1 b1 a1 b1 loop", "a1 b1 b2 c1 d1 Y1 > a1 b1 a1 b1 loop"}, 20 * second, "m1 c1 d1 Z1 > m1 c1 e1 Z1", 2},
	} {
		t.Run(name, func(t *testing.T) {
			d := newDesk(t)
			d.see(c.first...)
			d.wait(c.after)
			if d.see(c.next); d.live() != c.events {
				t.Errorf("there are %d events, want %d", d.live(), c.events)
			}
		})
	}
}

// seeAlone reports a change that triage found in no other origin AS.
func (d *desk) seeAlone(change string) event.ID {
	s := sighting("ams", d.now, change)
	s.Wide = false
	return d.tell(s)
}

func TestOneOriginSeenFromTwoSidesIsOneEvent(t *testing.T) {
	d := newDesk(t)
	first := d.seeAlone("a1 b1 X1 > a1 b2 X1")
	if d.wait(second); d.seeAlone("m1 n1 X2 > m1 n2 X2") != first || d.Get(first).Origin != asOf(hop("X1")) {
		t.Errorf("the events are %+v", d.All())
	}
}

// Had the failure joined the earlier event, it would have seemed to begin before it did.
func TestEventOfOneOriginNeverSwallowsAWideOne(t *testing.T) {
	d := newDesk(t)
	lone := d.seeAlone("a1 b1 b2 b9 W1 > a1 b1 b3 b8 W1")
	d.wait(20 * second)
	began := d.now
	if id := d.see(linkDown[0]); id == lone || d.Get(id).Began != began || d.Get(id).Origin != 0 {
		t.Errorf("the failure is %+v", d.Get(id))
	}
}

func TestLikeChangesOfTwoOriginsBecomeOneWideEvent(t *testing.T) {
	d := newDesk(t)
	first := d.seeAlone(linkDown[0])
	wide := d.seeAlone(linkDown[1])
	if d.want(first, event.Merged, 1); d.live() != 1 || d.Get(wide).Origin != 0 {
		t.Errorf("the events are %+v", d.All())
	}
}

func TestBothDirectionsOfALinkAreOneEvent(t *testing.T) {
	d := newDesk(t)
	out := sighting("ams", d.now, linkDown[0])
	in := sighting("bos", d.now, "c1 b6 b7 b0 V1 > c1 b6 b8 b0 V1")
	out.Near, in.Near = hops("b7"), hops("b2")
	if d.tell(out) != d.tell(in) {
		t.Error("changes at each other's routers are two events")
	}
}

func TestPrivateAddressesOfTwoVantagePointsAreUnrelated(t *testing.T) {
	d := newDesk(t)
	ams := d.tell(sighting("ams", d.now, "10.0.0.1 a1 X1 > 10.0.0.2 a1 X1"))
	bos := d.tell(sighting("bos", d.now, "10.0.0.1 m1 Y1 > 10.0.0.2 m1 Y1"))
	if leads := d.Get(ams).Leads; ams == bos || len(leads) != 1 || leads[0].Only != "ams" {
		t.Errorf("the events are %d and %d, and the first has the leads %v", ams, bos, leads)
	}
}

func TestCauseAndSuspectsNarrowToWhatTheChangesShare(t *testing.T) {
	d := newDesk(t)
	id := d.see("a1 b1 b2 b5 b9 X1 > a1 b3 b9 X1")
	for _, change := range []string{"a2 b6 b2 b7 b9 Y1 > a2 b4 b9 Y1", "a3 b8 b2 b9 Z1 > a3 b0 b9 Z1"} {
		s := sighting("ams", d.now, change)
		s.Of, s.Typical = id, true
		d.tell(s)
	}
	e := d.Get(id)
	if len(e.Causes) != 1 || !slices.Equal(e.Causes[0], event.Marks{{Hop: hop("b2")}}) {
		t.Errorf("the causes are %v, want only that %s was left", e.Causes, hop("b2"))
	}
	if len(e.Suspects) > 5 || e.Suspects[0] != hop("b2") {
		t.Errorf("the suspects are %v, want at most five, and %s first", e.Suspects, hop("b2"))
	}
}

func TestBridgeMergesYoungEventsIntoTheLarger(t *testing.T) {
	d := newDesk(t)
	small := d.see("a1 b1 b5 X1 > a1 b3 b5 X1")
	d.wait(second)
	large := d.see("a2 b2 b6 Y1 > a2 b4 b6 Y1")
	d.poll(large, 0, 1000, 0, 0)
	if id := d.see("a3 b1 b2 b7 Z1 > a3 b3 b4 b7 Z1"); id != large || d.Get(small).Into != large {
		t.Fatalf("the bridge went to event %d, and event %d into %d; want both in %d", id, small, d.Get(small).Into, large)
	}
	d.want(small, event.Merged, 1)
	if e := d.Get(large); len(e.Leads) != 2 || e.Began != dawn {
		t.Errorf("it began after %s with the leads %v, want the earlier beginning and the leads of both", e.Began.Sub(dawn), e.Leads)
	}
}

func TestEventFormsOpensSettlesAndIsPruned(t *testing.T) {
	d := newDesk(t)
	id := d.see(linkDown...)
	d.want(id, event.Forming, 1)
	d.poll(id, 0, 1000, 0, 0)
	d.wait(3 * second)
	d.want(id, event.Open, 1)
	d.Prune(d.now)
	d.wait(event.SettleAfter - 4*second)
	d.want(id, event.Open, 1)
	d.wait(second)
	d.want(id, event.Settled, 1)
	if d.Due(d.now.Add(24 * time.Hour)) {
		t.Error("a Book of settled events still wants to be ticked")
	}
	d.Prune(d.now.Add(second))
	if next := d.see(linkDown...); d.Get(id) != nil || next <= id {
		t.Errorf("event %d was pruned, and is now %v; the next is %d", id, d.Get(id), next)
	}
}

func TestUndoNeedsNearlyAllPathsBackAtMostShards(t *testing.T) {
	d := newDesk(t)
	id := d.see(linkDown...)
	d.wait(time.Minute)
	d.poll(id, 0, 900, 0, 0)
	d.poll(id, 1, 100, 20, 0)
	d.want(id, event.Open, 1)
	d.poll(id, 0, 900, 10, 10)
	d.want(id, event.Open, 1)
	d.poll(id, 0, 900, 20, 0)
	d.want(id, event.Undone, 1)
}

func TestFlapReopensTheEventButStragglersAndOldNewsDoNot(t *testing.T) {
	d := newDesk(t)
	id := d.undone()
	d.wait(event.Grace / 2)
	d.see(linkDown...)
	d.wait(time.Minute)
	d.tell(sighting("ams", dawn, linkDown[0]))
	d.want(id, event.Undone, 1)

	d.see(linkDown[1])
	d.want(id, event.Open, 2)
	if e := d.Get(id); e.FirstSeen != dawn || e.Began != d.now || e.Closed != 0 || e.Paths != 0 {
		t.Errorf("the second round is %+v", e)
	}
	d.Absorb(d.now, event.Report{Tallies: []event.Tally{{Event: id, Round: 1, Paths: 100, Back: 20}}}, asOf)
	d.want(id, event.Open, 2)
}

func TestLookalikeOfAnUndoneEventIsAnotherEvent(t *testing.T) {
	d := newDesk(t)
	id := d.undone()
	d.wait(time.Minute)
	s := sighting("ams", d.now, linkDown[0])
	if s.Unlike = id; d.tell(s) == id {
		t.Error("it was taken for the undone event")
	}
	d.want(id, event.Undone, 1)
}

func TestRoundBeginsAfterTheLastOneEnded(t *testing.T) {
	d := newDesk(t)
	id := d.undone()
	closed := d.now
	d.wait(event.Grace)
	d.see(linkDown[0])
	d.tell(sighting("bos", closed.Add(-second), linkDown[1]))
	if began := d.Get(id).Began; began < closed {
		t.Errorf("round 2 began %s before round 1 ended", closed.Sub(began))
	}
}

func TestEventLongUndoneIsNotReopened(t *testing.T) {
	d := newDesk(t)
	id := d.undone()
	d.wait(event.SettleAfter)
	if d.see(linkDown...) == id {
		t.Error("it was reopened")
	}
	d.want(id, event.Undone, 1)
}

func TestWayBackIsNoEvent(t *testing.T) {
	const back = "a1 b1 b3 b4 b5 X1 > a1 b1 b2 b5 X1"
	d := newDesk(t)
	id := d.see(linkDown...)
	d.wait(time.Minute)
	d.see(back)
	d.poll(id, 0, 100, 20, 0)
	d.wait(10 * second)
	if d.see(back); d.live() > 0 {
		t.Errorf("the undo left %d live events", d.live())
	}
}

func TestAResentReportFollowsItsEventThroughAMerge(t *testing.T) {
	d := newDesk(t)
	lone := d.seeAlone("a1 b1 X1 > a1 b2 X1")
	d.poll(lone, 0, 1, 1, 0)
	d.see("a1 b1 X1 > a1 b2 X1")
	d.wait(5 * second)
	s := sighting("ams", d.now, "a1 b2 X1 > a1 b1 X1")
	s.Wide, s.Of = false, lone
	if first, again := d.tell(s), d.tell(s); first != again {
		t.Errorf("the report went to event %d, and then to %d", first, again)
	}
}

func TestAnEventThatRunsIntoAFarLargerOneIsRenewed(t *testing.T) {
	d := newDesk(t)
	id := d.see(linkDown...)
	for range 10 {
		d.poll(id, 0, 50, 0, 0)
		d.wait(2 * second)
	}
	d.poll(id, 0, 100_000, 0, 0)
	d.want(id, event.Merged, 1)
	if heir := d.Get(d.Get(id).Into); heir.Began.Sub(dawn) < 15*second {
		t.Errorf("the large event is dated %v after the small one began", heir.Began.Sub(dawn))
	}
}

func TestASurgeThatComesByStepsIsRenewedToo(t *testing.T) {
	d := newDesk(t)
	id := d.see(linkDown...)
	for _, paths := range []int{50, 50, 50, 400, 400, 3000, 3000, 20_000} {
		d.poll(id, 0, paths, 0, 0)
		d.wait(4 * second)
	}
	d.want(id, event.Merged, 1)
}
