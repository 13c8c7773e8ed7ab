package pool

import (
	"slices"

	"changewatch.dev/changewatch/internal/plan/cause"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/event"
)

// The paths that an undo leaves cut off, or a null route of some prefixes, may be too small a share of any cell for a roll call to show.
// But the shards have traced each of them, and can count them.

func (p *Pool) noteCutOff(shard int, s *Sighting) {
	if f := p.byID[s.LeftBy]; f != nil && f.Status == event.Undone {
		if f.cutOff == nil {
			f.cutOff = map[int]int{}
		}
		f.cutOff[shard] = s.CutOff
	} else if s.LeftBy == 0 && s.CutOff > 0 {
		counts, origin := p.swapOf(p.shards[shard].at, &s.Change).cutOff, p.originOf(&s.Change)
		if counts[origin] == nil {
			counts[origin] = make([]int, len(p.shards))
		}
		counts[origin][shard] = s.CutOff
	}
}

// nulled returns the cell of an origin that has enough such paths for an event, if no cell of more than one destination was found.
func (p *Pool) nulled(now route.Time, c *rollCall, best estimate, found bool) (estimate, bool) {
	if c.sighting.CutOff == 0 || c.sighting.LeftBy != 0 {
		return best, false
	}
	cutOff := sum(p.swapOf(now, &c.Change).cutOff[p.originOf(&c.Change)])
	i := slices.IndexFunc(c.Cells, func(cell cause.Cell) bool { return !cell.Wide() && !cell.Dest.Answers() })
	if cutOff < slight || i < 0 || found && !best.Dest.Answers() {
		return best, false
	}
	own := c.estimate(i)
	own.moved, own.paths = float64(cutOff), own.paths+float64(cutOff)
	return own, true
}

// scattered returns the whole of the hop at which such paths break off, if they are enough for an event and the best cell has few of them.
func (p *Pool) scattered(c *rollCall, best estimate, found bool) (estimate, bool) {
	f := p.byID[c.sighting.LeftBy]
	if f == nil || f.Status != event.Undone || !c.Change.New.Stop.Broken() || found && best.Wide() {
		return best, false
	}
	cutOff := 0
	for _, n := range f.cutOff {
		cutOff += n
	}
	if cutOff < slight || found && 2*best.moved >= float64(cutOff) && best.moved >= slight {
		return best, false
	}
	i := slices.IndexFunc(c.Cells, func(cell cause.Cell) bool { return cell.Wide() && slices.Contains(f.cells(), cell) })
	whole := c.estimate(max(i, 0))
	whole.moved, whole.paths = float64(cutOff), max(whole.paths, float64(cutOff))
	return whole, true
}

// adopted reports whether a path that an undo left behind is in a site that has been found since, which will take it.
func (p *Pool) adopted(s *Sighting) bool {
	c, left := &s.Change, p.byID[s.LeftBy]
	return left != nil && slices.ContainsFunc(p.files, func(f *file) bool {
		return f.Status.Live() && (f == left || f.Began > left.Closed) && slices.ContainsFunc(f.cause, func(at *cause.Place) bool {
			return at.Cell.Admits(c.VP, c.Dest, p.originOf(c)) && at.Cell.Left(c.Old, c.New)
		})
	})
}
