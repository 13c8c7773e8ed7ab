package lists

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"changewatch.dev/changewatch/internal/server/wire"
)

// row is one line of a table.
type row struct {
	cells []string
	// header is nil if the table has none. Its names are in lower case, with "_" between words.
	header []string
	// key is the column that every row must have, as a rule that of its address.
	key       int
	separator rune
	// doubt is why the line may have been cut into the wrong cells.
	doubt error
}

func (r row) cell(i int) string {
	if i < 0 || i >= len(r.cells) {
		return ""
	}
	return r.cells[i]
}

// name returns a column's name, or "".
func (r row) name(i int) string { return row{cells: r.header}.cell(i) }

// column returns the first of the named columns that the table has, or -1.
func (r row) column(names ...string) int {
	for _, name := range names {
		if i := slices.Index(r.header, name); i >= 0 {
			return i
		}
	}
	return -1
}

// aligned refuses a row whose cells may have slipped from under their names.
func (r row) aligned() error {
	if len(r.header) > 1 && slices.ContainsFunc(r.cells[min(len(r.header), len(r.cells)):], filled) {
		return fmt.Errorf("the row has more cells than the header's %d: put quotes around a cell that holds %q", len(r.header), r.separator)
	}
	slipped := false
	for i, name := range r.header {
		if slipped && name != "" && !filled(r.cell(i)) {
			return fmt.Errorf("a cell has no name, and %q has no cell: put one tab between columns", name)
		}
		slipped = slipped || r.separator == '\t' && i > r.key && name == "" && filled(r.cell(i))
	}
	return r.doubt
}

// pushedAlong refuses a row that is wider than its header, if a cell that fell apart may have pushed a column's number along.
// Width alone does not tell, since many files end each row with a separator. The cells up to sound are known to be in place.
func (r row) pushedAlong(column, sound int, parse func(cell string) error) error {
	if r.header == nil || column <= sound+1 {
		return nil
	}
	for i := range len(r.cells) - len(r.header) {
		if other := r.cell(column + 1 + i); filled(other) && parse(other) == nil {
			return fmt.Errorf("the row has more cells than the header's %d, so both %.80q and %.80q may be its %q: "+
				"put quotes around a cell that holds %q, or take it off the row's end", len(r.header), r.cell(column), other, r.name(column), r.separator)
		}
	}
	return nil
}

// eachRow visits the rows of a table of addresses.
func eachRow(data []byte, visit func(row) error) error {
	s, err := readSheet(data, addressKey)
	if err != nil {
		return err
	}
	key := -1
	err = s.eachRow(func(r row) error {
		key = r.key
		return visit(r)
	})
	return cmp.Or(err, s.rowsAmongRemarks(key))
}

// eachRow visits the rows. What stands above the first is a title, then perhaps a header.
func (s *sheet) eachRow(visit func(row) error) error {
	var header []string
	var above []heading
	key, title, widest := -1, 0, s.widestRow()
	doubts := s.doubts(widest)
	err := s.eachRecord(func(line int, cells []string) error {
		switch {
		case key < 0 && !s.key.inRow(cells) && (s.key.named(header) < 0 || s.key.named(columnNames(cells)) >= 0):
			header, title = s.headerNames(cells), cmp.Or(title, line)
			above = append(above[max(len(above)-mostAbove, 0):], heading{line, header})
			if s.key.named(header) < 0 {
				return nil
			}
			if s.headed = true; s.key.vet != nil {
				return s.key.vet(cells)
			}
			return doubts[line]
		case key < 0:
			if header = s.headerOf(above, line, cells, widest); repeatedName(header) != "" {
				return fmt.Errorf("two columns are headed %q", repeatedName(header))
			}
			key = s.key.find(header, cells)
		case header != nil && !s.key.is(row{cells: cells}.cell(key)) && slices.Equal(header, s.headerNames(cells)):
			return nil // Files that were joined repeat their header.
		}
		return visit(row{cells, header, key, s.separator, doubts[line]})
	})
	if err == nil && s.separator == ' ' && widest > 1 && widest < len(header) {
		return fmt.Errorf("the header has %d words, and no row over %d cells: join the words of a name with _", len(header), widest)
	}
	if err == nil && key < 0 && title > 0 && s.key.named(header) < 0 {
		return fmt.Errorf("line %d: the file has text, but no %s", title, s.key.what)
	}
	return err
}

