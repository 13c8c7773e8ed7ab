package lists

import (
	"cmp"
	"errors"
	"maps"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"
)

var errBlankCell = errors.New(`a cell seems to be left blank, which spaces cannot show: write it as "", or separate the cells with commas`)

// commentError has the further cells that a row has if its comment is none.
type commentError struct{ cells []string }

func (*commentError) Error() string {
	return "this may be a comment or more cells: put the cell with the # in quotes, or the comment on a line of its own"
}

// doubts finds the lines whose text shows that their cells may be others than they seem. It must be called before eachRecord.
func (s *sheet) doubts(widest int) map[int]error {
	doubts := s.cellsAmongComments(widest)
	if s.separator == ' ' {
		maps.Copy(doubts, s.blankCells())
	}
	return doubts
}

var quoted = regexp.MustCompile(`"[^"]*"`)

// spacedCells returns what stands apart by more than the one space between words.
func spacedCells(text string) (cells []string) {
	for cell := range strings.SplitSeq(text, "  ") {
		if cell = strings.TrimSpace(cell); cell != "" {
			cells = append(cells, cell)
		}
	}
	return cells
}

// cellsAmongComments finds the comments that may be the rest of their rows, as in "Shop # 5,100": the table has room for their cells.
func (s *sheet) cellsAmongComments(widest int) map[int]error {
	cut := func(text string) []string { return split(text, s.separator) }
	if s.separator == ' ' {
		cut = spacedCells
	}
	gaps := func(text string) int { return len(cut(quoted.ReplaceAllString(text, "_"))) - 1 }
	doubts, most, nearest := map[int]error{}, widest-1, ""
	for _, line := range s.lines {
		cells := split(line, s.separator)
		if len(s.comments) == 0 || s.key.inRow(cells) {
			break
		}
		if names := columnNames(cells); knownName(names) || slices.ContainsFunc(names, isAddressName) { // a title's commas make no room
			most = max(most, gaps(line))
		}
		nearest = cmp.Or(line, nearest)
	}
	most = max(most, gaps(nearest))
	for _, c := range s.comments {
		kept := s.lines[c.line-1]
		cells := split(kept, s.separator)
		// Among spaces, it takes a short row of columns under a header, and no gap before the mark.
		if s.separator == ' ' && (nearest == "" || gaps(kept) < 1 || len(cells) > most || strings.HasSuffix(kept, " ")) {
			continue
		}
		if kept != "" && !isPrefix(cells[len(cells)-1]) && gaps(c.text) > 0 && gaps(kept)+gaps(c.text) <= most {
			doubts[c.line] = &commentError{cut(c.text)[1:]}
		}
	}
	return doubts
}

var word = regexp.MustCompile(`"[^"]*"\S*|\S+`)

func wordsIn(line string) int {
	if strings.Contains(line, `"`) {
		return len(word.FindAllStringIndex(line, -1))
	}
	return len(strings.Fields(line)) // the same, but quick
}

// blankCells finds the short rows of an aligned table that are blank under a whole cell of the first full row, and go on after it.
func (s *sheet) blankCells() map[int]error {
	// If the full row is spaced, one space is a cell's own, and makes up for no blank.
	doubts, full, widest, spaced := map[int]error{}, "", 0, false
	for _, line := range s.lines {
		n := wordsIn(line)
		if (n > widest || n == widest && !spaced && len(spacedCells(line)) == n) && s.key.inRow(split(line, ' ')) {
			full, widest, spaced = line, n, len(spacedCells(line)) == n
		}
	}
	spans := word.FindAllStringIndex(full, -1)
	for _, span := range spans {
		span[0], span[1] = utf8.RuneCountInString(full[:span[0]]), utf8.RuneCountInString(full[:span[1]])
	}
	for i, line := range s.lines {
		if !strings.Contains(line, "   ") || wordsIn(line) >= widest && (!spaced || len(spacedCells(line)) >= widest) {
			continue
		}
		text := []rune(strings.TrimRight(line, " "))
		for _, span := range spans[1:] {
			if span[1] < len(text) && strings.Trim(string(text[span[0]-1:span[1]+1]), " ") == "" {
				doubts[i+1] = errBlankCell
			}
		}
	}
	return doubts
}
