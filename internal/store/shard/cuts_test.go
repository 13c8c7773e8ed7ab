package shard

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/replica/roster"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/cutoff"
	"changewatch.dev/changewatch/internal/route/routetest"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// spelt reads a route such as "a b z R", whose last word says how it stops.
func spelt(text string) route.Route {
	stops := map[byte]route.Stop{'R': route.Reached, 'G': route.Gap, 'D': route.Dark, 'U': route.Unreachable, 'L': route.Loop}
	return routetest.Ending(text[:len(text)-2], stops[text[len(text)-1]])
}

// pathStory is the life of one path, to z.
type pathStory struct {
	*fixture
	clock   route.Time
	version int
}

func newPathStory(t failer, version int) *pathStory {
	p := &pathStory{fixture: newFixture(t), clock: start, version: version}
	p.do(Entry{Tracking: &Tracking{VPs: []route.VP{"vp"}, Add: []route.Addr{addr("z")}}})
	return p
}

func (p *pathStory) do(e Entry) Outcome {
	e.Now, e.Version = p.clock, p.version
	return p.apply(e)
}

func (p *pathStory) pass(d time.Duration) { p.clock = p.clock.Add(d) }

func (p *pathStory) probes(r probe.Result) Finding {
	p.seq++
	r.Dest, r.At = addr("z"), p.clock
	found := p.do(Entry{Saves: Saves{{"vp", probe.Batch{Epoch: 1, Seq: p.seq, Results: []probe.Result{r}}}}}).Findings
	p.pass(10 * time.Second)
	if len(found) == 0 {
		return Finding{}
	}
	return found[0]
}

func (p *pathStory) traces(text string) Finding {
	return p.probes(probe.Result{Trace: &route.Trace{Route: spelt(text), At: p.clock}})
}

func (p *pathStory) imports(text string, ago time.Duration) {
	p.do(Entry{Records: []route.Record{{VP: "vp", Dest: addr("z"), Trace: route.Trace{Route: spelt(text), At: p.clock.Add(-ago)}}}})
	p.pass(10 * time.Second)
}

func (p *pathStory) tracks(on bool) {
	t := &Tracking{VPs: []route.VP{"vp"}, Add: []route.Addr{addr("z")}}
	if !on {
		t.Add, t.Remove = nil, t.Add
	}
	p.do(Entry{Tracking: t})
	p.pass(time.Second)
}

// upgrades goes on to the latest version, and logs what a leader would.
func (p *pathStory) upgrades() {
	p.version = roster.LatestVersion
	for p.do(Entry{}); !p.recall.Done; {
		found, err := p.Recall()
		p.ok(err)
		p.do(Entry{Recalled: found})
	}
}

func (p *pathStory) open() (spell cutoff.Spell) {
	vp, d := p.VP("vp"), p.dest("z")
	if p.InSpells(vp).Contains(uint32(d)) {
		p.ok(p.OpenSpells(vp, []routeset.Dest{d}, func(_ routeset.Dest, s cutoff.Spell) { spell = s }))
	}
	if spell.From != 0 && spell.Counts() && !p.SurelyCut(vp).Contains(uint32(d)) && !p.FaintlyCut(vp).Contains(uint32(d)) {
		p.t.Fatalf("no index has the spell %+v", spell)
	}
	return spell
}

func (p *pathStory) state() string {
	switch s := p.open(); {
	case s.From == 0:
		return "well"
	case s.Guess:
		return "guess"
	case s.Faint:
		return "faint"
	}
	return "cut"
}

func (p *pathStory) play(steps string) {
	for step := range strings.SplitSeq(steps, ", ") {
		switch verb, rest, _ := strings.Cut(step, " "); verb {
		case "trace":
			p.traces(rest)
		case "import":
			p.imports(rest, 0)
		case "late":
			p.imports(rest, 15*time.Second)
		case "check":
			p.probes(probe.Result{TTL: rest[0] - '0', Hop: addr(rest[2:])})
		case "remove", "add":
			p.tracks(verb == "add")
		case "days":
			for range 3 {
				p.pass(24 * time.Hour)
				p.do(Entry{RetainDays: 1, Records: []route.Record{{VP: "other", Dest: addr("y"), Trace: route.Trace{Route: reached("a y"), At: p.clock, Mixed: true}}}})
			}
		case "upgrade":
			p.upgrades()
		}
		p.restart()
	}
}

