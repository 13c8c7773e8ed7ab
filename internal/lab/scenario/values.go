package scenario

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"go.yaml.in/yaml/v4"
)

// maxTime keeps every time of a run within 32 bits of milliseconds.
const maxTime = 7 * 24 * time.Hour

const mergeKey = "<<"

// A reader stores the value of one YAML node.
type reader func(*yaml.Node) error

// keys maps the keys of a YAML mapping to their readers.
type keys map[string]reader

// lineError is a mistake at a known line.
type lineError struct {
	line int
	text string
}

func (e *lineError) Error() string { return fmt.Sprintf("line %d: %s", e.line, e.text) }

func errorAt(n *yaml.Node, format string, args ...any) error {
	return &lineError{n.Line, fmt.Sprintf(format, args...)}
}

func resolve(n *yaml.Node) *yaml.Node {
	if n.Kind == yaml.AliasNode {
		return n.Alias
	}
	return n
}

func isNull(n *yaml.Node) bool { return n.ShortTag() == "!!null" }

// read hands each value of a mapping to its reader. An empty value is an empty mapping.
func (k keys) read(n *yaml.Node) error {
	if isNull(n) {
		return nil
	}
	if n.Kind != yaml.MappingNode {
		return errors.New("want keys with values")
	}
	if err := k.merge(n); err != nil {
		return err
	}
	seen := map[string]bool{}
	for pair := range slices.Chunk(n.Content, 2) {
		key := pair[0]
		if key.Value == mergeKey {
			continue
		}
		read, ok := k[key.Value]
		if !ok {
			return errorAt(key, "unknown key %q; the keys here are %s", key.Value, strings.Join(slices.Sorted(maps.Keys(k)), ", "))
		}
		if seen[key.Value] {
			return errorAt(key, "key %q is given twice", key.Value)
		}
		seen[key.Value] = true
		if err := read(resolve(pair[1])); err != nil {
			return placed(key, key.Value+": ", err)
		}
	}
	return nil
}

// merge first reads the mapping that `<<: *anchor` names, so that the other keys override it.
func (k keys) merge(n *yaml.Node) error {
	for pair := range slices.Chunk(n.Content, 2) {
		if pair[0].Value != mergeKey {
			continue
		}
		// One level is enough for a scenario, and rules out cycles.
		from := resolve(pair[1])
		if from.Kind != yaml.MappingNode || keyOf(from, mergeKey) != from {
			return errorAt(pair[0], "%s takes one anchor, whose keys do not include %[1]s", mergeKey)
		}
		if err := k.read(from); err != nil {
			return err
		}
	}
	return nil
}

// placed gives err the line of n, unless it has one.
func placed(n *yaml.Node, prefix string, err error) error {
	if _, ok := errors.AsType[*lineError](err); ok {
		return err
	}
	return errorAt(n, "%s%v", prefix, err)
}

// keyOf returns the node of a key in a mapping, or the mapping if it has no such key.
func keyOf(n *yaml.Node, key string) *yaml.Node {
	for pair := range slices.Chunk(n.Content, 2) {
		if pair[0].Value == key {
			return pair[0]
		}
	}
	return n
}

func list(item reader) reader {
	return func(n *yaml.Node) error {
		if n.Kind != yaml.SequenceNode && !isNull(n) {
			return errors.New("want a list")
		}
		for _, c := range n.Content {
			if err := item(resolve(c)); err != nil {
				return placed(c, "", err)
			}
		}
		return nil
	}
}

func scalar[T any](to *T, parse func(string) (T, error)) reader {
	return func(n *yaml.Node) (err error) {
		if n.Kind != yaml.ScalarNode || isNull(n) {
			return errors.New("want a single value")
		}
		*to, err = parse(n.Value)
		return err
	}
}

func text(to *string) reader {
	return scalar(to, func(s string) (string, error) { return s, nil })
}

func oneOf[T ~string](to *T, choices ...T) reader {
	return scalar(to, func(s string) (T, error) {
		if !slices.Contains(choices, T(s)) {
			return "", fmt.Errorf("%q is not one of %q", s, choices)
		}
		return T(s), nil
	})
}

func parseNumber(s string) (float64, error) {
	return strconv.ParseFloat(strings.ReplaceAll(s, "_", ""), 64)
}

func number(to *float64, hi float64) reader {
	return scalar(to, func(s string) (float64, error) {
		if x, err := parseNumber(s); err == nil && x >= 0 && x <= hi {
			return x, nil
		}
		return 0, fmt.Errorf("%q is not a number from 0 to %g", s, hi)
	})
}

func share(to *float64) reader { return number(to, 1) }

func whole(to *int, lo, hi int) reader {
	return scalar(to, func(s string) (int, error) {
		if x, err := parseNumber(s); err == nil && x == math.Trunc(x) && x >= float64(lo) && x <= float64(hi) {
			return int(x), nil
		}
		return 0, fmt.Errorf("%q is not a whole number from %d to %d", s, lo, hi)
	})
}

func span(to *time.Duration, lo time.Duration) reader {
	return scalar(to, func(s string) (time.Duration, error) {
		d, err := time.ParseDuration(s)
		if err != nil {
			return 0, fmt.Errorf("%q is not a duration such as 90s or 1m30s", s)
		}
		if d < lo || d > maxTime {
			return 0, fmt.Errorf("%s is not from %s to %s", s, lo, maxTime)
		}
		return d, nil
	})
}

func moment(to *time.Time) reader {
	return scalar(to, func(s string) (time.Time, error) {
		t, err := time.Parse(time.RFC3339, s)
		if err != nil && s != "" {
			return t, fmt.Errorf("%q is not an RFC 3339 time such as 2016-09-15T07:55:00Z", s)
		}
		return t, nil
	})
}

// Seed is a seed as a command-line flag, which takes what a file does.
type Seed uint64

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Seed) UnmarshalText(text []byte) error {
	seed, err := ParseSeed(string(text))
	*s = Seed(seed)
	return err
}

// Seeds is a list of seeds and ranges of them as a command-line flag, such as 1,2,10-19.
type Seeds []uint64

// UnmarshalText adds to the list.
func (s *Seeds) UnmarshalText(text []byte) error {
	const most = 10_000
	for item := range strings.SplitSeq(string(text), ",") {
		item = strings.TrimSpace(item)
		from, to, isRange := strings.Cut(item, "-")
		if !isRange || from == "" {
			from, to = item, item
		}
		first, err := ParseSeed(from)
		if err != nil {
			return err
		}
		last, err := ParseSeed(to)
		if err != nil {
			return err
		}
		if last < first || last-first >= most {
			return fmt.Errorf("the range %s must rise, and hold at most %d seeds", item, most)
		}
		for i := range last - first + 1 {
			*s = append(*s, first+i)
		}
	}
	return nil
}

// ParseSeed reads any 64-bit value: signed or not, decimal or with 0x.
func ParseSeed(s string) (uint64, error) {
	digits, base := strings.ReplaceAll(s, "_", ""), 10
	if hex, ok := strings.CutPrefix(digits, "0x"); ok {
		digits, base = hex, 16
	}
	if u, err := strconv.ParseUint(digits, base, 64); err == nil {
		return u, nil
	}
	if i, err := strconv.ParseInt(digits, base, 64); err == nil {
		return uint64(i), nil
	}
	return 0, fmt.Errorf("%q is not a whole number of 64 bits", s)
}
