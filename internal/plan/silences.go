package plan

import (
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/shard"
)

// A ration does not look at destinations. So paths that are silent while their router refuses others are checked
// together with one of those others, in random order. Any that is still refused is as likely to be told so as that one is.
const (
	// Such a path misses sparedProof in a row of the other's refusals once in 4,096 tests.
	sparedProof = 12
	// mostSilent paths of a vantage point are tested at a time.
	mostSilent = 32
)

// silences is a vantage point's knowledge of them.
type silences struct {
	tested []*silence
	// spared are those that have passed, and have not been refused since.
	spared roaring.Bitmap
	// broken are paths that are stored with a gap, and whose check has drawn a refusal. They wait for a trace.
	broken roaring.Bitmap
	// due is the time of the next round of checks.
	due route.Time
}

type silence struct {
	dest routeset.Dest
	by   route.Addr
	// missed counts the refusals that another path drew beside it.
	missed int
}

func (s *silences) add(d routeset.Dest, by route.Addr) {
	if len(s.tested) < mostSilent && !slices.ContainsFunc(s.tested, func(o *silence) bool { return o.dest == d }) {
		s.tested = append(s.tested, &silence{dest: d, by: by})
	}
}

func (s *silences) drop(d routeset.Dest) {
	s.tested = slices.DeleteFunc(s.tested, func(o *silence) bool { return o.dest == d })
	s.spared.Remove(uint32(d))
}

// testSilences starts a round of checks at one router, if that is due.
func (p *Planner) testSilences(now route.Time, v *vantage) {
	s := &v.silences
	if now < s.due {
		return
	}
	if p.seekRefusal(now, v) {
		return
	}
	if s.tested = slices.DeleteFunc(s.tested, func(o *silence) bool { return p.ceased(now, v, o.by) || !p.wanted(v, o.dest) }); len(s.tested) == 0 {
		return
	}
	by := s.tested[p.rng.IntN(len(s.tested))].by
	other := p.refusers[refuser{by, v}]
	if other.over(now) {
		other = p.refusers[refuser{by, nil}]
	}
	if other.v == nil {
		return
	}
	paths := []path{other.path}
	for _, o := range s.tested {
		// Another vantage point's lone check would have a better chance than each of a burst.
		if o.by == by && (other.v == v || len(paths) == 1) {
			paths = append(paths, path{v, o.dest})
		}
	}
	p.rng.Shuffle(len(paths), func(i, j int) { paths[i], paths[j] = paths[j], paths[i] })
	results, waiting := map[path]probe.Result{}, len(paths)
	for _, o := range paths {
		o.v.wayChecks = append(o.v.wayChecks, checkTask(o.dest, ttls{route.MaxHops}, probe.Triage, func(now route.Time, f *shard.Finding) {
			if f != nil {
				results[o] = f.Result
			}
			if waiting--; waiting == 0 {
				// The paths under test are too busy to be traced, so nothing else may show that all refusals have ceased.
				if r, asked := results[other.path]; asked && !r.Hop.Answers() {
					p.refusers.noteSilence(now, v, by)
				}
				v.judgeSilences(now, results, results[other.path])
			}
		}))
	}
	s.due = now.Add(jobLife)
}

// judgeSilences ends a round of checks.
func (v *vantage) judgeSilences(now route.Time, results map[path]probe.Result, other probe.Result) {
	s, refused := &v.silences, other.Hop.Answers() && other.Hop != other.Dest
	if s.due = now; !refused {
		s.due = now.Add(time.Second / 2)
	}
	s.tested = slices.DeleteFunc(s.tested, func(o *silence) bool {
		r, checked := results[path{v, o.dest}]
		if !checked || !refused || r.Hop.Answers() {
			return r.Hop.Answers()
		}
		if o.missed++; o.missed == sparedProof {
			s.spared.Add(uint32(o.dest))
			v.urgent = append(v.urgent, traceTask(o.dest, 0, probe.Verify))
		}
		return o.missed == sparedProof
	})
}
