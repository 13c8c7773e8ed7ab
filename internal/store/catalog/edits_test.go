package catalog

import (
	"fmt"
	"slices"
	"testing"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/codec"
	"changewatch.dev/changewatch/internal/store/edit"
)

func (r replica) restart() {
	r.stored()
	r.check(r.Load(r.rows))
}

func TestTheCommonListOutlastsFormat1AndRestarts(t *testing.T) {
	r, a, b, c := newReplica(t), addr("192.0.2.1"), addr("192.0.2.2"), addr("192.0.2.3")
	want := func(when string, kept int, list ...route.Addr) {
		for range 2 {
			if fmt.Sprint(r.Common()) != fmt.Sprint(list) || len(r.Edits()) != kept {
				t.Errorf("%s: the list is %v, with %d edits; want %v, with %d", when, r.Common(), len(r.Edits()), list, kept)
			}
			r.restart()
		}
	}
	list, err := codec.Marshal([]route.Addr{a, c})
	r.check(err)
	old, err := codec.Marshal(map[int]any{1: dawn, 7: Swap{Key: "destinations", New: list}})
	r.check(err)
	r.apply(old)
	want("in format 1", 0, a, c)
	r.log(Entry{Now: dawn, Edit: &edit.Edit{VPs: []route.VP{"own"}, Add: []route.Addr{b}}})
	want("after an edit for one vantage point", 1, a, c)
	first := r.LastEdit()
	r.log(Entry{Now: dawn, Edit: &edit.Edit{Add: []route.Addr{c, b, b}, Remove: []route.Addr{a}}})
	want("after an edit for all", 2, b, c)
	r.log(Entry{Now: dawn, ForgetEdits: first})
	want("after the first is forgotten", 1, b, c)
}

func TestAnAddReplacesLabelsEvenWithNone(t *testing.T) {
	dests, some := []route.Addr{addr("192.0.2.1")}, []route.VP{"vp"}
	for story, c := range map[string]struct {
		edits []edit.Edit
		stay  bool
	}{
		"added again":                       {[]edit.Edit{{Add: dests}}, false},
		"added at one more vantage point":   {[]edit.Edit{{VPs: some, Add: dests}}, true},
		"removed, and added at one of them": {[]edit.Edit{{Remove: dests}, {VPs: some, Add: dests}}, false},
	} {
		s := New()
		s.Do(&Entry{Now: dawn, Edit: &edit.Edit{Add: dests}, Labels: []Labelled{{dests[0], map[string]string{"customer": "acme", WeightLabel: "5"}}}})
		for _, e := range c.edits {
			s.Do(&Entry{Now: dawn, Edit: &e})
		}
		if labels, weight := s.Labels(dests[0]), s.Weights().Of(dests[0]); (labels != nil) != c.stay || (weight == 5) != c.stay {
			t.Errorf("%s: it has %v, and a weight of %v", story, labels, weight)
		}
	}
}

func TestTheLatestRemovalsOutlastTheirEdits(t *testing.T) {
	s, many := New(), make([]route.Addr, removalsKept/2)
	var numbers []uint64
	for i, e := range []*edit.Edit{{Remove: many[:1]}, {Remove: many}, {VPs: []route.VP{"a"}, Add: many[:1]}, {RemoveVPs: []route.VP{"a"}}, {Remove: many}} {
		numbers = append(numbers, s.Do(&Entry{Edit: e}).Edit)
		s.Do(&Entry{ForgetEdits: numbers[i], KeepRemovals: i > 0})
		restart(t, s)
		after, kept := s.Removals()
		if got, want := [2]int{slices.Index(numbers, after), len(kept)}, [][2]int{{0, 0}, {0, 1}, {0, 1}, {0, 2}, {1, 2}}[i]; got != want {
			t.Errorf("after edit %d it has %d, from after edit %d", i, got[1], got[0])
		}
	}
}