// knownName reports whether some column has a name that a list gives a meaning.
func knownName(header []string) bool {
	return row{header: header}.column(slices.Concat(addressKey.names, routerNames, originNames, []string{"weight"})...) >= 0
}

// widestRow returns the most cells that a row has. It must be called before eachRecord.
func (s *sheet) widestRow() (widest int) {
	for _, line := range s.lines {
		if cells := split(line, s.separator); len(cells) > widest && s.key.inRow(cells) {
			widest = len(cells)
		}
	}
	return widest
}

// mostAbove is how many lines, such as a rule or a section's name, may stand between a header and the first row.
const mostAbove = 3

// heading is a line above the first row, read as the names of columns.
type heading struct {
	line  int
	names []string
}

// headerOf returns the header of the first row: the nearest line above it that is more than a title, or else a comment
// that names its columns. A line with no known name is a title after all if such a comment follows it and names the address.
func (s *sheet) headerOf(above []heading, line int, first []string, widest int) []string {
	remarked := s.remarkedHeader(line, first)
	for _, h := range slices.Backward(above) {
		title := remarked.line > h.line && namesAddress(remarked.names, first) && !knownName(h.names) && !namesAddress(h.names, first)
		if s.heads(h.names, first, widest) && !title {
			return h.names
		}
	}
	return remarked.names
}

// namesAddress reports whether the name over a row's address is one such as "ip" or "Customer IP".
func namesAddress(names, cells []string) bool {
	return isAddressName(row{header: names}.name(slices.IndexFunc(cells, isPrefix)))
}

func isAddressName(name string) bool {
	return slices.Contains(addressKey.names, name[strings.LastIndex(name, "_")+1:])
}

// heads reports whether a line of text can be the header of the first row.
func (s *sheet) heads(names, first []string, widest int) bool {
	named := len(slices.DeleteFunc(slices.Clone(names), func(name string) bool { return name == "" }))
	return s.key.named(names) >= 0 || len(names) > 1 && slices.Contains(names, "weight") ||
		len(names) == len(first) && !slices.Contains(names[1:], "") && named > 0 ||
		s.separator != ' ' && len(names) >= len(first) && named > 1 && (named <= widest || knownName(names)) // a title may have commas too
}

// remarkedHeader returns the nearest comment above the first row that names its columns, if there is one.
func (s *sheet) remarkedHeader(line int, first []string) heading {
	width := len(first)
	for !filled(first[width-1]) {
		width--
	}
	for _, r := range slices.Backward(s.remarks) {
		if r.line > line {
			continue
		}
		cells := split(r.text, s.separator)
		names := row{header: columnNames(cells)}
		if len(cells) < max(2, width) || s.key.inRow(cells) || s.key.describes != nil && s.key.describes(names) {
			continue
		}
		if s.key.is(row{cells: first}.cell(s.key.named(names.header))) ||
			len(cells) <= len(first) && s.separator != ' ' && (knownName(names.header) || namesAddress(names.header, first)) {
			return heading{r.line, names.header}
		}
	}
	return heading{}
}

// rowsAmongRemarks refuses a comment that may be a row whose first cell begins with the comment's mark, as "#1042" does.
func (s *sheet) rowsAmongRemarks(key int) error {
	for _, r := range s.remarks {
		cells := split(r.text, s.separator)
		if key < 0 {
			key = slices.IndexFunc(cells, isPrefix)
		}
		if key > 0 && !strings.HasPrefix(r.text, " ") && s.key.is(row{cells: cells}.cell(key)) {
			return fmt.Errorf("line %d: this may be a row or a comment: put its first cell in quotes, or a space after the comment's mark", r.line)
		}
	}
	return nil
}

func repeatedName(header []string) string {
	for i, name := range header {
		if name != "" && slices.Contains(header[:i], name) {
			return name
		}
	}
	return ""
}

// headerNames takes "IP Address" and the like for one name, where spaces separate columns.
func (s *sheet) headerNames(cells []string) []string {
	return slices.CompactFunc(columnNames(cells), func(a, b string) bool {
		return s.separator == ' ' && (a == "ip" && b == "address" || a == "address" && b == "ip")
	})
}

func columnNames(cells []string) []string {
	names := make([]string, len(cells))
	for i, cell := range cells {
		names[i] = wire.LabelName(cell)
	}
	return names
}
