package replay

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/lab/network"
	"changewatch.dev/changewatch/internal/plan/model"
	"changewatch.dev/changewatch/internal/route"
)

// grace is for how long a path is not judged, once an event or an undo that affects it has converged.
const grace = 15 * time.Second

// The situations that a sampled path can be in.
const (
	untouched = "never affected"
	single    = "one event"
	two       = "two in force"
	oneOfTwo  = "one of two undone"
	again     = "a later round"
	undone    = "all undone"
)

var situations = []string{single, two, oneOfTwo, again, undone, untouched}

type judge struct {
	*player
	*Scores
	mistakes io.Writer
}

// Judge replays a recording, and looks at its samples every so often. It writes each of the model's wrong routes to mistakes.
func Judge(ctx context.Context, rec *Recording, every time.Duration, mistakes io.Writer) (*Scores, error) {
	p, err := newPlayer(rec)
	if err != nil {
		return nil, err
	}
	j := judge{p, newScores(), mistakes}
	looks := slices.DeleteFunc(slices.Clone(rec.Looks), func(at time.Duration) bool { return at%every != 0 })
	moments := slices.Clone(looks)
	for _, c := range rec.Censuses {
		moments = append(moments, c.At)
	}
	for _, e := range rec.Elections {
		moments = append(moments, e.At)
	}
	slices.Sort(moments)
	moments = slices.Compact(moments)
	for _, now := range moments {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		p.advance(now)
		p.cluster.Settle(rec.Zero.Add(now))
		if slices.Contains(looks, now) {
			j.look(now)
		}
		for _, c := range rec.Censuses {
			if c.At == now {
				j.Moved = append(j.Moved, Moved{
					Name: fmt.Sprintf("%s-%d %s at %.0f", rec.Name, rec.Seed, rec.Occurrences[c.Occurrence].ID, now.Seconds()), Kind: rec.Occurrences[c.Occurrence].Kind,
					Planner: j.count(c, c.Reported), Model: j.count(c, p.moved(now)),
				})
			}
		}
	}
	if j.Runs = 1; !p.agreesShuffled(rand.New(rand.NewPCG(rec.Seed, 1)), 2, moments[len(moments)-1]) {
		j.OrderMattered = 1
	}
	return j.Scores, nil
}

// situation also returns the kind of the latest event that has affected the path. It returns none in a time of grace.
func (j judge) situation(s *Sample, now time.Duration) (situation, kind string) {
	inForce, ever, repeated := 0, 0, false
	for i := range j.Occurrences {
		o := &j.Occurrences[i]
		if o.At > now || !o.Affected.Has(s.VP, s.Dest) {
			continue
		}
		if now-o.At < o.Converge+grace || now >= o.Undo && now-o.Undo < o.Converge+grace {
			return "", ""
		}
		if ever++; now < o.Undo {
			inForce, repeated, kind = inForce+1, repeated || o.Repeat > 0, o.Kind
		} else if inForce == 0 {
			kind = o.Kind
		}
	}
	switch {
	case inForce > 1:
		return two, kind
	case repeated:
		return again, kind
	case inForce == 1 && ever > 1:
		return oneOfTwo, kind
	case inForce == 1:
		return single, kind
	case ever > 0:
		return undone, kind
	}
	return untouched, ""
}

// right reports whether a route is the true one, or one that a balancer could have picked. Silent hops are forgiven.
func (j judge) right(r route.Route, s *State) bool {
	truth := s.Truth
	if r.Stop.Broken() != truth.Stop.Broken() || truth.Stop == route.Reached && r.Stop != route.Reached || len(r.Hops) < len(truth.Hops)-2 {
		return false
	}
	return !slices.ContainsFunc(r.Hops, func(hop route.Addr) bool {
		is := func(n uint32) bool { return j.Hops[n] == hop }
		return hop.Answers() && !slices.ContainsFunc(truth.Hops, is) && !slices.ContainsFunc(s.Crossable, is)
	})
}

func (j judge) look(now time.Duration) {
	var path model.Path
	for i := range j.Samples {
		s := &j.Samples[i]
		situation, kind := j.situation(s, now)
		if situation == "" || s.Random != (situation == untouched) {
			continue
		}
		state := &s.States[0]
		for k := 1; k < len(s.States) && s.States[k].From <= now; k++ {
			state = &s.States[k]
		}
		a := j.routeAt(&path, s.VP, s.Dest, now)
		planner, right := j.right(j.route(state.Planner), state), j.right(a.Route, state)
		tally := Tally{Looks: 1, Planner: one(!planner), Model: one(!right)}
		if j.Situations.add(situation, tally); situation == single {
			j.Kinds.add(kind, tally)
		}
		if right {
			continue
		}
		label := j.label(&path, a, state)
		j.Labels.add(label, tally)
		fmt.Fprintf(j.mistakes, "%s-%d at %.0f path %d %d: %s, %s: %s; planner right: %t\n  truth %v\n  model %v by %v\n",
			j.Name, j.Seed, now.Seconds(), s.VP, s.Dest, situation, kind, label, planner, j.route(state.Truth), a.Route, a.By)
	}
}

// label names the part of the model that is to blame for a wrong answer.
func (j judge) label(p *model.Path, a model.Answer, s *State) string {
	switch first := p.Traces[0]; {
	case a.Predicted && j.right(first.Route, s):
		return "moved, though it is at home"
	case a.Predicted:
		return "moved, to the wrong route"
	case len(a.By) > 0:
		return "on a traced detour that it has left"
	case a.Doubt > 0.1:
		return "not moved, though in doubt"
	case a.Traced != first.At && len(route.Diff(first.Route, a.Route)) > 0:
		return "on a trace that no switch explains"
	case a.Doubt > 0:
		return "not moved, though at a switch"
	}
	return "not moved, and no switch could"
}

// count credits each list of moved paths to the occurrence that affects most of it, and scores the census's own.
// A path is found if any list has it, since which event moved it is not the model's question.
func (j judge) count(c Census, lists []network.Paths) (n Count) {
	found, credited := noPaths(len(j.VPs)), noPaths(len(j.VPs))
	for _, list := range lists {
		best, most := -1, uint64(0)
		for i, o := range j.Occurrences {
			shared := uint64(0)
			for vp := range list {
				shared += list[vp].AndCardinality(o.Affected[vp])
			}
			if o.At <= c.At && shared > 0 && shared >= most {
				best, most = i, shared
			}
		}
		for vp := range list {
			if found[vp].Or(list[vp]); best == c.Occurrence {
				credited[vp].Or(list[vp])
			}
		}
	}
	for vp, noise := range j.Noise {
		moved := roaring.AndNot(c.Moved[vp], noise)
		affected := roaring.And(moved, j.Occurrences[c.Occurrence].Affected[vp])
		found[vp].AndNot(noise)
		credited[vp].AndNot(noise)
		n.Affected += int(affected.GetCardinality())
		n.Found += int(affected.AndCardinality(found[vp]))
		n.Listed += int(credited[vp].GetCardinality())
		n.Right += int(credited[vp].AndCardinality(moved))
		n.Unmoved += int(found[vp].GetCardinality() - found[vp].AndCardinality(moved))
	}
	return n
}

func one(b bool) int {
	if b {
		return 1
	}
	return 0
}
