package lead

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/edit"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/shard"
)

// story does the same random things to a shard and to a model that loses nothing.
type story struct {
	*follower
	rand   *rand.Rand
	model  tracked
	told   []string
	copies [][][]byte
	// forked holds the copies that have entries which a loss gave up. unsure has the imports of one that is in use again.
	forked map[int]bool
	unsure map[route.VP][]route.Addr
}

func (s *story) tell(what ...any) { s.told = append(s.told, fmt.Sprintln(what...)) }

func (s *story) edit(vps []route.VP, n int) {
	s.tell("edit", vps, n)
	if s.list(byHand, vps, n); n > 0 {
		s.model.do(edit.Edit{VPs: vps, Add: []route.Addr{host(9, byte(n))}})
	} else {
		s.model.do(edit.Edit{VPs: vps, Remove: []route.Addr{host(9, byte(-n))}})
	}
}

func (s *story) enrol(vps []route.VP, removed bool) {
	s.tell("enrol", vps, !removed)
	e := edit.Edit{AddVPs: vps}
	if removed {
		e = edit.Edit{RemoveVPs: vps}
	}
	s.catalog.Do(&catalog.Entry{Now: start + route.Time(len(s.told)), Wants: true, Edit: &e, Rules: &catalog.RuleChange{VPs: vps, Removed: &removed}})
	s.model.do(e)
}

func (s *story) step() {
	vps, n := []route.VP{[]route.VP{"a", "c"}[s.rand.IntN(2)]}, 1+s.rand.IntN(4)
	switch kind := s.rand.IntN(10); kind {
	case 0, 1, 2:
		s.edit(nil, n)
	case 3:
		s.edit(nil, -n)
	case 4:
		s.edit(vps, n)
	case 5:
		s.edit(vps, -n)
	case 6, 7:
		s.enrol(vps, kind == 6)
	case 8:
		s.tell("import", vps, n)
		s.imports(vps[0], byte(n))
		s.model.at[vps[0]][host(9, byte(n))] = true
	default:
		s.tell("copy", len(s.copies))
		s.copies = append(s.copies, slices.Clip(s.log))
	}
	s.round()
}

// lose goes on from any copy, with an edit that the roll has not seen.
func (s *story) lose(nth int) {
	s.edit([]route.VP{"c"}, 10+nth) // a copy that lacks no edit is taken as it is
	if s.round(); s.rand.IntN(2) == 0 {
		kept := s.catalog.Edits()
		last := s.rand.IntN(len(kept))
		s.tell("keep", len(kept)-last-1)
		s.catalog.Do(&catalog.Entry{ForgetEdits: kept[last].Number, KeepRemovals: s.keepsRemovals})
	}
	from := s.rand.IntN(len(s.copies))
	s.tell("back to", from)
	s.State, s.rows = shard.NewInMemory()
	s.log, s.lost = s.copies[from], start+route.Time(nth)
	for _, entry := range s.log {
		_, err := s.Apply(entry, s.rows)
		s.check(err)
	}
	for _, vp := range s.VPs() {
		if s.forked[from] && vp.Own != nil && !s.keepsRemovals { // nothing then tells whether those were removed or lost
			for d := range routeset.Dests(vp.Own) {
				s.unsure[vp.Name] = append(s.unsure[vp.Name], s.Table().Addr(d))
			}
		}
	}
	for later := from + 1; later < len(s.copies); later++ {
		s.forked[later] = true
	}
	if n := s.rand.IntN(9) - 4; n != 0 {
		s.edit([]route.VP{"a"}[:s.rand.IntN(2)], n)
	}
	s.round()
	s.round()
}

func TestAfterAnyEditsAndLossesAShardTracksWhatIsWanted(t *testing.T) {
	t.Run("with removals", func(t *testing.T) { playStories(t, true) })
	t.Run("without", func(t *testing.T) { playStories(t, false) })
}

func playStories(t *testing.T, keepsRemovals bool) {
	var shortest string
	var failed int
	for seed := range uint64(3000) {
		s := &story{follower: newFollower(t), rand: rand.New(rand.NewPCG(seed, 0)), copies: [][][]byte{nil}}
		s.model = tracked{map[route.Addr]bool{}, map[route.VP]map[route.Addr]bool{}, map[route.VP]bool{}}
		s.forked, s.unsure, s.keepsRemovals = map[int]bool{}, map[route.VP][]route.Addr{}, keepsRemovals
		if wrong := s.play(); wrong != "" {
			if failed++; shortest == "" || len(wrong) < len(shortest) {
				shortest = wrong
			}
		}
	}
	if failed > 0 {
		t.Errorf("%d stories end wrongly. The shortest:\n%s", failed, shortest)
	}
}

// play returns the story if it ends wrongly.
func (s *story) play() string {
	s.enrol([]route.VP{"a", "c"}, false)
	s.round()
	for nth := range 2 {
		for range s.rand.IntN(20) {
			s.step()
		}
		s.lose(nth)
		for _, name := range []route.VP{"a", "c"} {
			got := s.tracks(name)
			for n := range byte(20) {
				if want := s.model.at[name][host(9, n)]; want != slices.Contains(got, n) && (want || !slices.Contains(s.unsure[name], host(9, n))) {
					s.tell(name, "tracks", got, "but should have", n, want)
					return strings.Join(s.told, "")
				}
			}
		}
	}
	return ""
}
