package traces

import (
	"regexp"
	"slices"
	"strconv"
	"strings"

	"changewatch.dev/changewatch/internal/route"
)

var (
	// A remark holds words, numbers and addresses that are no part of a reply. A mail may wrap a line inside one.
	remark = regexp.MustCompile(`^(?:` + strings.Join([]string{
		`<MPLS:[^<>]*>`,
		`\[(?:MPLS|Label|AS)[^\[\]]*\]`,
		`\[(?:MPLS:?|Label|AS)(?:[\s\d/=]|Labels?|Exp)*$`,
		`\(AS [\d.]+\)`,
		`\d+ bytes(?: of(?: data)?)?(?: to(?: \S+|$)|$)`, // the BSDs' -v names the sender's own address
		`reports:(?: Destination(?: [a-z]+(?: unreachable\.?)?)?)?`,
	}, "|") + `)`)
	// A label stack is "<MPLS:L=16,E=0/L=17,E=0>", "[MPLS: Labels 16/17 Exp 0]", or a line of "MPLS Label=16" for each.
	labelStack = regexp.MustCompile(`\b(?:L=|Labels?[ =])(\d+(?:/\d+)*)`)
	units      = []string{"ms", "msec", "мс", "毫秒"}
)

// wordsOf cuts a line at spaces, and between a name and its bracket. A remark is one word.
func wordsOf(line string) (words []string) {
	for line = strings.Join(strings.Fields(line), " "); line != ""; {
		n := len(remark.FindString(line))
		if n == 0 {
			if n = 1 + strings.IndexAny(line[1:], " (["); n == 0 {
				n = len(line)
			}
		}
		words, line = append(words, line[:n]), strings.TrimPrefix(line[n:], " ")
	}
	return words
}

// bracketed reads an address, bare or in brackets.
func bracketed(word string) (route.Addr, bool) {
	addr, err := route.ParseAddr(strings.Trim(word, "()[]"))
	return addr, err == nil && addr.Answers()
}

func isAddress(word string) bool {
	_, ok := bracketed(word)
	return ok
}

// row is one line of replies. Its TTL is zero if it has none.
type row struct {
	ttl     int
	replies []reply
	// stray is an address of the row to which no reply belongs.
	stray route.Addr
}

func (r row) answered() bool {
	return slices.ContainsFunc(r.replies, func(r reply) bool { return r.from.Answers() })
}

// parseRow reports false for a line that is something else.
func parseRow(line string, dest route.Addr) (r row, ok bool) {
	words := wordsOf(line)
	if len(words) == 0 {
		return r, false
	}
	_, timeFirst := parseMillis(words[0], words[1:])
	if ttl, err := strconv.ParseUint(words[0], 10, 8); err == nil && !timeFirst {
		r.ttl, words = int(ttl), words[1:]
	}
	var (
		// Each time belongs to the address before it. Windows alone puts them first.
		from   route.Addr
		labels []uint32
		// since is where that address's replies begin.
		since, plain int
		named        bool
	)
	for i, word := range words {
		addr, isAddr := bracketed(word)
		millis, isTime := parseMillis(word, words[i+1:])
		isRemark, waiting := remark.MatchString(word), from.Answers() && since == len(r.replies)
		// Before its first reply a row has a name at most, and notes in brackets or quotes. Two words in a row are some other text.
		if isAddr || isTime || isRemark || len(r.replies) > 0 || r.ttl > 0 && (ok || named) || strings.ContainsAny(word[:1], "*!(['") {
			plain = 0
		} else if plain++; plain > 1 {
			return row{}, false
		}
		switch {
		case isAddr && i+1 < len(words) && words[i+1][0] == '[' && isAddress(words[i+1]): // a name that looks like one
		case isAddr && !named:
			for j := range r.replies {
				r.replies[j].from = addr
			}
			from, named = addr, true
		case isAddr:
			// Before an address in brackets stands its name, which may look like another address.
			if waiting && addr != from && (!strings.ContainsAny(word[:1], "([") || !isAddress(words[i-1])) {
				r.stray = from
			}
			from, labels, since = addr, nil, len(r.replies)
		case isTime:
			r.replies, ok = append(r.replies, reply{from: from, millis: millis, labels: labels}), true
		case word == "*":
			ok = true
		case word[0] == '!' || strings.HasPrefix(word, "reports:"):
			code, isRefusal := refusalCode(word, dest)
			if n := len(r.replies); n == 0 || r.replies[n-1].from != from {
				r.replies = append(r.replies, reply{from: from, labels: labels})
			}
			if last := &r.replies[len(r.replies)-1]; isRefusal {
				last.says, last.code, ok = refused, code, true
			}
		case isRemark:
			if stack := parseLabels(word); stack != nil && since < len(r.replies) {
				r.replies[since].labels = stack
			} else if stack != nil {
				labels = stack
			}
		case strings.Contains(word, ".") && !waiting: // another router's name, which its address may follow
			from, labels = route.Silent, nil
		}
	}
	return r, ok
}

// parseMillis reads "0.4 ms", "0.4ms", "<1 ms" or "4 msec".
func parseMillis(word string, rest []string) (float64, bool) {
	text, joined := strings.CutSuffix(word, "ms")
	if !joined && (len(rest) == 0 || !slices.Contains(units, rest[0])) {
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
func refusalCode(word string, dest route.Addr) (uint8, bool) {
	mark, _, _ := strings.Cut(strings.Trim(word, "!<>"), "-")
	if report := strings.Fields(word); len(report) > 2 {
		mark = report[2]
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
