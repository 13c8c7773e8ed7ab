package lists

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"changewatch.dev/changewatch/internal/route/asn"
	"changewatch.dev/changewatch/internal/server/wire"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/target"
)

// Exclusions reads a list of addresses and prefixes. An address is a prefix of full length.
func Exclusions(path string) ([]netip.Prefix, error) { return load(path, parseExclusions) }

// Destinations reads a list of addresses and prefixes, with any repeats. A row's labels are its other cells, by the names
// in the header, or as "column_2" and so on. A failed formula is no label. If the list has a column of weights, every row has that label, as a plain number.
func Destinations(path string) ([]target.Row, error) { return load(path, parseDestinations) }

func parseExclusions(data []byte) (prefixes []netip.Prefix, err error) {
	err = eachRow(data, func(r row) error {
		_, errForm := parsePrefix(r.cell(r.key))
		if _, err := wire.ParsePrefix(r.cell(r.key)); err != nil {
			return cmp.Or(errForm, err)
		}
		if doubt, ok := errors.AsType[*commentError](r.doubt); ok { // it does not matter if those cells can only be notes
			longer := r
			longer.cells = slices.Concat(r.cells, doubt.cells)
			if _, err := longer.onlyPrefix(true); err != nil || longer.secondAddress(beginsWithAddress) != nil {
				return doubt
			}
		}
		prefix, err := r.exclusion()
		prefixes = append(prefixes, asn.Canonical(prefix))
		return err
	})
	return whole(prefixes, err)
}

func (r row) exclusion() (netip.Prefix, error) {
	prefix, err := r.onlyPrefix(true)
	return prefix, cmp.Or(r.secondAddress(holdsAddress), err)
}

func parseDestinations(data []byte) ([]target.Row, error) {
	return destinationsBy(data, row.destination)
}

func destinationsBy(data []byte, read func(row) (target.Row, error)) (dests []target.Row, err error) {
	err = eachRow(data, func(r row) error {
		d, err := read(r)
		dests = append(dests, d)
		return err
	})
	return whole(dests, err)
}

func (r row) destination() (d target.Row, err error) {
	prefix, err := r.onlyPrefix(false)
	if !prefix.IsValid() {
		return d, err
	}
	if err := cmp.Or(r.secondAddress(beginsWithAddress), err, r.aligned()); err != nil {
		return d, err
	}
	if d, err = target.NewRow(prefix); err != nil {
		return d, err
	}
	d.Bare = !strings.Contains(r.cell(r.key), "/")
	d.Labels, err = r.labels()
	return d, err
}

// hostName matches a whole cell. A reverse name may well begin with an address.
var hostName = regexp.MustCompile(`^[\w.-]+\.[A-Za-z][\w-]+\.?$`)

// beginsWithAddress lets a label mention an address, but not be one, nor be rows that an open quote swallowed.
func beginsWithAddress(cell string) bool {
	if !strings.ContainsAny(cell, ".:") {
		return false
	}
	for line := range strings.Lines(cell) {
		words := strings.FieldsFunc(line, func(r rune) bool { return blank(r) || strings.ContainsRune(`,;|-–/"`, r) })
		if len(words) > 0 && isPrefix(words[0]) && !hostName.MatchString(line) {
			return true
		}
	}
	return false
}

func (r row) labels() (labels map[string]string, err error) {
	for i := range max(len(r.cells), len(r.header)) {
		name, value := r.name(i), r.cell(i)
		if name == catalog.WeightLabel {
			if value, err = r.weight(i); err != nil {
				return nil, err
			}
		}
		if i == r.key || value == "" || beginsWithError(value) {
			continue
		}
		if labels == nil {
			labels = map[string]string{}
		}
		labels[cmp.Or(name, "column_"+strconv.Itoa(i+1))] = value
	}
	return labels, wire.CheckLabels(labels)
}

func (r row) weight(column int) (string, error) {
	weight, err := parseWeight(r.cell(column), r.separator)
	return weight, cmp.Or(err, r.pushedAlong(column, r.key, func(cell string) error {
		_, err := parseWeight(cell, r.separator)
		return err
	}))
}

// thousands matches a mark that may group digits as well as start decimals.
var thousands = regexp.MustCompile(`^[1-9]\d{0,2}[,.]\d{3}$`)

func parseWeight(cell string, separator rune) (string, error) {
	// Points group digits only in the countries whose spreadsheets write semicolons.
	if thousands.MatchString(cell) && (separator == ';' || strings.Contains(cell, ",")) {
		return "", fmt.Errorf("the weight %q can be read in two ways: write it with no thousands mark, or with another number of decimals", cell)
	}
	weight, ok := catalog.ParseWeight(strings.Replace(cmp.Or(cell, "1"), ",", ".", 1))
	if !ok {
		return "", fmt.Errorf("the weight %.80q is not a plain number of zero or more", cell)
	}
	return strconv.FormatFloat(weight, 'g', -1, 64), nil
}
