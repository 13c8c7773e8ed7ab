package lists

import (
	"bytes"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"github.com/oschwald/maxminddb-golang/v2"

	"changewatch.dev/changewatch/internal/asn"
	"changewatch.dev/changewatch/internal/route"
)

// maxmindMarker starts the metadata of a MaxMind database.
const maxmindMarker = "\xab\xcd\xefMaxMind.com"

// Origins reads a prefix-to-AS table: CAIDA's (address, length, AS), pyasn's (prefix, AS),
// or MaxMind's, as a database or CSV. Where a prefix has several origins, the first is taken.
func Origins(path string) (*asn.Table, error) { return load(path, parseOrigins) }

func parseOrigins(data []byte) (*asn.Table, error) {
	table := &asn.Table{}
	var err error
	if bytes.Contains(data, []byte(maxmindMarker)) {
		err = addMaxmind(table, data)
	} else {
		err = eachRow(data, func(r row) error { return addOrigin(table, r) })
	}
	if err != nil {
		return nil, err
	}
	if table.Len() == 0 {
		return nil, errors.New("the file gives no prefix an AS number")
	}
	return table, nil
}

func addOrigin(table *asn.Table, r row) error {
	text, next := r.cell(r.key), r.key+1
	prefix, err := parsePrefix(text)
	if err != nil {
		return err
	}
	if !strings.Contains(text, "/") {
		if prefix, err = parsePrefix(text + "/" + r.cell(next)); err != nil {
			return fmt.Errorf("%q is not a prefix length for %s", r.cell(next), text)
		}
		next++
	}
	if named := r.column("autonomous_system_number", "asn", "as", "origin"); named >= 0 {
		next = named
	} else if r.header != nil && strings.Contains(r.header[min(next, len(r.header)-1)], "geoname") {
		return errors.New("this table holds places, not AS numbers")
	}
	// CAIDA writes a set of origins so too, but its tables have no header.
	if r.header != nil && groupedDigits.MatchString(r.cell(next)) {
		return fmt.Errorf("%q may be one AS number or several: write it with no thousands mark, or put a set in braces", r.cell(next))
	}
	origin, err := parseASN(r.cell(next))
	table.Add(prefix, origin)
	return err
}

var groupedDigits = regexp.MustCompile(`^\d{1,3}(,\d{3})+$`)

// parseASN reads "64500", "AS64500", and the first of "64500_64501" or "{64500,64501}".
func parseASN(cell string) (route.ASN, error) {
	first := strings.TrimPrefix(strings.ToUpper(strings.Trim(cell, "{}")), "AS")
	if end := strings.IndexAny(first, "_,"); end >= 0 {
		first = first[:end]
	}
	n, err := strconv.ParseUint(first, 10, 32)
	if err != nil {
		return 0, fmt.Errorf("%q is not an AS number", cell)
	}
	return route.ASN(n), nil
}

func addMaxmind(table *asn.Table, data []byte) error {
	db, err := maxminddb.OpenBytes(data)
	if err != nil {
		return err
	}
	for network := range db.Networks() {
		var record struct {
			Origin uint32 `maxminddb:"autonomous_system_number"`
		}
		if err := network.Decode(&record); err != nil {
			return err
		}
		if record.Origin != 0 {
			table.Add(network.Prefix(), route.ASN(record.Origin))
		}
	}
	return nil
}
