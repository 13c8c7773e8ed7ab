// Package lists reads the tables that operators keep: destinations, exclusions, an inventory, and prefix-to-AS tables.
// Each function takes a path, or "-" for standard input, and accepts the whole file or none of it.
package lists

import (
	"bytes"
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"changewatch.dev/changewatch/internal/formats/input"
)

// maxBytes is some twenty times the size of a full routing table.
const maxBytes = 512 << 20

// load parses the decompressed content of a file, and puts the file's name on any error.
func load[T any](path string, parse func([]byte) (T, error)) (result T, err error) {
	file, name, err := input.Open(path)
	if err != nil {
		return result, err
	}
	defer func() {
		_ = file.Close()
		if err != nil {
			err = fmt.Errorf("%s: %w", name, err)
		}
	}()
	plain, err := input.Decompress(file)
	if err != nil {
		return result, err
	}
	data, err := io.ReadAll(io.LimitReader(plain, maxBytes+1))
	if err != nil {
		return result, err
	}
	if len(data) > maxBytes {
		return result, fmt.Errorf("a list may be at most %d MiB", maxBytes>>20)
	}
	if len(data) == 0 {
		return result, errors.New("the file is empty: if the list is meant to be, put a # comment in it")
	}
	return parse(data)
}

// row is one line of a table that is keyed by an address or prefix.
type row struct {
	cells []string
	// header is nil if the table has none. Its names are in lower case, with "_" between words.
	header []string
	// key is the column of the address.
	key       int
	separator rune
}

func (r row) cell(i int) string {
	if i < 0 || i >= len(r.cells) {
		return ""
	}
	return r.cells[i]
}

// column returns the first of the named columns that the table has, or -1.
func (r row) column(names ...string) int {
	for _, name := range names {
		if i := slices.Index(r.header, name); i >= 0 {
			return i
		}
	}
	return -1
}

var keyNames = []string{"destination", "dest", "dst", "target", "address", "ip_address", "ip", "addr", "prefix", "network", "cidr", "subnet"}

// namedKey returns the column whose name says that it holds the address, or -1.
func namedKey(header []string) int { return row{header: header}.column(keyNames...) }

// eachRow visits the rows of a table. What stands above the first address is a title, then perhaps a header.
func eachRow(data []byte, visit func(row) error) error {
	lines, err := uncommented(data)
	if err != nil {
		return err
	}
	var header []string
	key, title, sep := -1, 0, separator(lines)
	err = eachRecord(lines, sep, func(line int, cells []string) error {
		switch {
		case !slices.ContainsFunc(cells, filled):
			return nil
		case !utf8.ValidString(strings.Join(cells, "")):
			return errors.New("the text is not UTF-8: save the file as UTF-8")
		case key < 0 && !slices.ContainsFunc(cells, meantAsAddress) && (namedKey(header) < 0 || namedKey(columnNames(cells)) >= 0):
			header, title = columnNames(cells), cmp.Or(title, line)
			return nil
		case key < 0:
			header, key = findKey(header, cells)
		case header != nil && slices.Equal(header, columnNames(cells)):
			return nil // Files that were joined repeat their header.
		}
		return visit(row{cells, header, key, sep})
	})
	if err == nil && key < 0 && title > 0 && namedKey(header) < 0 {
		return fmt.Errorf("line %d: the file has text, but no IP address or prefix", title)
	}
	return err
}

// findKey picks the address column from the first row, and drops a header that is only a title.
func findKey(header, first []string) ([]string, int) {
	if key := namedKey(header); key >= 0 {
		return header, key
	}
	key := slices.IndexFunc(first, isPrefix)
	if key < 0 {
		key = slices.IndexFunc(first, meantAsAddress)
	}
	if len(header) != len(first) || slices.Contains(header, "") {
		header = nil
	}
	return header, key
}

func filled(cell string) bool { return cell != "" }

var wordBreaks = strings.NewReplacer("-", " ", "_", " ")

func columnNames(cells []string) []string {
	names := make([]string, len(cells))
	for i, cell := range cells {
		names[i] = strings.Join(strings.Fields(wordBreaks.Replace(strings.ToLower(cell))), "_")
	}
	return names
}

