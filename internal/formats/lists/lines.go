package lists

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"changewatch.dev/changewatch/internal/formats/input"
)

// sheet is a file's lines, each in its place so that their numbers stay right.
type sheet struct {
	// lines are without their comments.
	lines     []string
	separator rune
	key       keyKind
	// remarks are the lines that were comments from their start, and comments those that were cut off others.
	remarks, comments []remark
	// headed says that eachRow has met a header that names the key.
	headed bool
}

type remark struct {
	line int
	// text is what follows the comment's mark.
	text string
}

var (
	lineEnds = strings.NewReplacer("\r\n", "\n", "\r", "\n")
	// trailing matches a line up to its comment. Within a row a # must stand alone, so "Customer #5" is a label.
	trailing = regexp.MustCompile(`^(\s*[[:xdigit:]]*[.:][[:xdigit:].:/]+\s*)#|^((?:[^"]|"[^"]*")*?)\s#(?:\s|$)`)
)

func readSheet(data []byte, key keyKind) (*sheet, error) {
	var text strings.Builder
	text.Grow(len(data))
	if _, err := io.Copy(&text, input.Text(bytes.NewReader(data))); err != nil {
		return nil, err
	}
	s := &sheet{key: key, lines: strings.SplitN(lineEnds.Replace(text.String()), "\n", maxLines+1)}
	if len(s.lines) > maxLines && s.lines[maxLines] != "" {
		return nil, fmt.Errorf("a list may have %d lines at most", maxLines)
	}
	// In a table with tabs and a header, a # before a tab ends a cell. Under a comment it does if the row is no wider.
	tabbed, remarkedTabs, inRows := false, 0, false
	for i, line := range s.lines {
		if len(line) > maxLine {
			return nil, fmt.Errorf("line %d: a line may be %d KiB long at most", i+1, maxLine>>10)
		}
		tabs := strings.Count(strings.TrimSpace(line), "\t")
		if !beginsWithError(line) && s.setAside(i, "#", "% ", "// ") {
			if !inRows {
				remarkedTabs = max(remarkedTabs, tabs)
			}
			continue
		}
		if !inRows {
			inRows = slices.ContainsFunc(strings.FieldsFunc(line, separates), meantAsAddress)
			tabbed = tabbed || !inRows && tabs > 0
		}
		var err error
		if s.lines[i], err = uncommented(line, tabbed || tabs <= remarkedTabs); err != nil {
			return nil, fmt.Errorf("line %d: %w", i+1, err)
		}
		if len(s.lines[i]) < len(line) {
			s.comments = append(s.comments, remark{i + 1, line[len(s.lines[i]):]})
		}
	}
	s.separator = key.separator(s.lines)
	for i := range s.lines {
		if s.separator != ';' {
			s.setAside(i, ";")
		}
	}
	slices.SortFunc(s.remarks, func(a, b remark) int { return a.line - b.line })
	return s, nil
}

var spreadsheetError = regexp.MustCompile(`^#(N/A|NAME\?|(DIV/0|NULL|NUM|REF|VALUE|SPILL|CALC|ERROR)!)\s*($|[\t;,|])`)

// beginsWithError tells a row whose first cell's formula failed from a comment.
func beginsWithError(line string) bool {
	return strings.HasPrefix(line, "#") && spreadsheetError.MatchString(line)
}

// uncommented cuts the comment off a line. It never cuts off a line's only address, since the rest could pass for a title.
func uncommented(line string, tabbed bool) (string, error) {
	if !strings.Contains(line, "#") {
		return line, nil
	}
	m := trailing.FindStringSubmatch(line)
	if m == nil {
		return line, nil
	}
	kept := m[1] + m[2]
	_, comment, _ := strings.Cut(line[len(kept):], "#")
	takesAddress := holdsAddress(comment) && !holdsAddress(kept)
	switch {
	case strings.HasPrefix(strings.TrimLeft(comment, " "), "\t") && (tabbed || takesAddress), takesAddress && strings.HasPrefix(line, ";"):
		return line, nil
	case takesAddress:
		return "", errors.New("this may be a row or a comment: put the cell with the # in quotes, or the comment on a line of its own")
	}
	return kept, nil
}

// setAside makes a remark of a line that begins with one of the marks.
func (s *sheet) setAside(i int, marks ...string) bool {
	line := strings.TrimLeftFunc(s.lines[i], blank)
	for _, mark := range marks {
		if text, found := strings.CutPrefix(line, mark); found {
			s.lines[i], s.remarks = "", append(s.remarks, remark{i + 1, text})
			return true
		}
	}
	return false
}

// blank is true of spaces, and of the marks of no width that come with text pasted from a page.
func blank(r rune) bool {
	return unicode.IsSpace(r) || r >= utf8.RuneSelf && unicode.Is(unicode.Cf, r)
}

// split cuts a line into cells, with no regard for separators in quotes.
func split(line string, sep rune) []string {
	cells := strings.Split(line, string(sep))
	if sep == ' ' {
		cells = strings.Fields(line)
	}
	for i, cell := range cells {
		cells[i] = strings.Trim(strings.TrimFunc(cell, blank), `"`)
	}
	return cells
}

const separators = "\t;,| "

func separates(r rune) bool { return strings.ContainsRune(separators, r) }

// separator returns the first that cuts a line into cells that fit, or zero.
func separator(lines []string, fit func(cells []string) bool) rune {
	for _, line := range lines {
		candidates := separators
		if strings.HasPrefix(line, ";") {
			candidates = ";" // With any other separator, the line is a comment.
		}
		for _, sep := range candidates {
			if !strings.ContainsRune(line, sep) {
				continue
			}
			if cells := split(line, sep); len(cells) > 1 && fit(cells) {
				return sep
			}
		}
	}
	return 0
}

// eachRecord visits the trimmed cells of the lines that have any text, and puts the line number on any error.
func (s *sheet) eachRecord(visit func(line int, cells []string) error) error {
	for i, line := range s.lines {
		if s.lines[i] = strings.TrimRight(line, " "); s.separator == ' ' {
			s.lines[i] = strings.Join(strings.Fields(line), " ")
		}
	}
	reader := csv.NewReader(strings.NewReader(strings.Join(s.lines, "\n")))
	reader.Comma, reader.FieldsPerRecord, reader.TrimLeadingSpace = s.separator, -1, s.separator != '\t'
	s.lines = nil
	for count := 0; ; {
		cells, err := reader.Read()
		if errors.Is(err, io.EOF) {
			return nil
		} else if broken, ok := errors.AsType[*csv.ParseError](err); ok {
			return fmt.Errorf("line %d: %w", broken.StartLine, broken.Err)
		} else if err != nil {
			return err
		}
		line, _ := reader.FieldPos(0)
		for i, cell := range cells {
			if cells[i] = strings.TrimFunc(cell, blank); !utf8.ValidString(cell) {
				return fmt.Errorf("line %d: the text is not UTF-8: save the file as UTF-8", line)
			}
		}
		if count += len(cells); count > maxCells {
			return fmt.Errorf("line %d: a list may have %d cells at most", line, maxCells)
		}
		if !slices.ContainsFunc(cells, filled) {
			continue
		}
		if err := visit(line, cells); err != nil {
			return fmt.Errorf("line %d: %w", line, err)
		}
	}
}

func filled(cell string) bool { return cell != "" }
