package mrt

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"strings"
	"testing"
)

// record has a route for each origin, by way of AS 9.
func record(subtype uint16, prefix string, origins ...uint32) []byte {
	p := netip.MustParsePrefix(prefix)
	body := append([]byte{0, 0, 0, 0, byte(p.Bits())}, p.Addr().AsSlice()[:(p.Bits()+7)/8]...)
	body = append(body, 0, byte(len(origins)))
	for _, origin := range origins {
		body = append(append(body, make([]byte, 6+ribs[subtype].pathIDSize)...), "\x00\x12\x40\x01\x01\x00\x50\x02\x00\x0a\x02\x02\x00\x00\x00\x09"...)
		body = binary.BigEndian.AppendUint32(body, origin)
	}
	return append([]byte{0, 0, 0, 0, 0, tableDumpV2, 0, byte(subtype), 0, 0, 0, byte(len(body))}, body...)
}

var dump = slices.Concat(record(2, "198.18.9.0/24", 9), record(peerIndex, "::/0"),
	record(2, "198.18.0.0/17", 1, 2, 2), record(3, "198.18.3.0/24", 3), record(10, "2001:db8::/32", 4200000000))

func TestTheLastDumpOfAFileIsReadWholeOrNotAtAll(t *testing.T) {
	table, err := parse(bytes.NewReader(dump))
	if got := fmt.Sprint(maps.Collect(table.All())); got != "map[198.18.0.0/17:2 2001:db8::/32:4200000000]" {
		t.Error(got, err)
	}
	for data, want := range map[string]string{string(dump[:len(dump)-1]): "cut short", "TABLE_DUMP2|1700000000|B|": "not a table"} {
		if _, err := parse(strings.NewReader(data)); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add(dump)
	f.Fuzz(func(t *testing.T, data []byte) {
		if table, err := parse(bytes.NewReader(data)); (table == nil) == (err == nil) {
			t.Error(table, err)
		}
	})
}

func TestEveryTableCountsWithItsCommonestOrigins(t *testing.T) {
	index := func(view byte) []byte {
		return []byte{0, 0, 0, 0, 0, tableDumpV2, 0, peerIndex, 0, 0, 0, 9, 1, 1, 1, 1, 0, 1, view, 0, 0}
	}
	old, four, six := record(2, "198.19.0.0/16", 3), record(2, "198.18.0.0/16", 4), record(4, "3fff::/20", 6)
	const one, both = "map[198.18.0.0/16:4]", "map[198.18.0.0/16:4 3fff::/20:6]"
	for name, c := range map[string]struct {
		data []byte
		want string
	}{
		"a view for each family": {slices.Concat(index('4'), old, index('6'), six, index('4'), four, index('6'), six), both},
		"joined files":           {slices.Concat(index('a'), four, index('a'), six), both},
		"an empty view":          {slices.Concat(index('4'), four, index('6'), six, index('6')), one},
		"a family that has gone": {slices.Concat(index('a'), old, six, index('a'), four), one},
		"no majority":            {record(2, "198.18.0.0/16", 4, 4, 4, 4, 2, 2, 2, 1, 5), one},
		"two records":            {slices.Concat(record(2, "198.18.0.0/16", 4, 4), record(2, "198.18.0.0/16", 1)), one},
		"a table for each peer":  {slices.Concat(index('a'), four, index('b'), four, index('c'), record(2, "198.18.0.0/16", 1)), one},
		"second in each table":   {slices.Concat(index('a'), record(2, "198.18.0.0/16", 1, 1, 1, 4, 4), index('b'), record(2, "198.18.0.0/16", 2, 2, 2, 4, 4)), one},
		"paths that hide it":     {record(2, "198.18.0.0/16", 0, 0, 23456, 23456, 4), one},
	} {
		table, err := parse(bytes.NewReader(c.data))
		if got := fmt.Sprint(maps.Collect(table.All())); got != c.want {
			t.Errorf("%s: got %s and %v", name, got, err)
		}
	}
}

func TestOnlyAnEmptyPathMakesARouteTheRoutersOwn(t *testing.T) {
	for attributes, want := range map[string]string{"": "23456", "\x40\x01\x01\x00": "23456", "\x40\x01\x01\x00\x40\x02\x00": "0"} {
		body := append([]byte{0, 0, 0, 0, 16, 198, 18, 0, 1, 0, 0, 0, 0, 0, 0, 0, byte(len(attributes))}, attributes...)
		table, err := parse(bytes.NewReader(append([]byte{0, 0, 0, 0, 0, tableDumpV2, 0, 2, 0, 0, 0, byte(len(body))}, body...)))
		if got := fmt.Sprint(maps.Collect(table.All())); got != "map[198.18.0.0/16:"+want+"]" {
			t.Errorf("%q: got %s and %v", attributes, got, err)
		}
	}
}
