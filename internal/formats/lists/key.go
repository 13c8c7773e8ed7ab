package lists

import (
	"cmp"
	"slices"
)

// keyKind describes the cell that every row of a table has, by which rows are told from titles and headers.
type keyKind struct {
	// what names it in errors.
	what string
	// names are the headings of its column.
	names []string
	is    func(cell string) bool
	// inRow also holds for a row with a mistake, which must be refused and not passed over.
	inRow func(cells []string) bool
	// describes, if set, tells a comment that only describes the table from a header.
	describes func(names row) bool
	// vet, if set, refuses a header for its names. One that it passes also tells the separator.
	vet func(cells []string) error
}

var addressKey = keyKind{
	what:  "IP address or prefix",
	names: []string{"destination", "dest", "dst", "target", "address", "ip_address", "ip", "addr", "prefix", "network", "cidr", "subnet"},
	is:    isPrefix,
	inRow: meantAsRow,
}

// named returns the column whose name says that it holds the key, or -1.
func (k keyKind) named(header []string) int { return row{header: header}.column(k.names...) }

// separator returns that of a vetted header, or else whatever first sets a key apart from other cells.
func (k keyKind) separator(lines []string) rune {
	if k.vet != nil {
		if sep := separator(lines, func(cells []string) bool { return k.named(columnNames(cells)) >= 0 && k.vet(cells) == nil }); sep != 0 {
			return sep
		}
	}
	return cmp.Or(separator(lines, func(cells []string) bool { return slices.ContainsFunc(cells, k.is) }), ',')
}

// find picks the key's column from the first row.
func (k keyKind) find(header, first []string) int {
	for _, name := range k.names {
		if key := slices.Index(header, name); k.is(row{cells: first}.cell(key)) {
			return key
		}
	}
	if length := (row{header: header, cells: first}).lengthColumn(); length >= 0 && length == k.named(header) && namesAddress(header, first) {
		return slices.IndexFunc(first, k.is)
	}
	for _, key := range []int{k.named(header), slices.IndexFunc(first, k.is), slices.IndexFunc(first, meantAsAddress)} {
		if key >= 0 {
			return key
		}
	}
	return 0
}
