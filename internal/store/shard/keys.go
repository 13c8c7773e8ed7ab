package shard

import (
	"encoding/binary"

	"changewatch.dev/changewatch/internal/store/routeset"
)

// formatVersion numbers the layout of keys and values. It is stored in every checkpoint.
const formatVersion = 3

// A shard's rows, with numbers in big-endian order:
//
//	c m                          the checkpoint's head
//	c h CHUNK, c d CHUNK         the table's hops and destinations
//	c v VP PART                  a vantage point's routes, doubts, suspicions, courses, latest replies and removals
//	c l EVENT ROUND              a ledger that is in memory
//	d DAY a EVENT ROUND          a closed round's summary
//	d DAY b EVENT ROUND          its detours
//	d DAY c EVENT ROUND VP       the states of a vantage point's paths in it
//	d DAY m EVENT ROUND VP PAGE  their moves
//	d DAY h VP DEST TIME [KIND]  a trace, or only the time of one that repeated the route
//	d DAY s VP DEST TIME         a spell in which a path was cut off, by its end
//	d DAY u EVENT ROUND          what the routes of a round of format 1 are read against; with no event, of all that had closed
//
// Format 1 had its ledgers in memory under c e EVENT, and a closed round's detours and states after its summary.
const (
	headKey       = "cm"
	hopsPrefix    = "ch"
	destsPrefix   = "cd"
	vpPrefix      = "cv"
	ledgerPrefix  = "cl"
	ledgerPrefix1 = "ce"
)

var order = binary.BigEndian

func numberedKey(prefix string, n uint64) []byte { return order.AppendUint64([]byte(prefix), n) }

func vpKey(vp, part int) []byte { return append(numberedKey(vpPrefix, uint64(vp)), byte(part)) }

// scanPrefix visits the values under one of the checkpoint's prefixes, until there is an error.
func (s *State) scanPrefix(prefix string, visit func(value []byte) error) error {
	end := []byte(prefix)
	end[len(end)-1]++
	return s.scan([]byte(prefix), end, func(_, value []byte) error { return visit(value) })
}

func (s *State) scan(lo, hi []byte, visit func(key, value []byte) error) error {
	var failure error
	err := s.rows.Scan(lo, hi, func(key, value []byte) bool {
		failure = visit(key, value)
		return failure == nil
	})
	if err != nil {
		return err
	}
	return failure
}

func dayKey(d day) []byte { return order.AppendUint32(append(make([]byte, 0, 24), 'd'), uint32(d)) }

func (r roundID) appendKey(key []byte) []byte {
	return order.AppendUint32(order.AppendUint64(key, uint64(r.event)), uint32(r.number))
}

func (r roundID) key(d day, kind byte) []byte { return r.appendKey(append(dayKey(d), kind)) }

func (r roundID) summaryKey(d day) []byte { return r.key(d, 'a') }

func (l *EventLedger) detoursKey() []byte { return l.roundID().key(l.day, 'b') }

func (l *EventLedger) statesKey(vp int) []byte {
	return order.AppendUint32(l.roundID().key(l.day, 'c'), uint32(vp))
}

func (l *EventLedger) pageKey(vp *VantagePoint, page routeset.Dest) []byte {
	return order.AppendUint32(order.AppendUint32(l.roundID().key(l.day, 'm'), uint32(vp.Index)), uint32(page))
}

// lastNumber reads the vantage point or page at the end of a key.
func lastNumber(key []byte) uint32 { return order.Uint32(key[len(key)-4:]) }

const pathKeySize = 14

func pathKey(d day, vp *VantagePoint, dest routeset.Dest) []byte {
	return keyOfPath(d, 'h', vp, dest)
}

func spellKey(d day, vp *VantagePoint, dest routeset.Dest) []byte { return keyOfPath(d, 's', vp, dest) }

func keyOfPath(d day, kind byte, vp *VantagePoint, dest routeset.Dest) []byte {
	return order.AppendUint32(order.AppendUint32(append(dayKey(d), kind), uint32(vp.Index)), uint32(dest))
}

func destOfKey(key []byte) routeset.Dest { return routeset.Dest(order.Uint32(key[pathKeySize-4:])) }
