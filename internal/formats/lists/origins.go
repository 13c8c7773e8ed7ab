package lists

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/oschwald/maxminddb-golang/v2"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/asn"
)

// maxmindMarker starts the metadata of a MaxMind database.
const maxmindMarker = "\xab\xcd\xefMaxMind.com"

// Origins reads a prefix-to-AS table: CAIDA's (address, length, AS), pyasn's (prefix, AS),
// or MaxMind's, as a database or CSV. Where a prefix has several origins, the first names its addresses.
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

// originNames are in order of preference: beside "origin_asn", "asn" is a neighbour's, and beside either, "origin" is BGP's attribute.
var originNames = []string{"origin_as", "origin_asn", "autonomous_system_number", "asn", "as", "as_number", "origin"}

// absent reports whether a cell says that there is no value, as for space that is not announced.
func absent(cell string) bool {
	return slices.Contains([]string{"", "-", "na", "n/a", "nan", "none", "null"}, strings.ToLower(cell))
}

// parseWhole also takes "7.0", which is how a data frame writes a column that has a gap.
func parseWhole(cell string) (uint64, error) {
	return strconv.ParseUint(strings.TrimSuffix(cell, ".0"), 10, 32)
}

func addOrigin(table *asn.Table, r row) error {
	text, length := r.cell(r.key), -1
	prefix, err := parsePrefix(text)
	if err = cmp.Or(err, r.secondAddress(isPrefix)); err != nil {
		return err
	}
	if !strings.Contains(text, "/") {
		if length, err = r.originLength(); err != nil {
			return err
		}
	}
	if length >= 0 {
		if prefix, err = parsePrefix(text + "/" + r.cell(length)); err != nil {
			return fmt.Errorf("%.80q is not a prefix length for %s", r.cell(length), text)
		}
	}
	column, err := r.originColumn(length)
	if err = cmp.Or(err, r.aligned()); err != nil {
		return err
	}
	if r.header != nil && column < len(r.cells) && absent(r.cell(column)) {
		return nil
	}
	// CAIDA writes a set of origins so too, but its tables have no header.
	if r.header != nil && groupedDigits.MatchString(r.cell(column)) {
		return fmt.Errorf("%q may be one AS number or several: write it with no thousands mark, or put a set in braces", r.cell(column))
	}
	origin, err := parseASN(r.cell(column))
	if earlier, _ := table.Get(asn.Canonical(prefix)); earlier == 0 {
		table.Add(prefix, origin)
	}
	for part := range strings.FieldsFuncSeq(r.cell(column), func(c rune) bool { return strings.ContainsRune("_,{} ", c) }) {
		further, _ := parseASN(part) // zero is none
		table.AddFurther(prefix, further)
	}
	return err
}

// originLength returns the column with the length of a row's prefix, or -1 if the row is a network of one address.
func (r row) originLength() (int, error) {
	found, doubtful, next := -1, -1, r.key+1
	if r.header == nil {
		return next, nil
	}
	for i, name := range r.header {
		switch {
		case i == r.key || !extentName.MatchString(name):
		case !r.describesAddress(i):
			doubtful = i
		case absent(r.cell(found)): // each IP version may have its own
			found = i
		case !absent(r.cell(i)) && r.cell(i) != r.cell(found):
			return 0, fmt.Errorf("both %q and %q may be the column of prefix lengths: rename one", r.name(found), name)
		}
	}
	numbered := number.MatchString(strings.TrimPrefix(r.cell(next), "/"))
	switch {
	case found >= 0:
		return found, nil
	case r.name(next) == "" || numbered && r.describesAddress(next):
		return next, nil
	case numbered && doubtful < 0:
		doubtful = next
	case doubtful < 0:
		return -1, nil
	}
	return 0, fmt.Errorf(`cannot tell whether the column %q holds prefix lengths: head that one "length", or join each on with a slash`, r.name(doubtful))
}

// originColumn returns the column that is named so or, with no header, the only one that can hold an AS number.
func (r row) originColumn(length int) (int, error) {
	found := r.column(originNames...)
	if r.header != nil {
		if found < 0 || found == length {
			return 0, errors.New(`cannot tell which columns hold the prefix and its AS number: head them "prefix" and "asn"`)
		}
		return found, r.pushedAlong(found, max(r.key, length), func(cell string) error {
			_, err := parseASN(cell)
			return err
		})
	}
	for i, cell := range r.cells {
		if i == r.key || i == length {
			continue
		}
		if _, err := parseASN(cell); err != nil {
			continue
		}
		if found >= 0 {
			return 0, fmt.Errorf(`both %.80q and %.80q may be the AS number: add a header that names the columns, with "prefix" and "asn" among them`, r.cell(found), cell)
		}
		found = i
	}
	if found < 0 {
		found = max(r.key, length) + 1
	}
	return found, nil
}

var groupedDigits = regexp.MustCompile(`^\d{1,3}(,\d{3})+$`)

// parseASN reads "64500", "AS64500", and the first of "64500_64501" or "{64500,64501}".
func parseASN(cell string) (route.ASN, error) {
	first := strings.TrimPrefix(strings.ToUpper(strings.Trim(cell, "{}")), "AS")
	if end := strings.IndexAny(first, "_,"); end >= 0 {
		first = first[:end]
	}
	n, err := parseWhole(first)
	if err != nil {
		return 0, fmt.Errorf("%.80q is not an AS number", cell)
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
