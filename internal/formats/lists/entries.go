package lists

import (
	"cmp"
	"fmt"
	"math"
	"net/netip"
	"regexp"
	"strconv"
	"strings"

	"changewatch.dev/changewatch/internal/asn"
	"changewatch.dev/changewatch/internal/route"
)

// Entry is a range of addresses to leave alone. A single address is a prefix of full length.
type Entry struct {
	Prefix netip.Prefix
	// Labels holds the row's other cells, by the names in the header, or as "column_2" and so on.
	Labels map[string]string
}

// Destination is an address to trace to.
type Destination struct {
	Addr route.Addr
	// Weight is 1 unless the list has a column of that name.
	Weight float64
	Labels map[string]string
}

// Exclusions reads a list of addresses and prefixes.
func Exclusions(path string) ([]Entry, error) { return load(path, parseExclusions) }

// Destinations reads a list of addresses and prefixes. A prefix stands for one address: the one written, if that has
// host bits, and otherwise its first host. Where an address is repeated, its last row counts.
func Destinations(path string) ([]Destination, error) { return load(path, parseDestinations) }

func parseExclusions(data []byte) (entries []Entry, err error) {
	err = eachRow(data, func(r row) error {
		prefix, err := r.onlyPrefix()
		entries = append(entries, Entry{asn.Canonical(prefix), r.labels()})
		return err
	})
	return whole(entries, err)
}

func parseDestinations(data []byte) (dests []Destination, err error) {
	index := map[route.Addr]int{}
	err = eachRow(data, func(r row) error {
		d, err := r.destination()
		if i, repeated := index[d.Addr]; repeated {
			dests[i] = d
		} else {
			index[d.Addr], dests = len(dests), append(dests, d)
		}
		return err
	})
	return whole(dests, err)
}

func whole[T any](rows []T, err error) ([]T, error) {
	if err != nil {
		return nil, err
	}
	return rows, nil
}

// onlyPrefix refuses a row that may give its range in two cells. Taking the second for a label would leave addresses out.
func (r row) onlyPrefix() (netip.Prefix, error) {
	if i := r.column("mask", "netmask", "subnet_mask", "length", "prefix_length", "end", "end_ip"); r.cell(i) != "" {
		return netip.Prefix{}, fmt.Errorf("the column %q is not read: write each range as one prefix, such as 192.0.2.0/24", r.header[i])
	}
	for i, cell := range r.cells {
		if i != r.key && namedKey(r.header) < 0 && isPrefix(cell) {
			return netip.Prefix{}, fmt.Errorf("%q is a second address: write one on each line, or head the right column \"address\"", cell)
		}
	}
	if next := r.cell(r.key + 1); r.header == nil && next != "" && isPrefix(r.cell(r.key)+"/"+next) {
		return netip.Prefix{}, fmt.Errorf("%q may be a prefix length: join it on with a slash, or name the columns in a header", next)
	}
	return parsePrefix(r.cell(r.key))
}

func (r row) destination() (Destination, error) {
	prefix, err := r.onlyPrefix()
	if err != nil {
		return Destination{}, err
	}
	ip := prefix.Addr()
	if prefix == prefix.Masked() && !prefix.IsSingleIP() {
		ip = ip.Next()
	}
	if prefix.Bits() == 0 || ip.Unmap().IsUnspecified() || ip.IsMulticast() {
		return Destination{}, fmt.Errorf("%q is not an address that can be traced to", r.cell(r.key))
	}
	column := r.column("weight")
	weight, err := parseWeight(r.cell(column), r.separator)
	if r.cell(column) != "" {
		r.cells[column] = "" // It is no label.
	}
	return Destination{route.AddrOf(ip), weight, r.labels()}, err
}

func (r row) labels() map[string]string {
	var labels map[string]string
	for i, cell := range r.cells {
		if i == r.key || cell == "" {
			continue
		}
		if labels == nil {
			labels = map[string]string{}
		}
		labels[cmp.Or(row{cells: r.header}.cell(i), "column_"+strconv.Itoa(i+1))] = cell
	}
	return labels
}

// thousands matches a mark that may group digits as well as start decimals.
var thousands = regexp.MustCompile(`^[1-9]\d{0,2}[,.]\d{3}$`)

func parseWeight(cell string, separator rune) (float64, error) {
	// Points group digits only in the countries whose spreadsheets write semicolons.
	if thousands.MatchString(cell) && (separator == ';' || strings.Contains(cell, ",")) {
		return 0, fmt.Errorf("the weight %q can be read in two ways: write it with no thousands mark, or with another number of decimals", cell)
	}
	weight, err := strconv.ParseFloat(strings.Replace(cmp.Or(cell, "1"), ",", ".", 1), 64)
	if err != nil || weight < 0 || math.IsNaN(weight) || math.IsInf(weight, 0) {
		return 0, fmt.Errorf("the weight %q is not a plain number of zero or more", cell)
	}
	return weight, nil
}
