package pool

import (
	"time"

	"changewatch.dev/changewatch/internal/route"
)

// BulletinLife is how long a new leader can still hear of a bulletin. Routers have long converged by then,
// and what a site's samples showed is in the ledgers.
const BulletinLife = 5 * time.Minute

const (
	// boardSize bounds the board to some 50 MB, in samples.
	boardSize = 1 << 20
	// newsSize bounds one answer, so that a new leader catches up in a few calls and none takes long.
	newsSize = 1 << 15
)

type author struct {
	shard   int
	planner uint64
}

type posting struct {
	Bulletin
	author
	at route.Time
}

// board holds the recent bulletins in the order in which they came.
type board struct {
	postings    []posting
	first, size int
}

func (b *board) post(now route.Time, by author, bulletin Bulletin) {
	if bulletin.Number = b.first + len(b.postings); bulletin.size() > 0 {
		b.postings, b.size = append(b.postings, posting{bulletin, by, now}), b.size+bulletin.size()
	}
	for len(b.postings) > 0 && (b.size > boardSize || now.Sub(b.postings[0].at) > BulletinLife) {
		b.size -= b.postings[0].size()
		b.postings[0], b.postings, b.first = posting{}, b.postings[1:], b.first+1
	}
}

// since returns the bulletins from number next on that the reader did not write, and the number to ask for then.
func (b *board) since(next int, reader author) (news []Bulletin, after int) {
	size := 0
	for after = max(next, b.first); after < b.first+len(b.postings) && size < newsSize; after++ {
		if p := &b.postings[after-b.first]; p.author != reader {
			news, size = append(news, p.Bulletin), size+p.size()
		}
	}
	return news, after
}
