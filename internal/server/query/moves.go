package query

import (
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/wire"
)

// Predicting the routes of millions of paths takes a minute of one core. So a stream of an event's paths picks
// several pages ahead, which is quick, and has them written out by all the servers that hold their shard.

const (
	pagesPicked = 4
	// helpWait is how long another server may take over a page. After that the stream does without that server for shunFor.
	helpWait, shunFor = time.Second, 10 * time.Second
	// oldestSent is the age at which a page is not sent. Working ahead is of no use to so slow a reader.
	oldestSent = 3 * time.Second
)

// picked is the paths of a page, all of one shard.
type picked struct {
	Batches []batch
	Next    string
}

var pickOp = newOp("pick", func(r *read, q *pathsQuestion) (*picked, error) {
	c, err := r.chooser(&q.Choice)
	if err != nil {
		return nil, err
	}
	return c.pick(q)
})

type writeQuestion struct {
	Paths   pathsQuestion
	Batches []batch
}

var writeOp = newOp("write", func(r *read, q *writeQuestion) (*api.ListPathsResponse, error) {
	return (&chooser{read: r, choice: &q.Paths.Choice, patient: true}).write(&q.Paths, q.Batches, 1)
})

// draft is a page whose paths have been picked.
type draft struct {
	picked
	shard int
	paths int
	q     pathsQuestion
	asOf  route.Time

	// done is closed once page or err is set.
	done chan struct{}
	page *api.ListPathsResponse
	err  error
}

// movesStream is one stream's work ahead of its reader.
type movesStream struct {
	*Service
	// ahead holds the drafts in order, and written a report for each once it is done.
	ahead   chan *draft
	written chan outcome
	running sync.WaitGroup
	// writing counts the pages at each server, this one being "". failed says when each last let the stream down.
	writing map[string]int
	failed  map[string]route.Time
}

type outcome struct {
	server string
	failed bool
}

// streamMoves sends pages, and moves req past each. It reports whether it came to the end.
func (s *Service) streamMoves(ctx context.Context, req *api.ListPathsRequest, ahead int, send func(*api.ListPathsResponse) error) (ended bool, err error) {
	m := &movesStream{
		Service: s, ahead: make(chan *draft, ahead), written: make(chan outcome),
		writing: map[string]int{}, failed: map[string]route.Time{},
	}
	defer m.running.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	own := proto.CloneOf(req)
	m.running.Go(func() { m.draftAll(ctx, own) })
	for d := range m.ahead {
		if <-d.done; d.err != nil {
			return false, d.err
		}
		if s.store.Now().Sub(d.asOf) > oldestSent {
			return false, nil
		}
		if err := s.seal(ctx, d.page, &d.q.Choice, d.Next); err != nil {
			return false, err
		}
		if d.page.AsOf = wire.Stamp(d.asOf); !req.GetCompact() {
			d.page.Expand()
		}
		if err := send(d.page); err != nil || d.Next == "" {
			return true, err
		}
		req.PageToken = d.q.Choice.pin().On(d.Next)
	}
	return false, ctx.Err()
}

func (m *movesStream) draftAll(ctx context.Context, req *api.ListPathsRequest) {
	defer close(m.ahead)
	for more := true; more; more = req.GetPageToken() != "" {
		drafts, err := m.begin(ctx).draftPages(req)
		if err != nil {
			drafts = []*draft{{err: err}}
		}
		for _, d := range drafts {
			server, ok := m.freeServer(ctx, d.shard)
			if d.done, req.PageToken = make(chan struct{}), d.q.Choice.pin().On(d.Next); !ok || !put(ctx, m.ahead, d) {
				return
			}
			m.running.Go(func() { put(ctx, m.written, outcome{server, m.write(ctx, d, server)}) })
		}
	}
}

// freeServer waits until a server has room for a page. If others help, this one takes few: it has all of them to send.
func (m *movesStream) freeServer(ctx context.Context, index int) (server string, ok bool) {
	for {
		helpers := slices.DeleteFunc(m.store.Helpers(index), func(name string) bool { return m.store.Now().Sub(m.failed[name]) < shunFor })
		each := min(cap(m.slots), mostListers)
		best, room := "", (each+len(helpers))/(1+len(helpers))-m.writing[""]
		for _, name := range helpers {
			if each-m.writing[name] > room {
				best, room = name, each-m.writing[name]
			}
		}
		if room > 0 {
			m.writing[best]++
			return best, true
		}
		select {
		case o := <-m.written:
			if m.writing[o.server]--; o.failed {
				m.failed[o.server] = m.store.Now()
			}
		case <-ctx.Done():
			return "", false
		}
	}
}

func put[T any](ctx context.Context, to chan<- T, v T) bool {
	select {
	case to <- v:
		return true
	case <-ctx.Done():
		return false
	}
}

// draftPages picks the next few pages. There is always one, if only to carry the token.
func (a *answer) draftPages(req *api.ListPathsRequest) (drafts []*draft, err error) {
	q, err := a.parsePaths(req)
	if err != nil {
		return nil, err
	}
	last, size := &draft{}, int(req.GetPageSize())
	drafts = append(drafts, last)
	shards := a.shardsOf(q.Choice.Filter.VP)
	next, err := a.turnPage(req, shards, a.inTurn(shards, func(page pageQuestion) (n int, next string, err error) {
		index, asked := page.From.Shard, q
		asked.Page = pageQuestion{page.From, page.Size * pagesPicked}
		part, err := pickOp.ask(a, index, &asked)
		if err != nil {
			return 0, "", err
		}
		for _, b := range part.Batches {
			for dests := range slices.Chunk(b.Dests, size) {
				if last.paths > 0 && (last.shard != index || last.paths+len(dests) > size) {
					last.Next = token(position{Shard: index, VP: b.VP, Dest: dests[0]})
					last = &draft{}
					drafts = append(drafts, last)
				}
				last.shard, last.Batches, last.paths = index, append(last.Batches, batch{VP: b.VP, Dests: dests}), last.paths+len(dests)
			}
			n += len(b.Dests)
		}
		return (n + pagesPicked - 1) / pagesPicked, part.Next, nil
	}))
	last.Next = next
	for _, d := range drafts {
		d.q, d.asOf = q, a.age()
	}
	return drafts, err
}

// write has a page written by another server, or here if that is "". If the other fails, it says so and writes the page here.
func (m *movesStream) write(ctx context.Context, d *draft, server string) (failed bool) {
	defer close(d.done)
	if d.page = new(api.ListPathsResponse); d.paths == 0 {
		return false
	}
	q := &writeQuestion{d.q, d.Batches}
	if server != "" {
		wait, cancel := context.WithTimeout(ctx, helpWait)
		defer cancel()
		pages, err := writeOp.forward(m.begin(wait), server, []int{d.shard}, func(int) *writeQuestion { return q })
		if err == nil {
			d.page = pages[d.shard]
			return false
		}
	}
	d.page, d.err = writeOp.ask(m.begin(ctx), d.shard, q)
	return server != ""
}
