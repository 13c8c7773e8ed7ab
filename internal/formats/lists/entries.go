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

// onlyPrefix refuses a second address in an unnamed column. It may be a netmask or the end of a range,
// and taking it for a label would leave addresses out.
func (r row) onlyPrefix() (netip.Prefix, error) {
	for i, cell := range r.cells {
		if r.header == nil && i != r.key && isPrefix(cell) {
			return netip.Prefix{}, fmt.Errorf("%q is a second address: write one address or prefix on each line, or name the columns in a header", cell)
		}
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
	weight, err := parseWeight(r.cell(column))
	r.cells = append([]string(nil), r.cells...)
	if r.cell(column) != "" {
		r.cells[column] = ""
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

// thousands matches a comma that may group digits as well as mark decimals.
var thousands = regexp.MustCompile(`^[1-9]\d{0,2},\d{3}$`)

func parseWeight(cell string) (float64, error) {
	if thousands.MatchString(cell) {
		return 0, fmt.Errorf("the weight %q can be read in two ways: write it without a comma", cell)
	}
	weight, err := strconv.ParseFloat(strings.Replace(cmp.Or(cell, "1"), ",", ".", 1), 64)
	if err != nil || weight < 0 || math.IsNaN(weight) || math.IsInf(weight, 0) {
		return 0, fmt.Errorf("the weight %q is not a plain number of zero or more", cell)
	}
	return weight, nil
}
