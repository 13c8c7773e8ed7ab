package feed

import (
	"container/list"
	"fmt"
	"hash/crc32"
	"net/netip"
	"sync"
	"time"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/event"
)

const (
	// repeatAfter is when a hint is given again. A router speaks before it and its neighbours forward the new way.
	repeatAfter = 3 * time.Second
	// staleAfter is how long a hint may wait for its turn.
	staleAfter = 30 * time.Second
	// mostWaiting subjects are held, in all and for one speaker.
	mostWaiting, mostPerSpeaker = 1 << 16, 1000
	// A speaker that has filled its lane is in flood, until a second brings fewer than calmRate messages.
	calmRate = 50
	// floodSample subjects stand for a flood that has no peer to hint at. The planner finds the rest from any that has moved.
	floodSample = 8
)

// subject is a prefix or a hop.
type subject struct {
	prefix netip.Prefix
	hop    route.Addr
}

func (s subject) hint() event.Hint {
	if s.prefix.IsValid() {
		return event.Hint{Prefix: s.prefix.String()}
	}
	return event.Hint{Hops: []route.Addr{s.hop}}
}

// speaker is a router, with the BGP peer whose routes it passes on if there is one.
type speaker struct {
	router netip.Addr
	peer   peerKey
	// outward says that they are the routes which it sends to that peer.
	outward bool
}

func (s speaker) id() uint32 {
	return max(crc32.ChecksumIEEE(fmt.Append(nil, s.router, s.peer.kind, s.peer.distinguisher, s.peer.address, s.peer.id, s.outward)), 1)
}

// standIns returns what takes the place of all that a speaker has waiting: its peer, or with none a few from all over.
func (s speaker) standIns(waiting []subject) (few []subject) {
	if s.peer.address.IsGlobalUnicast() {
		return []subject{{hop: route.AddrOf(s.peer.address)}}
	}
	for i := range floodSample {
		few = append(few, waiting[i*len(waiting)/floodSample])
	}
	return few
}

// mention is a subject with the one who spoke of it.
type mention struct {
	subject
	speaker speaker
}

// lane holds one speaker's subjects. The newest go first, since their changes are the least likely to be known.
type lane struct {
	speaker speaker
	waiting []subject
	// In a flood, messages counts those since the start of the second.
	flood    bool
	second   time.Time
	messages int
}

// pending is a subject that waits in a lane or for its repeat.
type pending struct {
	heard time.Time
	// news says that it has been heard of since it was last sent.
	news bool
	// speaker is the last that spoke of it.
	speaker speaker
}

// queue merges subjects and serves speakers in turn, so that one's flood does not hold up another's news.
type queue struct {
	count func(outcome, int)

	mu      sync.Mutex
	pending map[subject]pending
	lanes   map[speaker]*lane
	turns   list.List
	// repeats is in order of time, and takes its turn like a lane.
	repeats []repeat
}

type repeat struct {
	subject subject
	due     time.Time
}

func newQueue(count func(outcome, int)) *queue {
	q := &queue{count: count, pending: map[subject]pending{}, lanes: map[speaker]*lane{}}
	q.turns.PushBack((*lane)(nil))
	return q
}

// floods counts a message, and reports whether its speaker is in flood, so that it is not worth reading.
func (q *queue) floods(now time.Time, who speaker) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	l := q.lanes[who]
	if l == nil || !l.inFlood(now) {
		return false
	}
	l.messages++
	return true
}

func (l *lane) inFlood(now time.Time) bool {
	if elapsed := now.Sub(l.second); l.flood && elapsed >= time.Second {
		l.flood, l.second, l.messages = float64(l.messages) >= calmRate*elapsed.Seconds(), now, 0
	}
	return l.flood
}

// add takes what one message said. A session that changes more than a lane holds has one cause, most likely a table
// being sent or a link to the peer, so a few hints take the place of all its prefixes.
func (q *queue) add(now time.Time, who speaker, subjects []subject) {
	q.mu.Lock()
	defer q.mu.Unlock()
	l := q.lanes[who]
	for i, s := range subjects {
		if l != nil && len(l.waiting) == mostPerSpeaker {
			q.count(dropped, len(l.waiting)+len(subjects)-i)
			for _, s := range l.waiting {
				delete(q.pending, s)
			}
			few := who.standIns(l.waiting)
			l.waiting, l.flood, l.second, l.messages = nil, true, now, 0
			for _, s := range few {
				q.put(now, who, s)
			}
			return
		}
		q.put(now, who, s)
		l = q.lanes[who]
	}
}

func (q *queue) put(now time.Time, who speaker, s subject) {
	_, known := q.pending[s]
	switch {
	case known:
		q.count(merged, 1)
	case len(q.pending) >= mostWaiting:
		q.count(dropped, 1)
		return
	default:
		l := q.lanes[who]
		if l == nil {
			l = &lane{speaker: who}
			q.lanes[who] = l
			q.turns.PushFront(l) // a speaker that has been quiet waits for no other
		}
		l.waiting = append(l.waiting, s)
	}
	q.pending[s] = pending{heard: now, news: true, speaker: who}
}

// take returns the next subjects to send.
func (q *queue) take(now time.Time, most int) (subjects []mention) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for idle := 0; len(subjects) < most && idle < q.turns.Len(); {
		turn := q.turns.Front()
		q.turns.MoveToBack(turn)
		l := turn.Value.(*lane)
		s, ok := q.next(now, l)
		switch {
		case ok:
			m := mention{s, q.pending[s].speaker}
			if idle = 0; q.release(now, s) {
				subjects = append(subjects, m)
			}
		case l == nil || l.inFlood(now):
			idle++
		default:
			q.turns.Remove(turn)
			delete(q.lanes, l.speaker)
		}
	}
	return subjects
}

// next takes a subject from a lane, or from the repeats if that is nil.
func (q *queue) next(now time.Time, l *lane) (s subject, ok bool) {
	switch {
	case l != nil && len(l.waiting) > 0:
		last := len(l.waiting) - 1
		s, l.waiting = l.waiting[last], l.waiting[:last]
	case l == nil && len(q.repeats) > 0 && !q.repeats[0].due.After(now):
		s, q.repeats = q.repeats[0].subject, q.repeats[1:]
	default:
		return s, false
	}
	return s, true
}

// release reports whether a subject whose turn has come is still worth sending. If it was news, it will be repeated.
func (q *queue) release(now time.Time, s subject) bool {
	p := q.pending[s]
	delete(q.pending, s)
	if now.Sub(p.heard) > staleAfter {
		q.count(dropped, 1)
		return false
	}
	if p.news {
		q.pending[s], q.repeats = pending{heard: p.heard, speaker: p.speaker}, append(q.repeats, repeat{s, now.Add(repeatAfter)})
	}
	return true
}

// failed has subjects that did not reach the catalog tried again until they are stale.
func (q *queue) failed(subjects []mention) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, s := range subjects {
		if p, ok := q.pending[s.subject]; ok {
			p.news = true
			q.pending[s.subject] = p
		}
	}
}
