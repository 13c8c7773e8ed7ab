package catalog

import (
	"fmt"
	"slices"
	"testing"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/edit"
	"changewatch.dev/changewatch/internal/store/shard"
)

func namesOf(from, to int) (vps []route.VP) {
	for i := from; i < to; i++ {
		vps = append(vps, route.VP(fmt.Sprintf("vp%04d", i)))
	}
	return vps
}

func TestNewVantagePointsEvenOutTheShards(t *testing.T) {
	r := newReplica(t)
	r.Do(&Entry{Placing: &Placing{Shards: 16, FirstShards: 16, AtHome: namesOf(0, 200)}})
	r.check(r.Checkpoint()(r.rows))
	r.check(r.Load(r.rows))
	r.Do(&Entry{Placing: &Placing{Shards: 160, FirstShards: 16, New: namesOf(0, 4000)}})
	held := make([]int, r.Placement().Span)
	for i, vp := range namesOf(0, 4000) {
		index := r.Placement().Of(vp, 16)
		if held[index]++; i < 200 && index != shard.Of(vp, 16) {
			t.Errorf("%s has moved", vp)
		}
	}
	if !slices.Equal(held, slices.Repeat([]int{25}, 160)) {
		t.Errorf("the shards hold %v", held)
	}
}

func TestAVantagePointThatAnEarlierFormatNamedStaysAtHome(t *testing.T) {
	s := New()
	s.Do(&Entry{Rules: &RuleChange{VPs: []route.VP{"ruled"}}, Edit: &edit.Edit{VPs: []route.VP{"edited"}}})
	s.Do(&Entry{Placing: &Placing{Shards: 4, FirstShards: 1, New: []route.VP{"first", "ruled", "edited", "new"}}})
	if got := fmt.Sprint(s.Placement().Shards); got != "map[edited:0 first:0 new:1 ruled:0]" {
		t.Error(got)
	}
}
