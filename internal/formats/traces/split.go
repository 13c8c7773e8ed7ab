package traces

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"regexp"
)

// maxObject is a thousand times the size of a long trace.
const maxObject = 16 << 20

// place is a position in the decompressed text, counted from 1. Columns count bytes.
type place struct{ line, column int }

func (p place) after(text []byte) place {
	if i := bytes.LastIndexByte(text, '\n'); i >= 0 {
		return place{p.line + bytes.Count(text, []byte{'\n'}), len(text) - i}
	}
	return place{p.line, p.column + len(text)}
}

func (p place) fail(err error) error {
	return fmt.Errorf("line %d, column %d: %w", p.line, p.column, err)
}

// object is the text of one record, not yet checked. It is JSON unless it is printed.
type object struct {
	text    []byte
	at      place
	printed bool
}

// locate adds the place to an error from decoding o.
func (o object) locate(err error) error {
	syntax, ok := errors.AsType[*json.SyntaxError](err)
	if !ok {
		return o.at.fail(err)
	}
	at := o.at.after(o.text[:max(syntax.Offset-1, 0)])
	if at.line > o.at.line {
		err = fmt.Errorf("%w, in the record that starts on line %d", err, o.at.line)
	}
	return at.fail(fmt.Errorf("broken JSON: %w", err))
}

// splitter finds where records begin and end. It only matches brackets, which is many times faster
// than a JSON decoder, so the decoding can be spread over cores whatever the file's layout.
type splitter struct {
	in   *bufio.Reader
	at   place
	emit func(object) error
}

// split emits each record of r. Records may follow one another, stand in an array,
// or stand in an array that an outer object calls "results" or "info". An array that starts with a string is a record.
func split(r io.Reader, emit func(object) error) error {
	s := splitter{bufio.NewReaderSize(r, 64<<10), place{1, 1}, emit}
	head, err := s.in.Peek(headSize)
	if err != nil {
		// The error was handed out once, and must come again where the text ends.
		s.in = bufio.NewReader(io.MultiReader(bytes.NewReader(head), failing{err}))
	}
	if !startsJSON.Match(head) {
		return splitPrinted(s.in, emit)
	}
	for {
		c, err := s.peek()
		switch {
		case errors.Is(err, io.EOF):
			return nil
		case errors.Is(err, io.ErrUnexpectedEOF):
			return s.at.fail(errors.New("the compressed data is cut short"))
		case err != nil:
			return s.at.fail(err)
		case c == '[':
			err = s.array()
		case c == '{':
			err = s.object(object{at: s.at}, true)
		default:
			err = s.at.fail(fmt.Errorf("unexpected %q: %w", c, errUnknownFormat))
		}
		if err != nil {
			return err
		}
	}
}

// startsJSON tells JSON from a prompt such as "[root@host ~]#" or "{master}", in the first headSize bytes.
var startsJSON = regexp.MustCompile(`^[\s,]*($|\{\s*("|}|$)|\[\s*([\[\]{"]|$))`)

const headSize = 256

type failing struct{ err error }

func (f failing) Read([]byte) (int, error) { return 0, f.err }

// peek returns the next byte that is not white space or a comma between records.
func (s *splitter) peek() (byte, error) {
	for {
		next, err := s.in.Peek(1)
		if err != nil {
			return 0, err
		}
		if c := next[0]; c != ' ' && c != '\n' && c != '\r' && c != '\t' && c != ',' {
			return c, nil
		}
		s.take(1)
	}
}

// take consumes n buffered bytes. They are valid until the next read.
func (s *splitter) take(n int) []byte {
	text, _ := s.in.Peek(n)
	_, _ = s.in.Discard(n)
	s.at = s.at.after(text)
	return text
}

func (s *splitter) array() error {
	start := s.at
	s.take(1)
	if c, _ := s.peek(); c == '"' {
		return s.object(object{text: []byte{'['}, at: start}, false)
	}
	for {
		c, err := s.peek()
		switch {
		case err != nil:
			return s.at.fail(cutShort(err, "a list of records"))
		case c == ']':
			s.take(1)
			return nil
		case c != '{' && c != '[':
			return s.at.fail(fmt.Errorf("unexpected %q in a list of records", c))
		}
		if err := s.object(object{at: s.at}, false); err != nil {
			return err
		}
	}
}

// object emits the record that o begins or, if it wraps a list of records, those. At most its opening bracket has been taken.
func (s *splitter) object(o object, outermost bool) error {
	wrapper := false
	for scan := (brackets{depth: len(o.text)}); ; {
		if _, err := s.in.Peek(1); err != nil {
			return s.unclosed(o, cutShort(err, "a record"))
		}
		window, _ := s.in.Peek(s.in.Buffered())
		n, found := scan.advance(window)
		o.text = append(o.text, s.take(n)...)
		switch {
		case len(o.text) > maxObject:
			return s.unclosed(o, fmt.Errorf("a record is over %d MiB long", maxObject>>20))
		case found == '}' && wrapper:
			return nil
		case found == '}':
			return s.emit(o)
		case found == '[' && outermost && listKey.Match(o.text[max(0, len(o.text)-32):]):
			if err := s.array(); err != nil {
				return err
			}
			o.text, wrapper = append(o.text, "[]"...), true
		case found == '[':
			o.text = append(o.text, s.take(1)...)
			scan.depth++
		}
	}
}

var listKey = regexp.MustCompile(`"(results|info)"\s*:\s*$`)

// unclosed explains an object that never ends. A mistake inside it is the likelier cause.
func (s *splitter) unclosed(o object, cause error) error {
	err := json.Unmarshal(o.text, &struct{}{})
	if syntax, ok := errors.AsType[*json.SyntaxError](err); ok && int(syntax.Offset) < len(o.text) {
		return o.locate(err)
	}
	return o.at.fail(cause)
}

func cutShort(err error, what string) error {
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return fmt.Errorf("the file ends in the middle of %s", what)
	}
	return err
}

// brackets follows the nesting of one object.
type brackets struct {
	depth           int
	quoted, escaped bool
}

// advance passes over text until just after the object's end ('}'), or just before an array that is one of its values ('[').
func (b *brackets) advance(text []byte) (n int, found byte) {
	for i, c := range text {
		switch {
		case b.escaped:
			b.escaped = false
		case c == '"':
			b.quoted = !b.quoted
		case c|0x20 < '{': // Not a bracket or backslash: [ \ ] differ from { | } in this bit alone.
		case b.quoted:
			b.escaped = c == '\\'
		case c == '[' && b.depth == 1:
			return i, '['
		case c == '{' || c == '[':
			b.depth++
		case c == '}' || c == ']':
			if b.depth--; b.depth == 0 {
				return i + 1, '}'
			}
		}
	}
	return len(text), 0
}