// addressLike also matches mistyped addresses and host names, which must be errors even on the first line.
var addressLike = regexp.MustCompile(`^(\d+\.\d+[./]\S*|\d{1,3}/\d+|\d+(\.\d+){3}.*|[[:xdigit:]:]*::\S*|([[:xdigit:]]+:){3}\S*|[\w-]+(\.[\w-]+)*\.[A-Za-z]{2,})$`)

func meantAsAddress(cell string) bool { return isPrefix(cell) || addressLike.MatchString(cell) }

func isPrefix(cell string) bool {
	_, err := parsePrefix(cell)
	return err == nil
}

// parsePrefix takes an address as a prefix of full length. It keeps host bits.
func parsePrefix(cell string) (netip.Prefix, error) {
	if cell == "" {
		return netip.Prefix{}, errors.New("the row has no IP address or prefix")
	}
	if !strings.Contains(cell, "/") {
		if ip, err := netip.ParseAddr(cell); err == nil {
			return netip.PrefixFrom(ip, ip.BitLen()), nil
		}
	} else if prefix, err := netip.ParsePrefix(cell); err == nil {
		return prefix, nil
	}
	return netip.Prefix{}, fmt.Errorf("%q is not an IP address or a prefix such as 192.0.2.0/24", cell)
}

// comment matches a line up to its comment. Within a row a # must stand alone, so "Customer #5" is a label.
var comment = regexp.MustCompile(`^(\s*(?:[[:xdigit:]]*[.:][[:xdigit:].:/]+\s*)?)#|^((?:[^"]|"[^"]*")*?)\s#(?:\s|$)`)

var lineEnds = strings.NewReplacer("\r\n", "\n", "\r", "\n")

// uncommented returns every line, so that numbers stay right, less its comment.
func uncommented(data []byte) ([]string, error) {
	text, err := io.ReadAll(input.Text(bytes.NewReader(data)))
	if err != nil {
		return nil, err
	}
	lines := strings.Split(lineEnds.Replace(string(text)), "\n")
	for i, line := range lines {
		if strings.Contains(line, "#") {
			if m := comment.FindStringSubmatch(line); m != nil {
				lines[i] = m[1] + m[2]
			}
		}
	}
	return lines, nil
}

// separator returns whatever first sets an address apart from other cells.
func separator(lines []string) rune {
	for _, line := range lines {
		candidates := "\t;,| "
		if strings.HasPrefix(line, ";") {
			candidates = ";" // With any other separator, the line is a comment.
		}
		for _, sep := range candidates {
			cells := strings.Split(strings.Trim(line, " "), string(sep))
			if len(cells) > 1 && slices.ContainsFunc(cells, func(c string) bool { return isPrefix(strings.Trim(strings.TrimSpace(c), `"`)) }) {
				return sep
			}
		}
	}
	return ','
}

// eachRecord splits lines into trimmed cells, and puts the line number on any error.
func eachRecord(lines []string, sep rune, visit func(line int, cells []string) error) error {
	for i, line := range lines {
		switch {
		case sep != ';' && strings.HasPrefix(line, ";"):
			lines[i] = ""
		case sep == ' ':
			lines[i] = strings.Join(strings.Fields(line), " ")
		default:
			lines[i] = strings.TrimRight(line, " ")
		}
	}
	reader := csv.NewReader(strings.NewReader(strings.Join(lines, "\n")))
	reader.Comma, reader.FieldsPerRecord, reader.TrimLeadingSpace = sep, -1, sep != '\t'
	for {
		cells, err := reader.Read()
		if errors.Is(err, io.EOF) {
			return nil
		} else if broken, ok := errors.AsType[*csv.ParseError](err); ok {
			return fmt.Errorf("line %d: %w", broken.StartLine, broken.Err)
		} else if err != nil {
			return err
		}
		for i, cell := range cells {
			cells[i] = strings.TrimSpace(cell)
		}
		line, _ := reader.FieldPos(0)
		if err := visit(line, cells); err != nil {
			return fmt.Errorf("line %d: %w", line, err)
		}
	}
}