func TestOnlyOurOwnProbesBeginOrEndASpell(t *testing.T) {
	for steps, want := range map[string]string{
		"import a b c z R, trace a D":                                  "guess",
		"import a b c z R, check 4 z, trace a b c D":                   "cut",
		"import a b c z R, check 3 c, trace a b c D":                   "guess",
		"import a b c z R, check 3 c, trace a b D":                     "cut",
		"import a b c z R, check 3 c, trace a b D, trace a b c D":      "guess",
		"import a b c z R, check 3 c, import a b U, trace a b U":       "cut",
		"import a b c z R, check 4 z, import a e c z R, trace a b c D": "cut",
		"import a b c z R, trace a b G, trace a b c D":                 "guess",
		"import a b c z R, trace a b c D, days, trace a D":             "cut",
		"trace a b c z R, import a b c z R, trace a b D":               "cut",
		"trace a b c z R, import a b U, trace a b U":                   "cut",
		"trace a b c z R, import a b U":                                "well",
		"trace a b c z R, trace a b U, late a b U, trace a b U":        "cut",
		"trace a b c z R, trace a b D, import a b c z R":               "cut",
		"trace a b G, import a b c e z R, trace a b G":                 "well",
		"trace a b c z R, trace a b D, days, trace a b D":              "cut",
		"trace a b c z R, trace a b D, remove, add":                    "well",
		"trace a b c z R, trace a b D, remove, add, trace a b G":       "cut",
		"trace a b z R, trace a D, remove, import a b z R, check 3 z":  "well",
		"trace a b c f U, trace a D, trace a e g h U":                  "well",
		"import a b G, check 2 b, trace a b f U":                       "well",
		"import a b c z R, check 3 c, trace a b c D, trace a e G":      "well",
		"trace a b c b L":                                                     "guess",
		"trace a b c b L, trace a b c z R":                                    "well",
		"trace a b c f U, trace a b c f U":                                    "well",
		"trace a b c z R, trace a b D, trace a b c z R, import a b D, days":   "well",
		"trace a b c z R, import a e G, import a e f G, trace a b U, days, x": "cut",
	} {
		t.Run(steps, func(t *testing.T) {
			p := newPathStory(t, roster.LatestVersion)
			p.play(steps)
			p.want(p.state(), want)
		})
	}
}

func TestAnUpgradeKeepsEverySpell(t *testing.T) {
	for version := roster.FirstVersion; version < roster.FourthVersion; version++ {
		for steps, want := range map[string]string{
			"trace a b c z R, trace a b D, upgrade":                                      "cut",
			"trace a b c z R, trace a b D, upgrade, days, trace a b D":                   "cut",
			"trace a b c z R, trace a b D, upgrade, trace a b c z R":                     "well",
			"trace a b c z R, import a b c z R, trace a b D, upgrade":                    "cut",
			"trace a b c z R, trace a b D, import a b c z R, trace a b D, upgrade":       "cut",
			"trace a b c z R, trace a b D, remove, upgrade, add, trace a b D":            "any",
			"import a b G, trace a b f U, upgrade":                                       "well",
			"trace a b c f U, trace a b c f U, upgrade":                                  "well",
			"trace a b c z R, trace a b D, trace a b c z R, upgrade, days, trace a b U":  "cut",
			"trace a b c z R, trace a b D, days, trace a b D, upgrade, trace a b D, end": "guess",
		} {
			t.Run(fmt.Sprint(version, " ", steps), func(t *testing.T) {
				p := newPathStory(t, version)
				if p.play(steps); want == "any" { // the first version kept no sign of a removed path's outage
					want = map[bool]string{true: "guess", false: "cut"}[version == roster.FirstVersion]
				}
				p.want(p.state(), want)
			})
		}
	}
}

func TestAnUpgradeRevivesNoSpellThatAnImportAndItsChecksHadEnded(t *testing.T) {
	const outage = "trace a b U, trace a b U, "
	for steps, want := range map[string]string{
		"trace a b c z R, " + outage + "import a b c z R, check 4 z":                       "well [10s-30s]",
		"trace a b c z R, " + outage + "import a b c z R, check 4 z, upgrade":              "well [10s-30s]",
		"trace a b c e G, " + outage + "import a b c e G, check 4 e, upgrade":              "well [10s-30s]",
		"trace a b c z R, " + outage + "import a b c z R, upgrade":                         "cut [10s-0s]",
		"trace a b c z R, " + outage + "import a b c z R, check 3 b, upgrade":              "cut [10s-0s]",
		"trace a b c z R, " + outage + "import a e U, check 1 a, upgrade":                  "cut [10s-0s]",
		"trace a b c z R, " + outage + "import a b c z R, check 1 a, upgrade, trace a b U": "cut [10s-30s 50s-0s]",
	} {
		t.Run(steps, func(t *testing.T) {
			p := newPathStory(t, roster.ThirdVersion)
			p.play(steps)
			p.want(fmt.Sprint(p.state(), " ", p.spans()), want)
		})
	}
}

