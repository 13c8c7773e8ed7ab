package belief_test

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/plan/alike"
	"changewatch.dev/changewatch/internal/plan/atlas"
	"changewatch.dev/changewatch/internal/plan/belief"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
)

const sources, legs, origins = 6, 4, 200

// path is one of a site's. Origins in tens share a provider.
type path struct{ source, leg, origin int }

func (p path) class() atlas.Class {
	return atlas.Class{Origin: atlas.Origin(p.origin + 1), Alike: routeset.Dest(p.origin)}
}

type site struct {
	*belief.Model
	rng *rand.Rand
}

func newSite(seed uint64) site {
	word := belief.NewWord(func(c atlas.Class) []alike.Upstream {
		return []alike.Upstream{alike.UpstreamOf(0, route.ASN(1000+(c.Origin-1)/10), 1)}
	})
	return site{belief.New(word, belief.Count{}), rand.New(rand.NewPCG(seed, 0))}
}

func (s site) draw() path { return path{s.rng.IntN(sources), s.rng.IntN(legs), s.rng.IntN(origins)} }

func (s site) row(p path) belief.Row { return s.Row(belief.Source(p.source), belief.Leg(p.leg)) }

func (s site) sample(n int, fair bool, moved func(path) bool) {
	for range n {
		p := s.draw()
		s.Add(belief.Sample{Row: s.row(p), Class: p.class(), Moved: moved(p), Fair: fair})
	}
}

func (s site) chance(p path) float64 { return s.Estimate(s.row(p), p.class(), new(belief.Memo)).Chance }

// Nothing tells the model which trait decides.
func TestAnyTraitThatDecidesIsFound(t *testing.T) {
	for name, moved := range map[string]func(path) bool{
		"none":           func(path) bool { return true },
		"leg":            func(p path) bool { return p.leg == 1 },
		"source":         func(p path) bool { return p.source < 2 },
		"origin":         func(p path) bool { return p.origin*7%3 == 0 },
		"origin and leg": func(p path) bool { return p.origin%2 == 0 && p.leg < 2 },
	} {
		for seed := range uint64(5) {
			s := newSite(seed)
			s.sample(2400, true, moved)
			affected, found, wrong := 0, 0, 0
			for range 2000 {
				p := s.draw()
				reported := s.chance(p) >= 0.9
				if moved(p) {
					affected++
				}
				if reported && moved(p) {
					found++
				} else if reported {
					wrong++
				}
			}
			if 100*found < 90*affected || 100*wrong > found {
				t.Errorf("by %s, seed %d: of %d that moved %d are likely to have, and so are %d that stayed", name, seed, affected, found, wrong)
			}
		}
	}
}

func TestWhereAHashDecidesNothingIsSure(t *testing.T) {
	s := newSite(1)
	s.sample(4000, true, func(path) bool { return s.rng.IntN(2) == 0 })
	if !s.Hashed() {
		t.Error("twins went different ways, and no hash is suspected")
	}
	for range 2000 {
		if p := s.draw(); math.Abs(s.chance(p)-0.5) > 0.4 {
			t.Fatalf("%v has a chance of %.2f", p, s.chance(p))
		}
	}
	steady := newSite(1)
	if steady.sample(4000, true, func(p path) bool { return p.origin%2 == 0 }); steady.Hashed() {
		t.Error("a choice of origins is taken for a hash")
	}
}

func TestUnfairSamplesStayOutOfTheRate(t *testing.T) {
	s := newSite(1)
	s.sample(50, true, func(path) bool { return false })
	rate := s.Rate()
	if s.sample(500, false, func(path) bool { return true }); s.Rate() != rate {
		t.Errorf("the rate went from %.2f to %.2f", rate, s.Rate())
	}
}

func TestARestartForgetsStaysAndKeepsMoves(t *testing.T) {
	s, early, late := newSite(1), path{origin: 1}, path{origin: 50}
	s.Add(belief.Sample{Row: s.row(early), Class: early.class(), Moved: true, Fair: true})
	s.Add(belief.Sample{Row: s.row(late), Class: late.class(), Fair: true})
	s.Restart(0)
	_, moves := s.Witness(s.row(early), early.class())
	if _, stays := s.Witness(s.row(late), late.class()); moves.Moved != 1 || stays.Total() > 0 || s.Fresh().Total() > 0 {
		t.Errorf("the move's witness is %v, the stay's %v, and the site's count %v", moves, stays, s.Fresh())
	}
}

