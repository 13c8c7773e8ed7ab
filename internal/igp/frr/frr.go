// Package frr reads the link-state databases that FRR's vtysh prints.
package frr

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"

	"changewatch.dev/changewatch/internal/igp"
	"changewatch.dev/changewatch/internal/route"
)

// The commands whose output is read.
const (
	OSPF = `vtysh -c 'show ip ospf database router' -c 'show ip ospf database network'`
	ISIS = `vtysh -c 'show isis hostname' -c 'show isis database detail'`
)

// mostBytes is some times what the largest topology takes.
const mostBytes = 128 << 20

var (
	errUnknown = errors.New("this is no database in full: give the text of `" + OSPF + "`, or of `" + ISIS + "`")
	errCut     = errors.New("the dump is cut short")
)

// parser takes the lines of one kind of dump, with no space around them.
type parser interface {
	line(text string) error
	end() (igp.Topology, error)
}

// Read takes the output of either command.
func Read(r io.Reader) (igp.Topology, error) {
	limited := &io.LimitedReader{R: r, N: mostBytes}
	lines := bufio.NewScanner(limited)
	lines.Split(wholeLines)
	var p parser
	for n := 1; lines.Scan(); n++ {
		switch text := strings.TrimSpace(strings.TrimPrefix(lines.Text(), "\ufeff")); {
		case strings.Contains(text, "--More--") || strings.ContainsAny(text, "\b\r\x1b"):
			return igp.Topology{}, fmt.Errorf("line %d has a pager's or a terminal's marks: take the dump with `vtysh -c`, and no terminal", n)
		case p != nil:
			if err := p.line(text); err != nil {
				return igp.Topology{}, fmt.Errorf("line %d: %w", n, err)
			}
		case strings.HasPrefix(text, "OSPF Router with ID"):
			p = &ospf{lsas: map[[4]string]*lsa{}}
		case strings.HasPrefix(text, "Level  System ID"), strings.HasPrefix(text, "Area ") && strings.HasSuffix(text, ":"):
			p = &isis{names: map[string]string{}}
		}
	}
	switch {
	case limited.N == 0:
		return igp.Topology{}, fmt.Errorf("a dump may have %d MiB", mostBytes>>20)
	case p == nil:
		return igp.Topology{}, errUnknown
	case lines.Err() != nil:
		return igp.Topology{}, lines.Err()
	}
	return p.end()
}

// wholeLines refuses a last line with no end, which may have lost the digits of a metric. A prompt has lost nothing.
func wholeLines(data []byte, atEOF bool) (int, []byte, error) {
	if rest := bytes.TrimSpace(data); atEOF && len(rest) > 0 && !bytes.HasSuffix(rest, []byte("#")) && !bytes.Contains(data, []byte("\n")) {
		return 0, nil, errCut
	}
	return bufio.ScanLines(data, atEOF)
}

// field splits "key: value", and keeps only the value's first word.
func field(text string) (key, word string) {
	key, value, _ := strings.Cut(text, ": ")
	word, _, _ = strings.Cut(strings.TrimSpace(value), " ")
	return key, word
}

func number(text string) (uint32, error) {
	n, err := strconv.ParseUint(text, 10, 32)
	if err != nil {
		return 0, fmt.Errorf("%.40q is not a number", text)
	}
	return uint32(n), nil
}

func address(text string) (route.Addr, error) {
	addr, err := route.ParseAddr(text)
	if err != nil {
		return addr, fmt.Errorf("%.60q is not an address", text)
	}
	return addr, nil
}
