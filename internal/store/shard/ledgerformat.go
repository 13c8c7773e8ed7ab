package shard

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/detour"
	"changewatch.dev/changewatch/internal/store/blob"
	"changewatch.dev/changewatch/internal/store/codec"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/kv"
	"changewatch.dev/changewatch/internal/store/ledger"
)

// A ledger's stored form is its summary, a body of detours and accounts, and in a checkpoint of format 2 the rest.

// audited is added to the status in a summary that ends with an audit, as none did before format 3.
const audited = 1 << 8

func (l *EventLedger) writeSummary(w *blob.Writer) {
	status := int(l.ClosedAs)
	if l.Audit != (ledger.Audit{}) {
		status |= audited
	}
	w.Uint(uint64(l.ID))
	w.Uint(l.Version)
	w.Int(int64(l.ClosedAt))
	for _, n := range append([]int{status, l.Round, l.Leads, l.Missing, l.Reporting}, l.Counts[:]...) {
		w.Int(int64(n))
	}
	if status&audited != 0 {
		for _, n := range l.Audit.Counts() {
			w.Int(int64(*n))
		}
		w.Uint(math.Float64bits(l.Audit.Stride))
	}
}

func readSummary(in *blob.Reader) *EventLedger {
	l := &EventLedger{ID: event.ID(in.Uint()), Version: in.Uint(), ClosedAt: route.Time(in.Int())}
	status := in.Int()
	l.ClosedAs = event.Status(status &^ audited)
	l.Closed = !l.ClosedAs.Live()
	l.Round, l.Leads, l.Missing, l.Reporting = int(in.Int()), int(in.Int()), int(in.Int()), int(in.Int())
	for state := range ledger.Undone + 1 { // the states of formats 1 and 2
		l.Counts[state] = int(in.Int())
	}
	if status&audited != 0 {
		for _, n := range l.Audit.Counts() {
			*n = int(in.Int())
		}
		l.Audit.Stride = math.Float64frombits(in.Uint())
	}
	return l
}

func (l *EventLedger) writeAccounts(w *blob.Writer) {
	w.Len(len(l.accounts))
	for vp, acc := range l.Accounts() {
		w.Len(vp.Index)
		acc.Write(w)
	}
}

func (s *State) readBody(in *blob.Reader) (detours []byte, accounts []*account) {
	detours = in.Bytes()
	for range in.Len() {
		if index, acc := in.Below(len(s.vps)), ledger.Read(in); in.Err() == nil {
			accounts = append(accounts, &account{vp: s.vps[index], Account: acc})
		}
	}
	return detours, accounts
}

// packedBook begins a book in its own form. Format 1 has a CBOR list of detours, which never begins so.
const packedBook = 0

func encodeDetours(book *detour.Book) []byte {
	w := blob.Writer{packedBook}
	book.Write(&w)
	return w
}

func decodeDetours(data []byte) (_ *detour.Book, err error) {
	if len(data) > 0 && data[0] == packedBook {
		in := blob.NewReader(data[1:])
		book := detour.Read(&in)
		return book, in.End()
	}
	var detours []detour.Detour
	if len(data) > 0 {
		err = codec.Unmarshal(data, &detours)
	}
	return bookOf(detours), err
}

func bookOf(detours []detour.Detour) *detour.Book {
	book := &detour.Book{}
	for _, d := range detours {
		book.Keep(d)
	}
	return book
}

// capture returns a function that writes the ledger as it is now. It leaves to that all that is slow and cannot change.
func (l *EventLedger) capture() func(*blob.Writer) {
	var w blob.Writer
	var parts []func(*blob.Writer)
	later := func(write func(*blob.Writer)) {
		before := w
		w, parts = w[len(w):], append(parts, func(to *blob.Writer) {
			*to = append(*to, before...)
			write(to)
		})
	}
	shelve := func(log []byte) { later(func(to *blob.Writer) { to.Bytes(log) }) }
	l.writeSummary(&w)
	detours, pinned := l.Detours.Clone(), l.pinned
	later(func(to *blob.Writer) { to.Bytes(encodeDetours(detours)) })
	l.writeAccounts(&w)
	w.Int(int64(l.began))
	w.Uint(uint64(l.day))
	w.Bool(l.format1)
	l.sites.write(&w)
	w.Int(int64(l.firstBegan))
	w.Uint(bitIf(l.background, isBackground) | bitIf(l.unseen, isUnseen))
	for _, acc := range l.accounts {
		w.Int(int64(acc.reportedAt))
		shelve(acc.proofs.log)
		for _, paths := range [...]*roaring.Bitmap{acc.unlisted, acc.unfrozen} {
			if w.Bool(paths != nil); paths != nil {
				w.Bitmap(paths)
			}
		}
		acc.writeNotes(&w)
		if acc.unfrozen != nil {
			shelve(acc.freezing.fixed.log)
		}
	}
	later(func(to *blob.Writer) {
		to.Len(len(pinned))
		for _, o := range pinned {
			o.capture()(to)
		}
	})
	return func(to *blob.Writer) {
		for _, write := range parts {
			write(to)
		}
	}
}

