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
	// Windows translates its heading, and may save it in a code page, so no accented letter is relied on.
	heading = regexp.MustCompile(`(?i)^(` + strings.Join([]string{
		`traceroute6?( from \S+)? to`, `tracing (the )?route to`,
		`routenverfolgung zu`, `d\S+termination de l\S+raire vers`, `traza a`, `(traccia|rilevazione) instradamento verso`,
		`(rastreando|a rastrear) a rota para`, `(bezig met het )?traceren van de route naar`, `\S+ledzenie trasy do`, `трассировка маршрута к`,
	}, "|") + `)\s+\S|到 .+ 的路由| へのルートをトレース`)
	hopLimit = regexp.MustCompile(`(?i)(\d+) (?:hops|abschnitte|sauts|saltos|punti|przeskok|个跃点)|(?:max hops|прыжков|最大):? (\d+)`)
)

// splitPrinted emits each trace, from its heading to the next. Rows without one that do not go on from those above are a trace too.
func splitPrinted(r io.Reader, emit func(object) error) error {
	var (
		o       object
		skipped int
		// ttl and quotes are those of the trace's last row, and interrupted says that other text has followed it.
		ttl, quotes int
		interrupted bool
		headed      bool
	)
	flush := func() error {
		if o.text == nil {
			return nil
		}
		return emit(o)
	}
	lines := newMailLines(r)
	for line := range lines.all {
		row, isRow := parseRow(line.text, route.Silent)
		next := (ttl == 0 || line.quotes == quotes) && strings.TrimSpace(numbered.FindString(line.text)) == strconv.Itoa(ttl+1)
		if headed && (isRow && row.ttl > ttl && !interrupted || next && (isRow || ttl == 0 || !interrupted)) {
			if addr, found := unread(line.text, row); found {
				return place{line.number, 1}.fail(fmt.Errorf("cannot tell whether %v is this row's hop: write the row as its number, the address and a time in ms", addr))
			}
		}
		if !isRow && ttl > 0 && next {
			ttl++ // The next row, though it names no hop.
		}
		interrupted = interrupted || !isRow && line.text != "" && !strings.HasPrefix(line.text, "MPLS")
		another := row.ttl < ttl || ttl > 0 && (line.quotes != quotes || interrupted && row.ttl != ttl+1)
		if isRow = isRow && row.ttl > 0; heading.MatchString(line.text) || isRow && (o.text == nil || another) {
			if err := flush(); err != nil {
				return err
			}
			o, ttl, headed = object{text: []byte{}, at: place{line.number, 1}, printed: true}, 0, heading.MatchString(line.text)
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

// unread returns an address that a row's line has, and that would be lost if it were stored as it was parsed.
func unread(line string, r row) (route.Addr, bool) {
	if !r.answered() {
		for _, word := range strings.FieldsFunc(line, func(c rune) bool { return strings.ContainsRune(" \t()[]<>,;*`'\"", c) }) {
			for _, text := range []string{word, strings.TrimRight(word, ".:")} {
				if addr, ok := bracketed(text); ok {
					return addr, true
				}
			}
		}
	}
	return r.stray, r.stray.Answers()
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
			limit = match[1] + match[2]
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
	side := "to"
	for _, word := range wordsOf(line) {
		addr, isAddr := bracketed(strings.TrimRight(word, ",.:"))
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
