package bestpath

import (
	"encoding/binary"
	"math"
	"net/netip"
	"slices"
	"sync"
	"time"

	"changewatch.dev/changewatch/internal/route"
)

const (
	// MostRoutes is five full tables. A feed keeps no more, in mostPagesEach at most, so an endless one costs only itself.
	MostRoutes    = 6_000_000
	mostPagesEach = 1 << 14
	// mostPages bounds all feeds together to 3 GiB, or 500 full tables.
	mostPages = 1 << 19
	pageSize  = 1024
	// longestPath is far over that of any route in use.
	longestPath = 32
)

// Feeds are those of all routers at one server. They and their tables are safe for concurrent use.
type Feeds struct {
	mu     sync.Mutex
	feeds  []*Feed // by ID
	lastID ID
	pages  int
	// Routers share prefixes, and AS paths but for their first AS. So a route takes six bytes.
	prefixes numbering[netip.Prefix]
	tails    numbering[string]
}

// New returns none. IDs begin after first, which must be far from that of the server's last run.
func New(first ID) *Feeds { return &Feeds{lastID: first} }

// Feed is what one router has said since it connected.
type Feed struct {
	all           *Feeds
	router        Router
	tables        []*Table
	routes, pages int
	log           log
}

// Table is the router's best routes, or all that it has accepted from one neighbour.
type Table struct {
	*Feed
	held   []*page
	routes int
	heads  numbering[head]
}

// page holds the ways of some prefixes, by their numbers. A head of zero is a prefix that has never been announced.
type page struct {
	heads [pageSize]uint16
	tails [pageSize]uint32
}

func (p *page) at(i uint32) held { return held{uint32(p.heads[i]), p.tails[i]} }

type head struct {
	next      route.Addr
	first     route.ASN
	withdrawn bool
}

// held is a way as a table has it.
type held struct{ head, tail uint32 }

// Connect begins a feed.
func (fs *Feeds) Connect() *Feed {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	fs.lastID++
	f := &Feed{all: fs, router: Router{ID: fs.lastID}}
	fs.feeds = append(fs.feeds, f)
	return f
}

// Describe says whose it is. The ID is ignored, and the addresses must not change afterwards.
func (f *Feed) Describe(r Router) {
	f.all.mu.Lock()
	defer f.all.mu.Unlock()
	r.ID = f.router.ID
	f.router = r
}

// Disconnect forgets it. That moves nothing, since the router forwards as before. Its tables must not be used again.
func (f *Feed) Disconnect() {
	fs := f.all
	fs.mu.Lock()
	defer fs.mu.Unlock()
	fs.feeds, fs.pages = slices.DeleteFunc(fs.feeds, func(o *Feed) bool { return o == f }), fs.pages-f.pages
}

// Open begins a table.
func (f *Feed) Open() *Table {
	f.all.mu.Lock()
	defer f.all.mu.Unlock()
	t := &Table{Feed: f}
	f.tables = append(f.tables, t)
	return t
}

// Close forgets it, and it must not be used again. If its neighbour is lost, all its routes are withdrawn.
func (t *Table) Close(now time.Time, lost bool) {
	f, fs := t.Feed, t.all
	fs.mu.Lock()
	defer fs.mu.Unlock()
	var ways []held
	prefixes := map[held][]netip.Prefix{}
	for at, p := range t.held {
		if p == nil {
			continue
		}
		f.pages, fs.pages = f.pages-1, fs.pages-1
		for i := 0; lost && i < pageSize; i++ {
			if w := p.at(uint32(i)); w.head != 0 && !t.heads.values[w.head].withdrawn {
				if prefixes[w] == nil {
					ways = append(ways, w)
				}
				prefixes[w] = append(prefixes[w], fs.prefixes.values[at*pageSize+i])
			}
		}
	}
	for _, w := range ways {
		f.log.add(now, Move{From: t.way(w), To: Way{Withdrawn: true}, Prefixes: prefixes[w]})
	}
	f.tables, f.routes = slices.DeleteFunc(f.tables, func(o *Table) bool { return o == t }), f.routes-t.routes
}