func (p *pathStory) spans() (got []string) {
	p.ok(p.Spells(p.VP("vp"), []routeset.Dest{p.dest("z")}, 0, func(_ routeset.Dest, spells []cutoff.Spell) {
		for _, s := range spells {
			got = append(got, fmt.Sprint(s.From.Sub(start), "-", max(s.To, start).Sub(start)))
		}
	}))
	return got
}

func TestEachSpellIsReportedOnce(t *testing.T) {
	const outage = "trace a b D, trace a b D, "
	p := newPathStory(t, roster.ThirdVersion)
	p.play("trace a b z R, " + outage + "trace a b z R, " + outage + "upgrade, trace a b z R, " + outage + "trace a b z R, " + outage + "end")
	p.want(p.spans(), "[10s-30s 40s-1m0s 1m10s-1m30s 1m40s-0s]")
}

func TestASpellBeginsAfterTheLastCheckThatGotThrough(t *testing.T) {
	p := newPathStory(t, roster.LatestVersion)
	p.play("trace a b c z R, check 3 c, trace a D")
	p.want(p.open().Through.Sub(start), "10s")
}

func TestAChangeIsNoCorrectionOfWhatOurProbesHadSeen(t *testing.T) {
	for steps, want := range map[string]string{
		"import a b c z R | a D":                        "true",
		"import a b c z R, check 4 z | a D":             "false",
		"import a b c z R, check 4 z | a e c z R":       "true",
		"trace a b c z R, import a b c z R | a e c z R": "false",
	} {
		p := newPathStory(t, roster.LatestVersion)
		steps, last, _ := strings.Cut(steps, " | ")
		p.play(steps)
		p.want(p.traces(last).Change.OldImported, want)
	}
}

// Two shards get the same probes and removals. One also gets imports, loses its history after a day, and is reloaded.
func TestImportsRetentionAndReloadsChangeNoSpell(t *testing.T) {
	ways := []string{"a b c z R", "a e c z R", "a e f g z R", "a b c D", "a b D", "a D", "a b U", "a e f U", "a b c b L", "a e G"}
	for seed := range uint64(400) {
		rng := rand.New(rand.NewPCG(seed, 66))
		plain, busy := newPathStory(t, roster.LatestVersion), newPathStory(t, roster.LatestVersion)
		var story []string
		both := func(step string, do func(p *pathStory)) {
			story = append(story, step)
			plain.clock = busy.clock
			do(plain)
			do(busy)
		}
		// A prober's first result on a path that is well is a trace or, if an import has given it a route, may be a check.
		discover := func() {
			if rng.IntN(2) == 0 {
				both("trace a b c z R", func(p *pathStory) { p.traces(ways[0]) })
				return
			}
			story = append(story, "import and check")
			busy.imports(ways[0], 0)
			plain.clock = busy.clock
			plain.traces(ways[0])
			busy.probes(probe.Result{TTL: 4, Hop: addr("z")})
		}
		discover()
		for range 40 {
			way := ways[rng.IntN(len(ways)-1)]
			switch x := rng.IntN(20); {
			case x < 6:
				both("trace "+way, func(p *pathStory) { p.traces(way) })
			case x < 8 && plain.state() == "well":
				ttl := 1 + rng.IntN(4)
				r, _ := plain.VP("vp").Routes.Route(plain.dest("z"), nil)
				both(fmt.Sprint("check ", ttl), func(p *pathStory) { p.probes(probe.Result{TTL: uint8(ttl), Hop: r.Expect(ttl)}) })
			case x < 15:
				way, ago := ways[rng.IntN(len(ways))], time.Duration(rng.IntN(2)*rng.IntN(100))*time.Second
				story = append(story, fmt.Sprint("import ", way, " ", ago))
				busy.imports(way, ago)
			case x < 16:
				story = append(story, "days")
				busy.play("days")
			case x < 17:
				cut := plain.state() == "cut"
				both("remove and add", func(p *pathStory) { p.tracks(false); p.tracks(true) })
				if !cut {
					discover()
				} else {
					busy.imports(ways[rng.IntN(len(ways))], 0)
					both("trace a D", func(p *pathStory) { p.traces("a D") })
				}
			default:
				busy.restart()
			}
			want, got := plain.open(), busy.open()
			if got.From != want.From || got.Traced != want.Traced || got.Faint != want.Faint || got.After != want.After || got.Refused != want.Refused {
				t.Fatalf("seed %d, after %s:\ngot  %+v\nwant %+v", seed, strings.Join(story, ", "), got, want)
			}
		}
	}
}
