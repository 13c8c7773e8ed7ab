// Package mrt reads the prefixes and origins of a routing table that was dumped in MRT (RFC 6396, RFC 8050).
//
// A dump may hold fifty routes for each of a million prefixes, so all attributes but the AS path are stepped over.
package mrt

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"changewatch.dev/changewatch/internal/formats/input"
	"changewatch.dev/changewatch/internal/route/asn"
)

const (
	headerSize  = 12
	tableDumpV2 = 13
	peerIndex   = 1
	// longest is some thousand routes for one prefix.
	longest = 16 << 20
)

// ribs are the subtypes that hold unicast routes.
var ribs = map[uint16]struct{ addressSize, pathIDSize int }{2: {4, 0}, 4: {16, 0}, 8: {4, 4}, 10: {16, 4}}

// Read returns the table in a file, or in standard input for "-". A file may hold several tables, and of each the last dump counts.
// A route of the router's own AS has the origin zero.
func Read(path string) (*asn.Table, error) {
	file, name, err := input.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var table *asn.Table
	plain, err := input.Decompress(file)
	if err == nil {
		table, err = parse(plain)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	return table, nil
}

func parse(r io.Reader) (*asn.Table, error) {
	var header [headerSize]byte
	var body []byte
	var earlier dumps
	for current, at := new(tableDump), 0; ; at += headerSize + len(body) {
		_, err := io.ReadFull(r, header[:])
		if errors.Is(err, io.EOF) {
			return earlier.with(current).merged(), nil
		}
		kind, subtype, size := binary.BigEndian.Uint16(header[4:]), binary.BigEndian.Uint16(header[6:]), int(binary.BigEndian.Uint32(header[8:]))
		if kind != tableDumpV2 || size > longest {
			return nil, fmt.Errorf("byte %d: this is not a table in MRT's TABLE_DUMP_V2. Text and dumps of updates are not read", at)
		}
		if body = slices.Grow(body[:0], size)[:size]; err == nil {
			_, err = io.ReadFull(r, body)
		}
		if err != nil {
			return nil, fmt.Errorf("byte %d: the dump is cut short, or still being written: %w", at, err)
		}
		ok := true
		if subtype == peerIndex {
			if earlier, current = earlier.with(current), new(tableDump); len(earlier) > mostTables {
				return nil, fmt.Errorf("byte %d: a file may hold %d tables at most", at, mostTables)
			}
			ok = current.readName(body)
		} else if rib, unicast := ribs[subtype]; unicast {
			current.families[rib.addressSize/16] = true
			ok = current.addRoutes(body, rib.addressSize, rib.pathIDSize)
		}
		if !ok {
			return nil, fmt.Errorf("byte %d: the record is damaged", at)
		}
	}
}

// addRoutes counts the origins of a prefix. A route with no AS path, such as a static one, may lead to anybody's network.
func (d *tableDump) addRoutes(record cryptobyte.String, addressSize, pathIDSize int) bool {
	const sequence, peerAndTime = 4, 6
	var bits uint8
	var routes uint16
	var raw [16]byte
	if !record.Skip(sequence) || !record.ReadUint8(&bits) || int(bits) > 8*addressSize || !record.CopyBytes(raw[:(bits+7)/8]) || !record.ReadUint16(&routes) {
		return false
	}
	addr, _ := netip.AddrFromSlice(raw[:addressSize])
	prefix := asn.Canonical(netip.PrefixFrom(addr, int(bits)))
	votes, _ := d.votes.Get(prefix) // BIRD and FRR may spread a prefix over several records
	for range routes {
		var attributes cryptobyte.String
		if !record.Skip(peerAndTime+pathIDSize) || !record.ReadUint16LengthPrefixed(&attributes) {
			return false
		}
		origin := asn.Unread
		if path, found := pathIn(attributes); found {
			origin = asn.OriginOf(path, 4)
		}
		votes = votes.With(asn.Vote{Origin: origin, Routes: 1})
	}
	if routes > 0 {
		d.votes.Insert(prefix, votes)
	}
	return record.Empty()
}

// pathIn returns the value of the AS_PATH attribute, unless the attributes end or break off before it.
func pathIn(attributes cryptobyte.String) (path []byte, found bool) {
	const asPath, extendedLength = 2, 0x10
	var flags, kind uint8
	var value cryptobyte.String
	for attributes.ReadUint8(&flags) && attributes.ReadUint8(&kind) {
		read := attributes.ReadUint8LengthPrefixed
		if flags&extendedLength != 0 {
			read = attributes.ReadUint16LengthPrefixed
		}
		if ok := read(&value); !ok || kind == asPath {
			return value, ok
		}
	}
	return nil, false
}