// Update takes in the way that some prefixes now have. It returns those of which no planner will hear, though they may have changed.
func (t *Table) Update(now time.Time, prefixes []netip.Prefix, to Way) (untold []netip.Prefix) {
	fs := t.all
	fs.mu.Lock()
	defer fs.mu.Unlock()
	if fs.prefixes.crowded() || fs.tails.crowded() {
		fs.sweep()
	}
	is, fits := t.hold(to)
	if !fits {
		return prefixes
	}
	var was held
	var moved []netip.Prefix
	for _, prefix := range prefixes {
		old := t.put(prefix, is, !to.Withdrawn)
		if old.head == 0 || old == is {
			// A neighbour's route may have become the best, or ceased to be, by some other attribute.
			if old.head == 0 || !t.router.Chosen {
				untold = append(untold, prefix)
			}
			continue
		}
		if old != was {
			t.note(now, was, is, moved)
			was, moved = old, nil
		}
		moved = append(moved, prefix)
	}
	if t.note(now, was, is, moved); !t.log.followed(now) {
		return prefixes
	}
	return untold
}

// put gives a prefix a way, if there is room, and returns the one that it had.
func (t *Table) put(prefix netip.Prefix, is held, announced bool) (old held) {
	f, fs := t.Feed, t.all
	n, numbered := fs.prefixes.numbers[prefix]
	if at := int(n / pageSize); numbered && at < len(t.held) && t.held[at] != nil {
		old = t.held[at].at(n % pageSize)
	}
	if old.head == 0 {
		if !announced || f.routes >= MostRoutes || f.pages >= mostPagesEach || fs.pages >= mostPages {
			return old
		}
		if t.routes, f.routes = t.routes+1, f.routes+1; !numbered {
			n = fs.prefixes.number(prefix)
		}
	}
	for int(n/pageSize) >= len(t.held) {
		t.held = append(t.held, nil)
	}
	if t.held[n/pageSize] == nil {
		t.held[n/pageSize], f.pages, fs.pages = new(page), f.pages+1, fs.pages+1
	}
	p := t.held[n/pageSize]
	p.heads[n%pageSize], p.tails[n%pageSize] = uint16(is.head), is.tail
	return old
}

func (t *Table) note(now time.Time, was, is held, moved []netip.Prefix) {
	if len(moved) > 0 {
		t.log.add(now, Move{From: t.way(was), To: t.way(is), Prefixes: moved})
	}
}

func (t *Table) hold(w Way) (_ held, fits bool) {
	h, rest := head{next: w.Next, withdrawn: w.Withdrawn}, w.Path[:min(len(w.Path), longestPath)]
	if len(rest) > 0 {
		h.first, rest = rest[0], rest[1:]
	}
	if _, known := t.heads.numbers[h]; !known && len(t.heads.numbers) >= math.MaxUint16 {
		return held{}, false
	}
	tail := make([]byte, 0, 4*longestPath)
	for _, as := range rest {
		tail = binary.BigEndian.AppendUint32(tail, uint32(as))
	}
	return held{t.heads.number(h), t.all.tails.number(string(tail))}, true
}

func (t *Table) way(of held) Way {
	h := t.heads.values[of.head]
	w := Way{Next: h.next, Withdrawn: h.withdrawn}
	if h.first != 0 {
		w.Path = append(w.Path, h.first)
	}
	for as := range slices.Chunk([]byte(t.all.tails.values[of.tail]), 4) {
		w.Path = append(w.Path, route.ASN(binary.BigEndian.Uint32(as)))
	}
	return w
}

// sweep frees the numbers that no table uses.
func (fs *Feeds) sweep() {
	prefixes, tails := make([]bool, len(fs.prefixes.values)), make([]bool, len(fs.tails.values))
	for _, f := range fs.feeds {
		for _, t := range f.tables {
			for at, p := range t.held {
				for i := 0; p != nil && i < pageSize; i++ {
					if p.heads[i] != 0 {
						prefixes[at*pageSize+i], tails[p.tails[i]] = true, true
					}
				}
			}
		}
	}
	fs.prefixes.keep(prefixes)
	fs.tails.keep(tails)
}
