package traces

import (
	"bufio"
	"regexp"
	"slices"
	"strings"

	"changewatch.dev/changewatch/internal/route"
)

// mailLines reads text as it was before a mail quoted and wrapped it.
type mailLines struct {
	*bufio.Scanner
	read int
}

type mailLine struct {
	text string
	// quotes counts the marks that it had. size is in bytes, as read.
	number, quotes, size int
}

var numbered = regexp.MustCompile(`^\d+\s`)

// all yields each line without its quote marks. A row that lacks its address or its times is joined to the line that has them.
func (m *mailLines) all(yield func(mailLine) bool) {
	var held *mailLine
	for m.Scan() {
		m.read++
		raw := strings.ReplaceAll(m.Text(), "\u00a0", " ")
		text := strings.TrimLeft(raw, "> \t")
		line := mailLine{strings.TrimSpace(text), m.read, strings.Count(raw[:len(raw)-len(text)], ">"), len(m.Bytes()) + 1}
		if held != nil {
			next, isRow := parseRow(line.text, route.Silent)
			if joined := held.text + " " + line.text; (!isRow || next.ttl == 0) && !heading.MatchString(line.text) && hasHop(joined) {
				line = mailLine{joined, held.number, held.quotes, held.size + line.size}
			} else if !yield(*held) {
				return
			}
			held = nil
		}
		if numbered.MatchString(line.text) && !hasHop(line.text) {
			held = &line
		} else if !yield(line) {
			return
		}
	}
	if held != nil {
		yield(*held)
	}
}

// hasHop reports whether a line is a row that says who answered, or that nobody did.
func hasHop(line string) bool {
	r, isRow := parseRow(line, route.Silent)
	return isRow && (len(r.replies) == 0 || slices.ContainsFunc(r.replies, func(r reply) bool { return r.from.Answers() }))
}
