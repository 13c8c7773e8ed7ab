package query

import (
	"slices"

	"changewatch.dev/changewatch/api"
)

// scout asks shards for their parts of one page of paths. Where each has few, it asks several of the next ones
// at once. A page would otherwise wait in turn for each one's lock, or in a large cluster for dozens of calls.
type scout struct {
	*answer
	shards []int
	q      pathsQuestion
	// ahead holds what shards have said before their turn. It is nil for one that had too many paths.
	ahead map[int]*api.ListPathsResponse
	// whole counts the shards that have given all of their paths, and found those paths.
	whole, found int
}

func (s *scout) ask(page pageQuestion) (part *api.ListPathsResponse, err error) {
	index := page.From.Shard
	if _, asked := s.ahead[index]; !asked {
		if err := s.lookAhead(page); err != nil {
			return nil, err
		}
	}
	if part = s.ahead[index]; part == nil || len(part.GetPaths()) > page.Size {
		part, err = pathsOp.ask(s.answer, index, s.question(page))
	}
	if page.From == (position{Shard: index}) {
		s.whole, s.found = s.whole+1, s.found+len(part.GetPaths())
	}
	return part, err
}

func (s *scout) question(page pageQuestion) *pathsQuestion {
	q := s.q
	q.Page = page
	return &q
}

// lookAhead asks twice as many shards as the page seems to need. Questions about the past cost too much to ask in vain.
func (s *scout) lookAhead(page pageQuestion) error {
	next := s.shards[slices.Index(s.shards, page.From.Shard):]
	if s.found > 0 {
		next = next[:min(len(next), 2*page.Size*s.whole/s.found)]
	}
	if s.whole == 0 || len(next) < 2 || s.q.Choice.At != 0 || s.q.Choice.Zones != nil {
		return nil
	}
	parts, err := pathsOp.askEach(s.answer, next, func(index int) *pathsQuestion {
		q := s.question(pageQuestion{position{Shard: index}, min(page.Size, pathsAtOnce)})
		q.Whole = true
		return q
	})
	s.ahead = map[int]*api.ListPathsResponse{}
	for i, part := range parts {
		if s.ahead[next[i]] = part; part.GetNextPageToken() != "" {
			s.ahead[next[i]] = nil
		}
	}
	return err
}
