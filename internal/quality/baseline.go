package quality

import (
	"hash/fnv"
	"maps"
	"math"
	"time"
)

// A shard's new leader learns most usual round trips afresh, and would take a link that slowed meanwhile for usual.
// So each link and label has a mean round trip of its own, which outlasts leaders, and must be seen again before it is called usual.

// forgetAfter is how long a baseline is kept once its link is in no stored sheet.
const forgetAfter Minute = 15

// Baseline is a link's or label's mean round trip, in milliseconds.
type Baseline struct {
	_   struct{} `cbor:",toarray"`
	RTT float32
	// Usual is the last minute in which it was, and Stored the last in which a stored sheet had it.
	Usual, Stored Minute
}

func (f *Figures) key() uint64 {
	h := fnv.New64a()
	h.Write(f.Link.Hop[:])
	h.Write([]byte(string(f.Link.VP) + "\x00" + f.Label))
	if f.Link.Onward {
		return ^h.Sum64()
	}
	return h.Sum64()
}

// vouch takes back the verdict that a row's delay is usual, if a failover has come since its round trip was last seen as it had been.
func (s *State) vouch(f *Figures, rtt float32) {
	key := f.key()
	b, known := s.Baselines[key]
	if v := f.Verdicts[Delay]; v > Usual || v == TooLittle && known {
		return
	}
	asBefore := rtt > 0 && math.Abs(float64(rtt-b.RTT)) < float64(Slow/time.Millisecond)
	switch {
	case known && b.Usual <= s.FailedOver && s.Through-b.Usual < SettleAfter && !asBefore:
		f.Verdicts[Delay], f.Added = TooLittle, 0
	case rtt > 0 && known:
		s.Baselines[key] = Baseline{RTT: (3*b.RTT + rtt) / 4, Usual: s.Through, Stored: b.Stored}
	case rtt > 0:
		s.Baselines[key] = Baseline{RTT: rtt, Usual: s.Through}
	}
}

// KeepBaselines forgets all but those of the rows that are stored, in this sheet or lately.
func (s *State) KeepBaselines(stored *Sheet) {
	for _, rows := range [][]Figures{stored.Links, stored.Labels} {
		for i := range rows {
			if b, known := s.Baselines[rows[i].key()]; known {
				b.Stored = s.Through
				s.Baselines[rows[i].key()] = b
			}
		}
	}
	maps.DeleteFunc(s.Baselines, func(_ uint64, b Baseline) bool { return s.Through-b.Stored > forgetAfter })
}