func TestTheNearestSampleIsTheWitness(t *testing.T) {
	s, asked := newSite(1), path{source: 1, leg: 1, origin: 5}
	for _, step := range []struct {
		path
		belief.Nearness
	}{{path{2, 2, 5}, belief.RoutedAlike}, {path{2, 1, 5}, belief.SameLegAndAlike}, {asked, belief.Twin}} {
		s.Add(belief.Sample{Row: s.row(step.path), Class: step.class(), Moved: true, Fair: true})
		if w, _ := s.Witness(s.row(asked), asked.class()); w != step.Nearness {
			t.Errorf("after a sample of %v the witness is of nearness %d, want %d", step.path, w, step.Nearness)
		}
	}
}

// A peering moves the classes that the peer reaches within two ASes. Each has providers of its own, and few are sampled.
func TestAnUnsampledClassIsJudgedByTheASesAboveIt(t *testing.T) {
	const classes, peer = 4000, 7
	above := func(c atlas.Class) []alike.Upstream {
		n := int(c.Alike)
		return []alike.Upstream{alike.UpstreamOf(0, route.ASN(peer+n%2), 1+n/2%3), alike.UpstreamOf(0, route.ASN(100+n/7), 1)}
	}
	moved := func(n int) bool { return n%2 == 0 && n/2%3 < 2 }
	// Two classes share each origin, and go different ways as often as not.
	class := func(n int) atlas.Class { return atlas.Class{Origin: atlas.Origin(1 + n/2), Alike: routeset.Dest(n)} }
	word := belief.NewWord(above)
	m := belief.New(word, belief.Count{})
	order := rand.New(rand.NewPCG(1, 0)).Perm(classes)
	for _, n := range order[:classes/2] {
		m.Add(belief.Sample{Row: m.Row(1, 1), Class: class(n), Moved: moved(n), Fair: true})
		word.Refresh()
	}
	affected, found := 0, 0
	for _, n := range order[classes/2:] {
		chance := m.Estimate(m.Row(1, 1), class(n), new(belief.Memo)).Chance
		if !moved(n) && chance > 0.5 {
			t.Errorf("class %d has stayed, and has a chance of %.2f", n, chance)
		}
		if moved(n) {
			if affected++; chance >= 0.95 {
				found++
			}
		}
	}
	if 10*found < 9*affected {
		t.Errorf("of %d unsampled classes that moved, %d are found", affected, found)
	}
}

// A core hop may be a site although only one source's paths move there. The others' stays say nothing of their destinations.
func TestStaysFromASourceWithOnlyStrayMovesAreNoWitness(t *testing.T) {
	s := newSite(1)
	for origin := range origins {
		p := path{source: 1, leg: 1, origin: origin}
		s.Add(belief.Sample{Row: s.row(p), Class: p.class(), Moved: origin == 0, Fair: true})
	}
	asked := path{source: 2, leg: 2, origin: origins - 1}
	if w, count := s.Witness(s.row(asked), asked.class()); count.Total() > 0 {
		t.Errorf("its witness is %v, with %v", w, count)
	}
}

// A stay of the fifth second is found to have moved in the twentieth. Those of the tenth are as good as any later ones.
func TestARestartKeepsTheStaysFromAfterTheLastThatMoved(t *testing.T) {
	s, refuted, early, late := newSite(1), path{origin: 1}, path{origin: 50}, path{origin: 100}
	at := func(seconds time.Duration) route.Time { return route.Time(1).Add(seconds * time.Second) }
	add := func(p path, seconds time.Duration, moved bool) {
		s.Add(belief.Sample{Row: s.row(p), Class: p.class(), Dest: p.class().Alike, At: at(seconds), Moved: moved, Fair: true})
	}
	add(refuted, 5, false)
	add(early, 6, false)
	add(late, 10, false)
	add(refuted, 20, true)
	s.Restart(s.Converged(at(21)))
	for p, want := range map[path]belief.Count{refuted: {Moved: 1}, early: {}, late: {Stayed: 1}} {
		if _, got := s.Witness(s.row(p), p.class()); got != want {
			t.Errorf("the witness of %v is %v, want %v", p, got, want)
		}
	}
	if s.Converged(at(30)) != at(30) {
		t.Error("a stay that was forgotten dates the next restart")
	}
}

func TestMovesThatStaleImportsExplainAreNoise(t *testing.T) {
	stray, narrow := newSite(1), newSite(1)
	for origin := range 2000 {
		p := path{origin % sources, origin % legs, origin}
		stray.Add(belief.Sample{Row: stray.row(p), Class: p.class(), Moved: origin%211 == 0, Fair: true})
		narrow.Add(belief.Sample{Row: narrow.row(p), Class: p.class(), Moved: origin%23 == 0, Fair: true})
	}
	if rate, noise := stray.Rate(), stray.Noise(); noise <= rate || noise > 0.02 {
		t.Errorf("where %.4f have moved, chances under %.4f are noise", rate, noise)
	}
	if narrow.Noise() > 0 {
		t.Errorf("one origin in 23 has moved, and chances under %.4f are noise", narrow.Noise())
	}
}
