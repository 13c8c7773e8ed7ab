package alert

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert/digest"
	"changewatch.dev/changewatch/internal/cli/show"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/wire"
)

// A site whose gateway is dead makes no event, since nothing can be measured there. journal/bugs/dead-gateway-no-alert.md has the reasons.

const (
	// UnheardFor lets a prober restart, or find another server, without a page.
	UnheardFor = time.Minute
	// HeardFor is longer than a new prober takes to find that its gateway is dead.
	HeardFor = 25 * time.Second
	// unheardTogether is how far apart the probers that one fault silences may be found so.
	unheardTogether = 15 * time.Second
	// realigning is how long a shard that has lost its data may take to have its vantage points again, and to say what it lost.
	realigning = 20 * time.Second
)

// Caller is a vantage point that should be probing. It is online if its prober is heard, and can measure.
// One that was never heard raises no alert. It does hold one, since its shard must then have lost its data.
type Caller struct {
	*api.VantagePoint
	// Since is when it was first found online, or not, as it is now. It leaves out the time between two leaders.
	Since route.Time
	// Before is the Since before that, or zero.
	Before route.Time
	// Weight is the most that its paths can weigh.
	Weight float64
	// Excused says that a window allows it to be cut off.
	Excused bool
}

// RollCall lacks the vantage points of silent shards, and those that are paused or have no paths.
type RollCall []Caller

// Standing is for how long a vantage point has been found silent, or online again, so that the next leader counts on from there.
type Standing struct {
	_      struct{} `cbor:",toarray"`
	Online bool
	For    time.Duration
	// At is when that was so, and Heard when the shard had last heard it.
	At, Heard route.Time
}

// FoundSince returns a Caller's Since for a leader that has just found it as it is.
// No prober can be heard while the servers are down, so a long break starts the count again, unless that was complete.
func (s *State) FoundSince(vp *api.VantagePoint, now route.Time) route.Time {
	was, known := s.Standings[vp.GetName()]
	stillSilent := !was.Online && was.For >= UnheardFor && was.Heard == wire.Time(vp.GetHeardAt())
	if known && was.Online == vp.GetOnline() && (now.Sub(was.At) < UnheardFor || stillSilent) {
		return now.Add(-was.For)
	}
	return now
}

// noteStandings stores them while their time still matters.
func (s *State) noteStandings(look *Look) {
	const every = 5 * time.Second
	next := map[string]Standing{}
	if look.Partial {
		maps.Copy(next, s.Standings)
	}
	for _, c := range look.RollCall {
		is := Standing{Online: c.GetOnline(), For: look.At.Sub(c.Since), At: look.At, Heard: wire.Time(c.GetHeardAt())}
		was, known := s.Standings[c.GetName()]
		complete := !was.Online && was.For >= UnheardFor && was.Heard == is.Heard
		switch told := slices.ContainsFunc(s.Alerts, func(a *Alert) bool { return a.Closed == 0 && a.isAbout(c) }); {
		case !told && (is.Online || is.Heard == 0 || is.For < every):
			delete(next, c.GetName())
		case known && was.Online == is.Online && (complete || look.At.Sub(was.At) < every):
			next[c.GetName()] = was
		default:
			next[c.GetName()] = is
		}
	}
	s.Standings = next
}

// judgeUnheard has one alert fire for the vantage points that fell silent together, and that a rule counts. Those that have one already count too.
func (s *State) judgeUnheard(cfg Config, look *Look) {
	silent := look.RollCall.those(func(c Caller) bool {
		return !c.GetOnline() && c.GetHeardAt() != nil && !c.Excused && look.At.Sub(c.Since) >= UnheardFor-unheardTogether
	})
	if !look.Mixed {
		defer s.noteStandings(look)
	}
	untold := silent
	for _, a := range s.Alerts {
		if len(a.Unheard) > 0 && a.Closed == 0 {
			own := silent.those(a.isAbout)
			s.widen(cfg, look.At, a, own.rules(cfg, look, own), a.Description.Is)
			s.followUnheard(cfg, look, a)
			untold = untold.those(func(c Caller) bool { return !slices.Contains(own, c) })
		}
	}
	untold = untold.those(func(c Caller) bool { return len(RollCall{c}.rules(cfg, look, silent)) > 0 })
	if len(untold) == 0 {
		s.sumUnheard(cfg, look, silent)
	} else if slices.ContainsFunc(untold, func(c Caller) bool { return look.At.Sub(c.Since) >= UnheardFor }) {
		a := &Alert{ID: s.freeID(look.At), Opened: look.At}
		a.describeUnheard(look.At, untold)
		s.Alerts = append(s.Alerts, a)
		s.widen(cfg, look.At, a, untold.rules(cfg, look, silent), a.Description.Is)
	}
}

