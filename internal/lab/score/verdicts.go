package score

import (
	"fmt"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/store/event"
)

// undoneSample is how many of a round's paths are looked at to see whether they are back.
const undoneSample = 1000

// falseUnchanged counts the paths of a vantage point that a round showed as unchanged while its true event, long
// converged, had moved them.
func (s *Scorer) falseUnchanged(vp int) int {
	v, wrong := &s.vps[vp], roaring.New()
	shown, since := map[*round]*roaring.Bitmap{}, map[*round]poll{}
	judgeAt := func(r *round, at poll) {
		o := r.credit.to
		for dest := range roaring.Values(roaring.AndNot(roaring.And(shown[r], o.truth.at(s.polls[at]).affected[vp]), wrong)) {
			// Another event's undo may have put the path back.
			p := Path{vp, dest}
			old, now := s.net.Before(o.Occurrence, vp, int(dest)), s.routeAt(s.polls[at], p)
			if old.Equal(now.Route) {
				continue
			}
			wrong.Add(dest)
			v.breach(falseUnchanged, func() string {
				return fmt.Sprintf("#%d showed %s as unchanged at %v\n%s", r.id, s.name(p), s.polls[at], pair("true old", old.Route, "true now", now.Route))
			})
		}
	}
	// judge ends the span of polls through which a round's set stayed the same.
	judge := func(r *round, until poll) {
		o := r.credit.to
		if end, over := r.end(); over && end.Status == event.Merged {
			until = min(until, end.at)
		}
		for _, stage := range o.truth {
			if at := max(since[r], s.pollsUntil(max(stage.from, o.Converged()+grace)-1)); at < min(until, s.pollsUntil(o.end-1)) {
				judgeAt(r, at)
			}
		}
	}
	var rounds []*round
	for _, st := range v.steps {
		r := st.round
		if r.credit.to == nil || st.unchanged.empty() {
			continue
		}
		if shown[r] == nil {
			shown[r], rounds = roaring.New(), append(rounds, r)
		}
		// Once background change has touched a path, the event may no longer affect it. A stale import makes no difference.
		on := roaring.And(st.unchanged.on, r.credit.to.truth.last().ever[vp])
		on.AndNot(roaring.AndNot(roaring.And(on, r.credit.to.noise[vp]), s.net.Stale()[vp]))
		if !on.IsEmpty() || st.unchanged.off.Intersects(shown[r]) {
			judge(r, st.at)
			shown[r].Or(on)
			shown[r].AndNot(st.unchanged.off)
			since[r] = st.at
		}
	}
	for _, r := range rounds {
		judge(r, poll(len(s.polls)))
	}
	return size(wrong)
}

// closedEarly counts the events that were closed in some way while their true event held over a tenth of their paths away.
// One that has lasted its time may settle. One that rightly claims no repair is wrong only about the paths that the fault still moves.
func (s *Scorer) closedEarly(as event.Status, score WrongAnswer) int {
	var wrong []event.ID
	for _, r := range s.shown {
		end, over := r.end()
		o := r.credit.to
		if o == nil || !over || end.Status != as || s.polls[end.at] >= o.Undo || as == event.Settled && s.polls[end.at]-o.At >= event.SettleAfter {
			continue
		}
		sample, away := s.drawKept(r, o, undoneSample), 0
		moved := o.truth.at(s.polls[end.at]).ever
		if end.RepairUnseen && !s.couldShowRepair(r) {
			moved = o.truth.at(s.polls[end.at]).held
		}
		for _, p := range sample {
			if moved.Has(p.VP, int(p.Dest)) && !s.net.Before(o.Occurrence, p.VP, int(p.Dest)).Equal(s.routeAt(s.polls[end.at], p).Route) {
				away++
			}
		}
		if 10*away > len(sample) && !slices.Contains(wrong, r.id) {
			wrong = append(wrong, r.id)
			s.breach(score, func() string {
				return fmt.Sprintf("#%d closed at %v, while %s held %d of %d sampled paths away", r.id, s.polls[end.at], o.Event.ID, away, len(sample))
			})
		}
	}
	return len(wrong)
}

// seeingTime is how long paths must stay back for a repair to be seen.
const seeingTime = 20 * time.Second

// couldShowRepair reports whether over a tenth of a closed round's paths tell if its fault is mended. Such a path was
// held away by the fault until the repair or the closing, and no other event took it elsewhere just afterwards.
func (s *Scorer) couldShowRepair(r *round) bool {
	o, end := r.credit.to, s.endOf(r)
	last, sample, telling := min(end, o.Undo-1), s.drawKept(r, o, undoneSample), 0
	for _, p := range sample {
		mended, _ := s.net.WithoutAndWith(o.Occurrence, last, p.VP, int(p.Dest))
		later, _ := s.net.WithoutAndWith(o.Occurrence, min(end, last+seeingTime), p.VP, int(p.Dest))
		if o.truth.at(last).held.Has(p.VP, int(p.Dest)) && mended.Equal(later.Route) {
			telling++
		}
	}
	return 10*telling > len(sample)
}
