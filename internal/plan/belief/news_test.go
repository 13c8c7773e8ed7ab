package belief_test

import (
	"math/rand/v2"
	"testing"

	"changewatch.dev/changewatch/internal/plan/alike"
	"changewatch.dev/changewatch/internal/plan/atlas"
	"changewatch.dev/changewatch/internal/plan/belief"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
)

func TestAMemoThatNoNewsHasTouchedChangesNoEstimate(t *testing.T) {
	const classes = 600
	rng := rand.New(rand.NewPCG(1, 2))
	classOf := func(d routeset.Dest) atlas.Class { return atlas.Class{Origin: atlas.Origin(d/2 + 1), Alike: d} }
	newWord := func() *belief.Word {
		return belief.NewWord(func(c atlas.Class) []alike.Upstream {
			return []alike.Upstream{alike.UpstreamOf(0, route.ASN(c.Origin%7+1), 1)}
		})
	}
	word := newWord()
	models := []*belief.Model{belief.New(word, belief.Count{}), belief.New(word, belief.Count{})}
	m, memos, touched := models[0], make([]belief.Memo, classes), 0
	m.CountPaths(m.Row(2, 0), 1)
	var news belief.News
	for step := range 120 {
		for range 40 {
			from, d := models[rng.IntN(2)], routeset.Dest(rng.IntN(classes))
			from.Add(belief.Sample{Row: from.Row(belief.Source(2+rng.IntN(2)), belief.Leg(rng.IntN(2))), Class: classOf(d), Dest: d, At: route.Time(step), Moved: d%14 < 5 != (rng.IntN(8) == 0), Fair: true})
		}
		switch word.Refresh(); step {
		case 50:
			models[1].Restart(30)
		case 70:
			m.Restart(60)
		case 100:
			word = newWord()
			m.Listen(word)
		}
		m.TakeNews(&news)
		for d := range routeset.Dest(classes) {
			if news.Touches(m.Row(2, 0), classOf(d).Origin, &memos[d]) {
				touched++
			}
			if got, want := m.Estimate(m.Row(2, 0), classOf(d), &memos[d]), m.Estimate(m.Row(2, 0), classOf(d), new(belief.Memo)); got != want {
				t.Fatalf("at step %d class %d has %+v, and %+v without its memo", step, d, got, want)
			}
		}
	}
	if touched > 120*classes/2 {
		t.Errorf("the news touched %d of %d estimates", touched, 120*classes)
	}
}