// These bits say what kind a round is. Before the third cluster version there is only the first.
const (
	isBackground = 1 << iota
	isUnseen
)

// These bits say which sets follow. Before the second cluster version there is only the first.
const (
	hasClaimed = 1 << iota
	hasUnsuspected
)

func (acc *account) writeNotes(w *blob.Writer) {
	w.Uint(bitIf(acc.claimed != nil, hasClaimed) | bitIf(!acc.unsuspected.IsEmpty(), hasUnsuspected))
	if acc.claimed != nil {
		w.Bitmap(acc.claimed)
	}
	if !acc.unsuspected.IsEmpty() {
		w.Bitmap(&acc.unsuspected)
	}
}

func (acc *account) readNotes(in *blob.Reader) {
	has := in.Uint()
	if has&hasClaimed != 0 {
		acc.claimed = in.Bitmap()
		acc.vp.claimed.AddAll(acc.claimed)
	}
	if has&hasUnsuspected != 0 {
		acc.unsuspected.Or(in.Bitmap())
	}
}

func (s *State) readLedger1(in *blob.Reader) *EventLedger {
	l := readSummary(in)
	detours, accounts := s.readBody(in)
	book, err := decodeDetours(detours)
	in.Fail(err)
	l.shard, l.Detours, l.accounts, l.format1 = s, book, accounts, true
	return l
}

func (s *State) readLedger(in *blob.Reader) *EventLedger {
	l := s.readLedger1(in)
	l.began, l.day, l.format1, l.sites = route.Time(in.Int()), day(in.Uint()), in.Bool(), readSites(in)
	l.firstBegan = route.Time(in.Int())
	kind := in.Below(2 * isUnseen)
	l.background, l.unseen = kind&isBackground != 0, kind&isUnseen != 0
	for _, acc := range l.accounts {
		acc.reportedAt = route.Time(in.Int())
		in.Fail(acc.proofs.load(in.Bytes()))
		for _, paths := range [...]**roaring.Bitmap{&acc.unlisted, &acc.unfrozen} {
			if in.Bool() {
				*paths = in.Bitmap()
			}
		}
		acc.readNotes(in)
		if acc.unfrozen != nil {
			acc.freezing = &freezing{}
			in.Fail(acc.freezing.fixed.load(in.Bytes()))
		}
	}
	for range in.Len() {
		l.pinned = append(l.pinned, s.readLedger(in))
	}
	return l
}

func (s *State) captureLedgers() func(kv.Writer) {
	var dropped [][]byte
	for _, id := range s.saved.ledgers1 {
		dropped = append(dropped, numberedKey(ledgerPrefix1, uint64(id)))
	}
	for r := range s.saved.dropped {
		dropped = append(dropped, r.appendKey([]byte(ledgerPrefix)))
	}
	var writes []func(kv.Writer)
	var w blob.Writer
	for _, l := range s.inMemoryLedgers() {
		if l.revised <= s.saved.version {
			continue
		}
		key, latest, write := l.roundID().appendKey([]byte(ledgerPrefix)), s.Event(l.ID) == l, l.capture()
		writes = append(writes, func(rows kv.Writer) {
			w = w[:0]
			w.Bool(latest)
			write(&w)
			rows.Set(key, w)
		})
	}
	return func(rows kv.Writer) {
		slices.SortFunc(dropped, bytes.Compare)
		for _, key := range dropped {
			rows.Delete(key)
		}
		for _, write := range writes {
			write(rows)
		}
	}
}

func (s *State) loadLedgers() error {
	err1 := s.scanPrefix(ledgerPrefix1, func(value []byte) error {
		in := blob.NewReader(value)
		l := s.readLedger1(&in)
		l.revised, s.saved.ledgers1 = s.version+1, append(s.saved.ledgers1, l.ID)
		return s.loadLedger(l, true, &in)
	})
	err := s.scanPrefix(ledgerPrefix, func(value []byte) error {
		in := blob.NewReader(value)
		latest := in.Bool()
		return s.loadLedger(s.readLedger(&in), latest, &in)
	})
	slices.SortFunc(s.closed, byClosing)
	s.gatherUndone()
	for _, l := range s.closed {
		l.awaitFreezing()
	}
	return cmp.Or(err1, err)
}

func byClosing(a, b *EventLedger) int {
	return cmp.Or(cmp.Compare(a.Version, b.Version), cmp.Compare(a.ID, b.ID), a.Round-b.Round)
}

func (s *State) loadLedger(l *EventLedger, latest bool, in *blob.Reader) error {
	if err := in.End(); err != nil {
		return fmt.Errorf("the ledger of event %d: %w", l.ID, err)
	}
	if latest {
		s.ledgers = append(s.ledgers, l)
	}
	if l.Closed {
		s.closed = append(s.closed, l)
	}
	if l.unseen {
		return nil
	}
	for _, acc := range l.accounts {
		if l.Closed {
			acc.vp.holdings.add(l, 0, acc.In())
		} else {
			acc.vp.holdings.add(l, 0, acc.all())
			acc.vp.ledgers = withLedger(acc.vp.ledgers, l)
		}
	}
	return nil
}
