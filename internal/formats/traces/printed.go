package traces

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"changewatch.dev/changewatch/internal/route"
)

// This file reads what traceroute prints on Linux, the BSDs, Windows and routers, as people paste it:
// among prompts and other commands' output, indented or quoted.

// mostPreamble is how much text may come before the first trace.
const mostPreamble = 1 << 20

var (
	heading  = regexp.MustCompile(`(?i)^(traceroute6?( from \S+)? to|tracing (the )?route to) \S`)
	hopLimit = regexp.MustCompile(`(\d+) hops`)
	// A label stack is "<MPLS:L=16,E=0/L=17,E=0>", "[MPLS: Labels 16/17 Exp 0]", or a line of "MPLS Label=16" for each.
	labelStack = regexp.MustCompile(`\b(?:L=|Labels?[ =])(\d+(?:/\d+)*)`)
	// Remarks hold words and numbers that are neither names nor times.
	remark = regexp.MustCompile(`<MPLS:[^>]*>|\[(MPLS|AS)[^\]]*\]`)
)

// splitPrinted emits each trace, from its heading to the next. Rows without one that do not go on from those above are a trace too.
func splitPrinted(r io.Reader, emit func(object) error) error {
	var (
		o       object
		skipped int
		// ttl and quotes are those of the trace's last row, and interrupted says that other text has followed it.
		ttl, quotes int
		interrupted bool
	)
	flush := func() error {
		if o.text == nil {
			return nil
		}
		return emit(o)
	}
	lines := mailLines{Scanner: bufio.NewScanner(r)}
	for line := range lines.all {
		row, isRow := parseRow(line.text, route.Silent)
		if !isRow && ttl > 0 && line.quotes == quotes && strings.HasPrefix(line.text, strconv.Itoa(ttl+1)+" ") {
			ttl++ // The next row, though it cannot be read.
		}
		interrupted = interrupted || !isRow && line.text != "" && !strings.HasPrefix(line.text, "MPLS")
		another := row.ttl < ttl || ttl > 0 && (line.quotes != quotes || interrupted && row.ttl != ttl+1)
		if isRow = isRow && row.ttl > 0; heading.MatchString(line.text) || isRow && (o.text == nil || another) {
			if err := flush(); err != nil {
				return err
			}
			o, ttl = object{text: []byte{}, at: place{line.number, 1}, printed: true}, 0
		}
		if isRow {
			ttl, quotes, interrupted = row.ttl, line.quotes, false
		}
		if o.text == nil {
			if skipped += line.size; skipped >= mostPreamble {
				break
			}
		} else if o.text = append(append(o.text, line.text...), '\n'); len(o.text) > maxObject {
			return o.at.fail(fmt.Errorf("a record is over %d MiB long", maxObject>>20))
		}
	}
	switch err := lines.Err(); {
	case o.text == nil && (err == nil || errors.Is(err, bufio.ErrTooLong)):
		return place{1, 1}.fail(errUnknownFormat)
	case err != nil:
		return place{lines.read + 1, 1}.fail(cutShort(err, "a trace"))
	}
	return flush()
}

func decodePrinted(text []byte, saved route.Time) ([]route.Record, error) {
	lines := strings.Split(string(text), "\n")
	rec, ok := parseHeading(lines[0])
	switch {
	case !ok:
		return nil, skip(NoDestination)
	case saved == 0:
		return nil, skip(NoTime)
	}
	m, limit, open := measurement{dest: rec.Dest, at: saved}, "", false
	for _, line := range lines {
		if match := hopLimit.FindStringSubmatch(line); match != nil && m.probed == 0 {
			limit = match[1]
			continue
		}
		switch row, isRow := parseRow(line, rec.Dest); {
		case isRow && (row.ttl > 0 || open):
			// A row without a TTL lists another router that answered the one above.
			m.list(row.ttl)
			open = true
			for _, r := range row.replies {
				r.ttl = m.probed
				m.replies = append(m.replies, r)
			}
		case open && strings.HasPrefix(line, "MPLS") && len(m.replies) > 0:
			for i := len(m.replies) - 1; i >= max(len(m.replies)-maxReplies, 0) && m.replies[i].ttl == m.probed; i-- {
				m.replies[i].labels = append(slices.Clip(m.replies[i].labels), parseLabels(line)...)
			}
			open = len(m.replies[len(m.replies)-1].labels) < route.MaxHops
		case line != "":
			open = false
		}
	}
	rec.Trace = m.assemble()
	if r := &rec.Trace.Route; r.Stop == route.Gap && strconv.Itoa(len(r.Hops)) == limit {
		r.Stop = route.TooLong
	}
	return []route.Record{rec}, nil
}

// parseHeading finds the destination, and the source if it is given.
func parseHeading(line string) (rec route.Record, ok bool) {
	if !heading.MatchString(line) {
		return rec, false
	}
	side := ""
	for word := range strings.FieldsSeq(line) {
		addr, isAddr := bracketed(strings.TrimRight(word, ",."))
		switch {
		case word == "to", word == "from":
			side = word
		case isAddr && side == "to":
			rec.Dest = addr
		case isAddr && side == "from":
			rec.VP = route.VP(addr.String())
		}
	}
	return rec, rec.Dest.Answers()
}

