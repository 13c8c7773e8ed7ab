package shard

import (
	"encoding/binary"

	"changewatch.dev/changewatch/internal/event"
	"changewatch.dev/changewatch/internal/routeset"
)

// formatVersion numbers the layout of keys and values. It is stored in every checkpoint.
const formatVersion = 1

// A shard's rows, with numbers in big-endian order:
//
//	c m                          the checkpoint's head
//	c h CHUNK, c d CHUNK         the table's hops and destinations
//	c v VP PART                  a vantage point's routes, then its notes
//	c e EVENT                    a ledger that is in memory
//	d DAY a EVENT ROUND          a closed ledger
//	d DAY h VP DEST TIME [KIND]  a trace, or only the time of one that repeated the route
const (
	headKey     = "cm"
	hopsPrefix  = "ch"
	destsPrefix = "cd"
	vpPrefix    = "cv"
	eventPrefix = "ce"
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

func archiveKey(d day, id event.ID, round int) []byte {
	return order.AppendUint32(order.AppendUint64(append(dayKey(d), 'a'), uint64(id)), uint32(round))
}

const pathKeySize = 14

func pathKey(d day, vp *VantagePoint, dest routeset.Dest) []byte {
	return order.AppendUint32(order.AppendUint32(append(dayKey(d), 'h'), uint32(vp.Index)), uint32(dest))
}

func destOfKey(key []byte) routeset.Dest { return routeset.Dest(order.Uint32(key[pathKeySize-4:])) }