// sumUnheard gives a rule that only the vantage points of several alerts match together to the first of those.
func (s *State) sumUnheard(cfg Config, look *Look, silent RollCall) {
	firing := slices.DeleteFunc(slices.Clone(s.Alerts), func(a *Alert) bool { return len(a.Unheard) == 0 || a.Closed != 0 })
	for _, a := range firing {
		rules := slices.DeleteFunc(silent.those(a.isAbout).rules(cfg, look, silent), func(rule string) bool {
			return slices.ContainsFunc(firing, func(a *Alert) bool { return a.firesUnder(rule) })
		})
		s.widen(cfg, look.At, a, rules, a.Description.Is)
	}
}

func (a *Alert) isAbout(c Caller) bool { return slices.Contains(a.Unheard, c.GetName()) }

func (cs RollCall) those(keep func(Caller) bool) RollCall {
	return slices.DeleteFunc(slices.Clone(cs), func(c Caller) bool { return !keep(c) })
}

// rules returns those that count any of them, and that all of some vantage points match together.
func (cs RollCall) rules(cfg Config, look *Look, all RollCall) (names []string) {
	for _, rule := range cfg.InForce() {
		if rule.mindsSites() && cs.extent(rule, look).Paths > 0 && rule.Matches(all.extent(rule, look)) {
			names = append(names, rule.Name)
		}
	}
	return names
}

// followUnheard lets go of each vantage point once it has been heard for the hold, so that it can page again.
func (s *State) followUnheard(cfg Config, look *Look, a *Alert) {
	left := slices.DeleteFunc(slices.Clone(look.RollCall), func(c Caller) bool {
		return !slices.Contains(a.Unheard, c.GetName()) || c.GetOnline() && look.At.Sub(c.Since) >= max(cfg.hold(), HeardFor)
	})
	switch absent := len(look.RollCall.those(a.isAbout)) < len(a.Unheard); {
	case len(left) == len(a.Unheard) || a.justSilent(look) || absent && look.At.Sub(look.Resumed) < realigning:
	case len(left) == 0:
		s.close(cfg, look.At, a)
	default:
		a.describeUnheard(look.At, left)
		s.tell(cfg, look.At, a, api.NoticeKind_NOTICE_KIND_UPDATED, a.To)
	}
}

// mindsSites reports whether a rule is about outages, and not just those of some destinations or neighbours. A prober may only be down.
func (r Rule) mindsSites() bool {
	return r.MinUnreachable > 0 && r.Prefix == "" && r.AS == 0 && len(r.Labels)+len(r.Neighbours) == 0 && (len(r.Where) == 0 || slices.Contains(r.Where, "inside"))
}

// extent takes all their paths for unreachable.
func (cs RollCall) extent(r Rule, look *Look) Extent {
	x := Extent{Tracked: look.Tracked[r.Name]}
	for _, c := range cs {
		if (r.VantagePoint == "" || r.VantagePoint == c.GetName()) && wire.HasLabels(c.GetLabels(), r.VantagePointLabels) {
			x.Paths, x.UnreachableWeight = x.Paths+c.GetPaths(), x.UnreachableWeight+c.Weight
		}
	}
	x.Unreachable = x.Paths
	return x
}

// describeUnheard gives it all that the description of an event has, since receivers' templates count on that.
func (a *Alert) describeUnheard(now route.Time, callers RollCall) {
	d, began := &api.Description{AsOf: wire.Stamp(now), All: &api.Impact{}}, route.Time(0)
	a.Unheard, a.Shards = nil, nil
	for _, c := range callers {
		a.Unheard, began = append(a.Unheard, c.GetName()), max(began, wire.Time(c.GetHeardAt()))
		a.addShards([]int{int(c.GetShard())})
		d.VantagePoints = append(d.VantagePoints, &api.Impact{Name: c.GetName(), Paths: c.GetPaths(), Unreachable: c.GetPaths()})
		d.All.Paths += c.GetPaths()
	}
	d.All.Unreachable = d.GetAll().GetPaths()
	d.Event = &api.Event{
		FirstSeen: wire.Stamp(began), BeganAt: wire.Stamp(began), OpenedAt: wire.Stamp(a.Opened), Effect: digest.Effect(0, d.GetAll(), 0),
		Tally: &api.Tally{VantagePoints: uint32(len(callers))},
	}
	a.describe(d)
}

func (a *Alert) unheardSummary() string {
	const named = 5
	who := "Vantage point " + a.Unheard[0]
	if n := len(a.Unheard); n > named {
		who = fmt.Sprintf("Each of %d vantage points", n)
	} else if n > 1 {
		who = "Each of the vantage points " + strings.Join(a.Unheard, ", ")
	}
	if a.Closed != 0 {
		return who + " is probing again, or is no longer meant to"
	}
	d := a.Description.Is
	return fmt.Sprintf("%s is cut off, or its prober is down: %s not measured since %s", who, show.Count(d.GetAll().GetPaths(), "path"), show.When(d.GetEvent().GetBeganAt()))
}

func (a *Alert) unheardDetails() string {
	return "Vantage points: " + strings.Join(a.Unheard, ", ") + "\nThere is no event. `changewatch vantage-points` shows what each prober last said."
}
