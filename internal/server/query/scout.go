package query

import (
	"hash/maphash"
	"slices"

	lru "github.com/hashicorp/golang-lru/v2"
	"google.golang.org/protobuf/proto"

	"changewatch.dev/changewatch/api"
)

// extent is how far a first page went: into so many shards, with room for so many paths left at the last.
// It only says whom to ask first. The page is the same if it is wrong.
type extent struct{ shards, room int }

// extents remembers those of recent requests, by their hash.
type extents = lru.Cache[uint64, extent]

var extentSeed = maphash.MakeSeed()

func newExtents() *extents {
	c, _ := lru.New[uint64, extent](8192) // it fails only if the size is not positive
	return c
}

// scout asks shards for their parts of one page of paths. Where each has few, it asks several of the next ones
// at once. A page would otherwise wait in turn for each one's quorum, or in a large cluster for dozens of calls.
type scout struct {
	*answer
	shards []int
	q      pathsQuestion
	// ahead holds what shards have said before their turn.
	ahead map[int]*api.ListPathsResponse
	// named holds the shards of the paths that the request names, if it does. No other is asked.
	named map[int]bool
	// exact is the question that one of them has answered in full.
	exact pageQuestion
	// whole counts the shards that have given all of their paths, and found those paths.
	whole, found int

	// key is set for a first page. It is likely to go as far as it did, and has so far come to reached.
	key             uint64
	likely, reached extent
}

// newScout starts on the confirmations that a first page will need.
func (a *answer) newScout(req *api.ListPathsRequest, shards []int) *scout {
	s := &scout{answer: a, shards: shards}
	if req.GetPageToken() != "" || len(shards) == 1 || len(req.GetOnly()) > 0 {
		return s
	}
	asked, _ := proto.MarshalOptions{Deterministic: true}.Marshal(req) // at worst the extent is another page's
	s.key = maphash.Bytes(extentSeed, asked)
	if likely, known := a.extents.Get(s.key); known && likely.shards <= len(shards) {
		s.likely = likely
	} else if len(shards) <= fewShards { // one shard seldom fills a page, and their confirmations share packets
		a.warm(shards)
	}
	return s
}

// findNamed must follow once the question is set.
func (s *scout) findNamed() {
	if len(s.q.Choice.Only) > 0 && len(s.shards) > 1 {
		s.named = map[int]bool{}
		for vp := range s.q.Choice.Only {
			s.named[s.shardOf(vp)] = true
		}
	}
}

// remember is for a page that has been made.
func (s *scout) remember() {
	if s.key != 0 && s.reached != s.likely && s.looksAhead() {
		s.extents.Add(s.key, s.reached)
	}
}

// looksAhead is false for questions about the past, which cost too much to ask in vain.
func (s *scout) looksAhead() bool { return s.q.Choice.At == 0 && s.q.Choice.Zones == nil }

func (s *scout) ask(page pageQuestion) (part *api.ListPathsResponse, err error) {
	index := page.From.Shard
	if s.named != nil && !s.named[index] {
		return &api.ListPathsResponse{}, s.unlocated
	}
	fromStart := page.From == position{Shard: index} // a shard that is asked ahead answers from its start
	if _, asked := s.ahead[index]; !asked && fromStart {
		if err := s.lookAhead(page); err != nil {
			return nil, err
		}
	}
	if part = s.ahead[index]; part == nil || page != s.exact && (part.GetNextPageToken() != "" || len(part.GetPaths()) > page.Size) {
		parts, err := pathsOp.askAll(s.answer, []int{index}, s.question(page))
		if err != nil {
			return nil, err
		}
		part = parts[0]
	}
	if s.reached.shards == s.whole && s.found <= pathsAtOnce {
		s.reached = extent{s.whole + 1, page.Size}
	}
	if fromStart {
		s.whole, s.found = s.whole+1, s.found+len(part.GetPaths())
	}
	return part, nil
}

func (s *scout) question(page pageQuestion) *pathsQuestion {
	q := s.q
	q.Page = page
	return &q
}

// lookAhead asks the shards that are named, or that the page needed last time, and otherwise twice as many as it seems to need.
func (s *scout) lookAhead(page pageQuestion) error {
	next := s.shards[slices.Index(s.shards, page.From.Shard):]
	if s.named != nil {
		next = slices.DeleteFunc(slices.Clone(next), func(index int) bool { return !s.named[index] })
	}
	switch s.exact = (pageQuestion{}); {
	case !s.looksAhead():
		if s.whole > 0 {
			s.warm(next)
		}
		return nil
	case s.named != nil:
	case s.whole == 0:
		if next = next[:s.likely.shards]; len(next) > 1 {
			s.exact = pageQuestion{position{Shard: next[len(next)-1]}, s.likely.room}
		}
	case s.found > 0:
		next = next[:min(len(next), 2*page.Size*s.whole/s.found)]
	}
	if len(next) < 2 {
		return nil
	}
	all := s.question(pageQuestion{Size: min(page.Size, pathsAtOnce)})
	all.Whole, all.Room = true, page.Size
	parts, err := pathsOp.askEach(s.answer, next, func(index int) *pathsQuestion {
		if s.exact.Size > 0 && index == s.exact.From.Shard {
			return s.question(s.exact)
		}
		return all
	})
	s.ahead = map[int]*api.ListPathsResponse{}
	for i, part := range parts {
		if part.GetNextPageToken() != spared {
			s.ahead[next[i]] = part
		}
	}
	return err
}
