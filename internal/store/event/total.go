package event

import (
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/codec"
	"changewatch.dev/changewatch/internal/store/ledger"
)

// Sum is some shards' ledgers of one round, added up.
type Sum struct {
	Counts       ledger.Counts `cbor:"1,keyasint"`
	Missing      int           `cbor:"2,keyasint,omitempty"`
	Reporting    int           `cbor:"3,keyasint,omitempty"`
	PendingSince route.Time    `cbor:"4,keyasint,omitempty"`
	// Unfollowed is how many of the event's latest leads some ledger does not cover yet.
	Unfollowed int `cbor:"5,keyasint,omitempty"`
	// Behind counts those of the Shards that have not caught up with the event, and Absent those of them with no ledger yet.
	Shards int          `cbor:"6,keyasint,omitempty"`
	Behind int          `cbor:"7,keyasint,omitempty"`
	Absent int          `cbor:"8,keyasint,omitempty"`
	Audit  ledger.Audit `cbor:"9,keyasint,omitempty"`
	// Lost counts those of the Shards that may have lost some of their part.
	Lost int `cbor:"71,keyasint,omitempty"`
}

// UnmarshalCBOR also reads format 2, in which a Sum is an array with no audit.
func (s *Sum) UnmarshalCBOR(data []byte) error {
	const majorType, array = 0xe0, 0x80 // RFC 8949, section 3
	if data[0]&majorType != array {
		type plain Sum
		return codec.Unmarshal(data, (*plain)(s))
	}
	var old struct {
		_                                  struct{} `cbor:",toarray"`
		Counts                             ledger.Counts
		Missing, Reporting                 int
		PendingSince                       route.Time
		Unfollowed, Shards, Behind, Absent int
	}
	err := codec.Unmarshal(data, &old)
	*s = Sum{old.Counts, old.Missing, old.Reporting, old.PendingSince, old.Unfollowed, old.Shards, old.Behind, old.Absent, ledger.Audit{}, 0}
	return err
}

// Add adds other shards' part.
func (s *Sum) Add(o Sum) {
	s.Counts.Add(o.Counts)
	s.Audit.Add(o.Audit)
	s.Missing, s.Reporting, s.Lost = s.Missing+o.Missing, s.Reporting+o.Reporting, s.Lost+o.Lost
	s.Shards, s.Behind, s.Absent = s.Shards+o.Shards, s.Behind+o.Behind, s.Absent+o.Absent
	s.Unfollowed = max(s.Unfollowed, o.Unfollowed)
	if s.PendingSince == 0 || o.PendingSince != 0 && o.PendingSince < s.PendingSince {
		s.PendingSince = o.PendingSince
	}
}

// Total is a Sum, with how its event stood when it was made.
type Total struct {
	Event   ID     `cbor:"1,keyasint"`
	Round   int    `cbor:"2,keyasint"`
	Leads   int    `cbor:"3,keyasint,omitempty"`
	Revised uint64 `cbor:"4,keyasint,omitempty"`
	Sum     Sum    `cbor:"5,keyasint"`
	// Final says that every shard has long closed the round, so that nobody counts it again.
	Final bool `cbor:"6,keyasint,omitempty"`
	// Version is the Book's when it stored the total.
	Version uint64 `cbor:"7,keyasint,omitempty"`
}

// TotalOf makes a Total for an event as it now stands.
func TotalOf(e *Event, sum Sum) Total {
	return Total{Event: e.ID, Round: e.Round, Leads: len(e.Leads), Revised: e.Revised, Sum: sum}
}

// For returns what some shards' total, which may be nil, says of an event that may have been revised since.
func (t *Total) For(e *Event, shards int) Sum {
	if t == nil || t.Round != e.Round {
		return Sum{Unfollowed: len(e.Leads), Shards: shards, Behind: shards, Absent: shards}
	}
	sum := t.Sum
	if t.Revised != e.Revised {
		sum.Behind, sum.Unfollowed = shards, min(sum.Unfollowed+max(len(e.Leads)-t.Leads, 0), len(e.Leads))
	}
	return sum
}

// Counted reports whether the event has its final total.
func (e *Event) Counted() bool {
	return e.Total != nil && e.Total.Final && e.Total.Round == e.Round && e.Total.Revised == e.Revised
}
