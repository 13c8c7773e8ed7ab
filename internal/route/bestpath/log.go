package bestpath

import (
	"cmp"
	"slices"
	"time"
)

const (
	// Life is how long a move can be fetched, so that a shard's new leader hears of all that the last one was still acting on.
	Life = 3 * time.Minute
	// MostLogged is the prefixes that one feed's moves may have. Beyond it the oldest are lost.
	MostLogged = 1 << 17
	// mostAnswered is about the prefixes in one answer, which its feeds share evenly.
	mostAnswered = 1 << 15
	// unfollowedAfter is many of a planner's questions, and an election.
	unfollowedAfter = 15 * time.Second
)

// log is a feed's recent moves.
type log struct {
	moves []logged
	// first is the number of the oldest, and size counts their prefixes.
	first uint64
	size  int
	asked time.Time
}

type logged struct {
	Move
	at time.Time
}

func (l *log) followed(now time.Time) bool { return now.Sub(l.asked) < unfollowedAfter }

func (l *log) add(now time.Time, m Move) {
	l.moves, l.size = append(l.moves, logged{m, now}), l.size+len(m.Prefixes)
	l.trim(now)
}

func (l *log) trim(now time.Time) {
	for len(l.moves) > 0 && (l.size > MostLogged || now.Sub(l.moves[0].at) > Life) {
		l.size -= len(l.moves[0].Prefixes)
		l.moves[0], l.moves, l.first = logged{}, l.moves[1:], l.first+1
	}
}

// since returns the moves from a number on, until they have room prefixes, and the number of the next.
func (l *log) since(now time.Time, next uint64, room int) (moves []Move, after uint64) {
	l.asked = now
	l.trim(now)
	for after = max(next, l.first); after-l.first < uint64(len(l.moves)) && room > 0; after++ {
		m := l.moves[after-l.first]
		m.Age = now.Sub(m.at)
		moves, room = append(moves, m.Move), room-len(m.Prefixes)
	}
	return moves, after
}

// Answer answers a planner. It may be asked the same again.
func (fs *Feeds) Answer(now time.Time, q *Question) *Answer {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	a := &Answer{Listed: q.Routers}
	for i := 0; q.Routers && i < len(fs.feeds); i++ {
		a.Routers = append(a.Routers, fs.feeds[i].router)
	}
	room := mostAnswered
	for i, c := range q.Since {
		at, open := slices.BinarySearchFunc(fs.feeds, c.Feed, func(f *Feed, id ID) int { return cmp.Compare(f.router.ID, id) })
		if !open {
			continue
		}
		news := News{Cursor: c}
		if news.Moves, news.Cursor.Next = fs.feeds[at].log.since(now, c.Next, max(room/(len(q.Since)-i), 1)); len(news.Moves) > 0 {
			a.News = append(a.News, news)
		}
		for _, m := range news.Moves {
			room -= len(m.Prefixes)
		}
	}
	return a
}
