package chart

import "math/bits"

// odds holds how often each kind of guess has proved wrong. Networks differ too much for fixed figures.
type odds struct {
	ways [2][counts][records]tally
	ases [likenesses][8]tally
}

// tally counts recent trials.
type tally struct{ trials, wrong float32 }

func (t *tally) add(wrong bool) {
	const fading = 1 - 1.0/20_000
	t.trials, t.wrong = t.trials*fading+1, t.wrong*fading+float32(one(wrong))
}

// chance starts from a guess, which counts for two trials.
func (t *tally) chance(guess float32) float32 { return (t.wrong + 2*guess) / (t.trials + 2) }

// grounds sorts fans by how likely they are to lack a way.
type grounds struct {
	// borrowed is 1 for a fan of other goals.
	borrowed uint8
	// count goes by the fan's total, and record by how its only hop has done in all fans.
	count, record uint8
}

const counts, records = 16, 12

func (c *Chart) groundsOf(f fan, borrowed bool) grounds {
	g := grounds{borrowed: uint8(one(borrowed)), count: uint8(min(f.total, 7+bits.Len(uint(f.total))))}
	switch {
	case f.kinds > 1:
		g.record = uint8(one(f.kinds > 2))
	case f.only < firstHop:
		g.record = 2 + uint8(one(f.only == arrival))
	case c.hops[f.only].forked:
		g.record = 4
	default:
		g.record = 5 + uint8(min(bits.Len8(c.hops[f.only].repeats), records-6))
	}
	return g
}

func (o *odds) of(g grounds) *tally { return &o.ways[g.borrowed][g.count][g.record] }

func (o *odds) ofNewWay(g grounds) float32 {
	return o.of(g).chance(0.5 / float32(int(1)<<(2*g.count/3)))
}
