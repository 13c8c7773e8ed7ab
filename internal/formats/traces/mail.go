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
			if joined := held.text + " " + line.text; line.quotes <= held.quotes && restOfRow(line.text) && hasHop(joined) {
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

// restOfRow reports whether a line holds only what a row has behind its TTL. A sentence may name addresses and times too.
func restOfRow(line string) bool {
	words := strings.Fields(remark.ReplaceAllString(line, " "))
	for i, word := range words {
		_, isAddr := bracketed(word)
		_, isTime := parseMillis(word, words[i+1:])
		isName := strings.Contains(strings.TrimRight(word, "."), ".") || i+1 < len(words) && strings.ContainsAny(words[i+1][:1], "([")
		if word == "reports:" {
			break
		}
		if !isAddr && !isTime && word != "ms" && word != "msec" && !strings.ContainsAny(word[:1], "*!") && (!isName || numbered.MatchString(word+" ")) {
			return false
		}
	}
	return true
}

// hasHop reports whether a line is a row that says who answered, or that nobody did.
func hasHop(line string) bool {
	r, isRow := parseRow(line, route.Silent)
	return isRow && (len(r.replies) == 0 || slices.ContainsFunc(r.replies, func(r reply) bool { return r.from.Answers() }))
}
