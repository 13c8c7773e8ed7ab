package shard

import (
	"cmp"
	"fmt"
	"sync"

	"github.com/RoaringBitmap/roaring/v2"
	lru "github.com/hashicorp/golang-lru/v2"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/detour/format1"
	"changewatch.dev/changewatch/internal/store/blob"
	"changewatch.dev/changewatch/internal/store/ledger"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// Format 1 worked out a round's routes at each read: from the history, the doubts that stood and the other rounds that were open.
// The upgrade files the last two, so that a closed round goes on giving what it gave then.

// backdrop is what the routes of a round of format 1 are read against.
type backdrop struct {
	// at is when it was filed, or routeset.MaxTime if it is the present.
	at route.Time
	// doubts holds the latest on each path, by the vantage point's index. The present has none of its own.
	doubts []map[routeset.Dest]Doubt
	open   []*oldRound
	// asLeft says that the round has not changed since format 1.
	asLeft bool
}

// oldRound is a round of format 1, ready to predict from.
type oldRound struct {
	*EventLedger
	book func() *format1.Book
}

func (b *backdrop) doubt(vp *VantagePoint, d routeset.Dest) (x Doubt) {
	if b.at == routeset.MaxTime {
		x, _ = vp.Doubt(d)
	} else if vp.Index < len(b.doubts) {
		x = b.doubts[vp.Index][d]
	}
	return x
}

// backdropKey names the backdrop of a round that closed after the upgrade or, with no round, that of the upgrade.
func (r roundID) backdropKey(d day) []byte { return r.key(d, 'u') }

// encodeBackdrop takes in the doubts on the paths given.
func (s *State) encodeBackdrop(open []*EventLedger, paths func(*VantagePoint) *roaring.Bitmap) []byte {
	var w blob.Writer
	w.Int(int64(s.now))
	w.Len(len(s.vps))
	for _, vp := range s.vps {
		doubted := roaring.And(paths(vp), vp.Contradicted())
		w.Bitmap(doubted)
		for d := range routeset.Dests(doubted) {
			x, _ := vp.Doubt(d)
			writeProbe(&w, x)
		}
	}
	w.Len(len(open))
	for _, l := range open {
		l.writeSummary(&w)
		w.Bytes(encodeDetours(l.Detours))
		l.writeAccounts(&w)
	}
	return w
}

func (s *State) decodeBackdrop(value []byte) (*backdrop, error) {
	in := blob.NewReader(value)
	b := &backdrop{at: route.Time(in.Int())}
	for range in.Len() {
		doubts, paths := map[routeset.Dest]Doubt{}, in.Bitmap()
		if in.Err() != nil {
			break
		}
		for d := range routeset.Dests(paths) {
			doubts[d] = readProbe(&in)
		}
		b.doubts = append(b.doubts, doubts)
	}
	for range in.Len() {
		b.open = append(b.open, s.readOldRound(&in))
	}
	return b, in.End()
}

func (s *State) readOldRound(in *blob.Reader) *oldRound {
	l := readSummary(in)
	data, accounts := s.readBody(in)
	book, err := decodeDetours(data)
	in.Fail(err)
	l.accounts = accounts
	return &oldRound{l, sync.OnceValue(func() *format1.Book { return format1.BookOf(book.All()) })}
}

// fileUpgrade must come before the upgrade changes anything.
func (a *applier) fileUpgrade() {
	if len(a.days) > 0 || len(a.ledgers) > 0 {
		a.write.Set(roundID{}.backdropKey(a.openDay(a.now)), a.encodeBackdrop(a.openLedgers1(), (*VantagePoint).Contradicted))
	}
}

// fileClosing keeps the doubts on the paths of a round that was open at the upgrade.
func (a *applier) fileClosing(l *EventLedger) {
	a.write.Set(l.roundID().backdropKey(a.today(a.now)), a.encodeBackdrop(nil, func(vp *VantagePoint) *roaring.Bitmap {
		return l.Account(vp).In(ledger.Changed, ledger.InferredChanged)
	}))
}

func (s *State) openLedgers1() (open []*EventLedger) {
	for _, l := range s.ledgers {
		if !l.Closed {
			open = append(open, l)
		}
	}
	return open
}

// oldCache holds the backdrops and the rounds of format 1 that were read last.
type oldCache struct {
	backdrops *lru.Cache[roundID, *backdrop]
	rounds    *lru.Cache[oldRoundKey, *oldRound]
}

// oldRoundKey tells the states of a round apart: one in rows by its version, and one in memory by how many detours it has.
type oldRoundKey struct {
	roundID
	version uint64
	detours int
}

func newOldCache() oldCache {
	backdrops, _ := lru.New[roundID, *backdrop](4) // they fail only if the size is not positive
	rounds, _ := lru.New[oldRoundKey, *oldRound](8)
	return oldCache{backdrops, rounds}
}

func (s *State) oldRound(l *EventLedger) (*oldRound, error) {
	if !l.inRows {
		return s.oldRoundInMemory(l), nil
	}
	key := oldRoundKey{roundID: l.roundID(), version: l.Version}
	if o, ok := s.old.rounds.Get(key); ok {
		return o, nil
	}
	value, err := s.rows.Get(l.roundID().summaryKey(l.day))
	in := blob.NewReader(value)
	in.Fail(err)
	o := s.readOldRound(&in)
	if err := in.End(); err != nil {
		return nil, fmt.Errorf("reading the ledger of event %d: %w", l.ID, err)
	}
	s.old.rounds.Add(key, o)
	return o, nil
}

func (s *State) oldRoundInMemory(l *EventLedger) *oldRound {
	return &oldRound{l, sync.OnceValue(func() *format1.Book {
		key := oldRoundKey{roundID: l.roundID(), detours: l.Detours.Len()}
		o, ok := s.old.rounds.Get(key)
		if !ok {
			book := format1.BookOf(l.Detours.All())
			o = &oldRound{book: func() *format1.Book { return book }}
			s.old.rounds.Add(key, o)
		}
		return o.book()
	})}
}

// filedBackdrop returns nil if there is none.
func (s *State) filedBackdrop(of roundID, on day) (*backdrop, error) {
	if b, ok := s.old.backdrops.Get(of); ok {
		return b, nil
	}
	var b *backdrop
	key := of.backdropKey(on)
	err := s.scan(key, append(key[:len(key):len(key)], 0), func(_, value []byte) (err error) {
		b, err = s.decodeBackdrop(append([]byte(nil), value...))
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("reading what the upgrade kept of events: %w", err)
	}
	if b != nil {
		s.old.backdrops.Add(of, b)
	}
	return b, nil
}

// backdropOf returns that of a round. One that was open at the upgrade has the rounds of then, and the doubts of its own end.
func (s *State) backdropOf(l *EventLedger) (b backdrop, err error) {
	if b.at, b.asLeft = routeset.MaxTime, s.format1; s.format1 {
		for _, o := range s.openLedgers1() {
			b.open = append(b.open, s.oldRoundInMemory(o))
		}
		return b, nil
	}
	upgrade, err := s.filedBackdrop(roundID{}, s.lastDay1)
	if err != nil {
		return b, err
	}
	if upgrade != nil {
		b.open, b.asLeft = upgrade.open, l.Closed && l.ClosedAt <= upgrade.at
	}
	if !l.Closed {
		return b, nil
	}
	own, err := s.filedBackdrop(l.roundID(), dayOf(l.ClosedAt))
	if own = cmp.Or(own, upgrade); own != nil {
		b.at, b.doubts = own.at, own.doubts
	}
	return b, err
}
