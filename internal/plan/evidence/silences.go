package evidence

import (
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/plan/spend"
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

// SilencesDue reports whether the last round of checks is over.
func (v *View) SilencesDue(now route.Time) bool { return now >= v.silences.due }

// TestSilences starts a round of checks at one router, if any needs one.
func (v *View) TestSilences(now route.Time) {
	s := &v.silences
	if s.tested = slices.DeleteFunc(s.tested, func(o *silence) bool { return v.ceased(now, o.by) || !v.Wanted(o.dest) }); len(s.tested) == 0 {
		return
	}
	by := s.tested[v.p.rng.IntN(len(s.tested))].by
	other := v.p.refusers[refuser{by, v}]
	if other.over(now) {
		other = v.p.refusers[refuser{by, nil}]
	}
	if other.v == nil {
		return
	}
	paths := []viewPath{other.viewPath}
	for _, o := range s.tested {
		// Another vantage point's lone check would have a better chance than each of a burst.
		if o.by == by && (other.v == v || len(paths) == 1) {
			paths = append(paths, viewPath{v, o.dest})
		}
	}
	v.p.rng.Shuffle(len(paths), func(i, j int) { paths[i], paths[j] = paths[j], paths[i] })
	results, waiting := map[viewPath]probe.Result{}, len(paths)
	for _, o := range paths {
		o.v.QueueTest(spend.CheckTask(o.dest, spend.TTLs{route.MaxHops}, probe.Triage, func(now route.Time, f *shard.Finding) {
			if f != nil {
				results[o] = f.Result
			}
			if waiting--; waiting == 0 {
				// The paths under test are too busy to be traced, so nothing else may show that all refusals have ceased.
				if r, asked := results[other.viewPath]; asked && !r.Hop.Answers() {
					v.p.refusers.noteSilence(now, v, by)
				}
				v.judgeSilences(now, results, results[other.viewPath])
			}
		}))
	}
	s.due = now.Add(spend.JobLife)
}

// judgeSilences ends a round of checks.
func (v *View) judgeSilences(now route.Time, results map[viewPath]probe.Result, other probe.Result) {
	s, refused := &v.silences, other.Hop.Answers() && other.Hop != other.Dest
	if s.due = now; !refused {
		s.due = now.Add(time.Second / 2)
	}
	s.tested = slices.DeleteFunc(s.tested, func(o *silence) bool {
		r, checked := results[viewPath{v, o.dest}]
		if !checked || !refused || r.Hop.Answers() {
			return r.Hop.Answers()
		}
		if o.missed++; o.missed == sparedProof {
			s.spared.Add(uint32(o.dest))
			v.Urge(spend.TraceTask(o.dest, 0, probe.Verify))
		}
		return o.missed == sparedProof
	})
}
