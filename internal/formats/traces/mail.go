package traces

import (
	"bufio"
	"bytes"
	"io"
	"mime/quotedprintable"
	"regexp"
	"slices"
	"strings"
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

var numbered = regexp.MustCompile(`^\d+(\s|$)`)

// unseen matches what a terminal's log or a web page has, and the screen did not show.
var unseen = regexp.MustCompile(`\x1b\[[\d;?]*[A-Za-z]|[\x00\p{Cf}]`)

// mostWraps bounds the lines that are joined into one row.
const mostWraps = 8

func newMailLines(r io.Reader) *mailLines {
	m := &mailLines{Scanner: bufio.NewScanner(r)}
	m.Split(scanLines)
	return m
}

// scanLines also ends a line at a carriage return that text follows.
func scanLines(data []byte, atEOF bool) (int, []byte, error) {
	if end := bytes.IndexAny(data, "\r\n"); end >= 0 {
		if rest := bytes.TrimLeft(data[end:], "\r"); len(rest) > 0 && rest[0] != '\n' {
			return len(data) - len(rest), data[:end], nil
		}
	}
	return bufio.ScanLines(data, atEOF)
}

// Quoted-printable mail (RFC 2045) breaks a long line anywhere, even within an address, and escapes some characters.
var escaped = regexp.MustCompile(`=3D|=C2=A0|^([^=]|=20)*=20$`)

// brokenSoftly tells such a break from the end of a ruler, or of base64.
func brokenSoftly(line string) bool {
	rest, marked := strings.CutSuffix(line, "=")
	return marked && !strings.HasSuffix(rest, "=") && strings.ContainsAny(rest, " =")
}

// decoded returns the scanned line as it was before such encoding, and how many bytes it took.
func (m *mailLines) decoded() (text string, size int) {
	text, size = m.Text(), len(m.Bytes())+1
	for wraps := 0; wraps < mostWraps && brokenSoftly(text) && m.Scan(); wraps++ {
		text, size, m.read = text[:len(text)-1]+m.Text(), size+len(m.Bytes())+1, m.read+1
	}
	if strings.Contains(text, "=") && escaped.MatchString(text) {
		if plain, err := io.ReadAll(quotedprintable.NewReader(strings.NewReader(text))); err == nil {
			text = string(plain)
		}
	}
	return text, size
}

// all yields each line without its quote marks. A row is joined to the lines that go on with it.
func (m *mailLines) all(yield func(mailLine) bool) {
	var held *mailLine
	for m.Scan() {
		m.read++
		number := m.read
		raw, size := m.decoded()
		raw = strings.ReplaceAll(unseen.ReplaceAllString(raw, ""), "\u00a0", " ")
		text := strings.TrimLeft(raw, "> \t")
		line := mailLine{strings.TrimSpace(text), number, strings.Count(raw[:len(raw)-len(text)], ">"), size}
		if held != nil {
			if line.quotes <= held.quotes && line.number-held.number <= mostWraps && continues(held.text, line.text) {
				held.text, held.size = held.text+" "+line.text, held.size+line.size
				continue
			}
			if !yield(*held) {
				return
			}
			held = nil
		}
		if numbered.MatchString(line.text) {
			held = &line
		} else if !yield(line) {
			return
		}
	}
	if held != nil {
		yield(*held)
	}
}

// continues reports whether a line adds to a row only what a row has behind its TTL. A sentence may name addresses and times too.
func continues(row, line string) bool {
	before, words := wordsOf(row), wordsOf(row+" "+line)
	if len(before) == 1 && strings.HasPrefix(line, "*") { // Windows follows its stars with a sentence
		return true
	}
	for i := len(before); i < len(words); i++ {
		word, rest := words[i], words[i+1:]
		if len(rest) == 0 && i > len(before) {
			rest = units // which may be on the next line
		}
		_, isTime := parseMillis(word, rest)
		isName := strings.Contains(strings.TrimRight(word, "."), ".") || len(rest) > 0 && strings.ContainsAny(rest[0][:1], "([")
		isNote := remark.MatchString(word) || strings.ContainsAny(word[:1], "*!") || word == "[*]" || word[0] == '(' && isAddress(words[i-1])
		if !isAddress(word) && !isTime && !isNote && !slices.Contains(units, word) && (!isName || numbered.MatchString(word+" ")) {
			return false
		}
	}
	return line != ""
}