// bracketed reads an address, bare or in brackets.
func bracketed(word string) (route.Addr, bool) {
	addr, err := route.ParseAddr(strings.Trim(word, "()[]"))
	return addr, err == nil
}

// row is one line of replies. Its TTL is zero if it has none.
type row struct {
	ttl     int
	replies []reply
}

// parseRow reports false for a line that is something else.
func parseRow(line string, dest route.Addr) (r row, ok bool) {
	words := strings.Fields(remark.ReplaceAllString(line, " "))
	if len(words) == 0 {
		return r, false
	}
	_, timeFirst := parseMillis(words[0], words[1:])
	if ttl, err := strconv.ParseUint(words[0], 10, 8); err == nil && !timeFirst {
		r.ttl, words = int(ttl), words[1:]
	}
	// Each time belongs to the address before it. Windows alone puts them first.
	from, named, timed, plain := route.Silent, false, 0, 0
	for i, word := range words {
		addr, isAddr := bracketed(word)
		millis, isTime := parseMillis(word, words[i+1:])
		// Before its first reply a row has a name at most, and notes in brackets or quotes. Two words in a row are some other text.
		if isAddr || isTime || len(r.replies) > 0 || r.ttl > 0 && (ok || named) || word == "reports:" || strings.ContainsAny(word[:1], "*!(['") {
			plain = 0
		} else if plain++; plain > 1 {
			return row{}, false
		}
		switch {
		case isAddr:
			from = addr
			for j := 0; j < timed && !named; j++ {
				r.replies[j].from = addr
			}
			named = true
		case isTime:
			r.replies, timed, ok = append(r.replies, reply{from: from, millis: millis}), len(r.replies)+1, true
		case word == "*":
			ok = true
		case word[0] == '!' || word == "reports:":
			code, isRefusal := refusalCode(word, words[i+1:], dest)
			if n := len(r.replies); n == 0 || r.replies[n-1].from != from {
				r.replies = append(r.replies, reply{from: from})
			}
			if last := &r.replies[len(r.replies)-1]; isRefusal {
				last.says, last.code, ok = refused, code, true
			}
		case strings.Contains(word, "."): // a name, which its address may follow
			from = route.Silent
		}
	}
	if at := strings.Index(line, "MPLS"); at > 0 && len(r.replies) > 0 && r.replies[0].from == from {
		r.replies[0].labels = parseLabels(remark.FindString(line[at-1:]))
	}
	return r, ok
}

// parseMillis reads "0.4 ms", "0.4ms", "<1 ms" or "4 msec".
func parseMillis(word string, rest []string) (float64, bool) {
	text, joined := strings.CutSuffix(word, "ms")
	if !joined && (len(rest) == 0 || rest[0] != "ms" && rest[0] != "msec") {
		return 0, false
	}
	var n number
	if text == "null" || n.UnmarshalJSON([]byte(strings.ReplaceAll(strings.TrimPrefix(text, "<"), ",", "."))) != nil {
		return 0, false
	}
	return float64(n), true
}

func parseLabels(text string) (stack []uint32) {
	for _, match := range labelStack.FindAllStringSubmatch(text, route.MaxHops) {
		for digits := range strings.SplitSeq(match[1], "/") {
			if label, err := strconv.ParseUint(digits, 10, 20); err == nil && len(stack) < route.MaxHops {
				stack = append(stack, uint32(label))
			}
		}
	}
	return stack
}

// refusalMarks gives the ICMP and ICMPv6 codes for traceroute's letters, and for the words of Windows.
var refusalMarks = map[string][2]uint8{
	"N": {0, 0}, "H": {1, 3}, "P": {2, 1}, "F": {4, 0}, "S": {5, 2}, "U": {6, 0}, "W": {7, 0}, "I": {8, 0},
	"A": {13, 3}, "Z": {10, 1}, "Q": {11, 0}, "T": {12, 0}, "X": {13, 1}, "V": {14, 0}, "C": {15, 0},
	"net": {0, 0}, "host": {1, 3}, "protocol": {2, 1}, "port": {3, 4},
}

// refusalCode reads "!H", "!F-1480", "!<10>" or "reports: Destination host unreachable". A bare "!" is no refusal.
func refusalCode(word string, rest []string, dest route.Addr) (uint8, bool) {
	mark, _, _ := strings.Cut(strings.Trim(word, "!<>"), "-")
	if word == "reports:" && len(rest) > 1 {
		mark = rest[1]
	}
	if code, err := strconv.ParseUint(mark, 10, 8); err == nil {
		return uint8(code), true
	}
	codes, ok := refusalMarks[mark]
	if dest.IP().Is4() {
		return codes[0], ok
	}
	return codes[1], ok
}
