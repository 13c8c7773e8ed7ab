package frr

import (
	"cmp"
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"changewatch.dev/changewatch/internal/igp"
)

// isis reads the table of hostnames, and LSPs. Those go by hostnames cut to 14 bytes, and name their neighbours by system ID.
type isis struct {
	// ids has the system ID of each hostname, or nothing if several have it.
	ids   map[string]string
	level string
	lsps  []*lsp
	// counted is how many of them were in lists that have ended.
	counted int
	// adjacent says that the lines since the latest adjacency are its own.
	adjacent bool
}

type lsp struct {
	label, circuit string
	first, purged  bool
	igp.Node
}

const systemID = `[0-9a-f]{4}\.[0-9a-f]{4}\.[0-9a-f]{4}`

var (
	hostnameLine = regexp.MustCompile(`^[12*] +(` + systemID + `) +(\S+)$`)
	// A purged LSP has its time in brackets. The last flag is the overload bit.
	lspLine         = regexp.MustCompile(`^(\S+)\.([0-9a-f]{2})-([0-9a-f]{2}) +\*? *\d+ +0x\w+ +0x\w+ +(\(?)\d+\)? +\d/\d/(\d)$`)
	adjacencyLine   = regexp.MustCompile(`^(?:Extended|IS) Reachability: (` + systemID + `)\.([0-9a-f]{2}) \(Metric: (\d+)\)`)
	partOfAdjacency = regexp.MustCompile(`Extended Reach|\.[0-9a-f]{4}\.[0-9a-f]{2} \(Metric`)
	countLine       = regexp.MustCompile(`^(\d+) LSPs$`)
	isSystemID      = regexp.MustCompile(`^` + systemID + `$`).MatchString
)

func nodeID(system, circuit string) string {
	if circuit == "00" {
		return system
	}
	return system + "-" + circuit
}

func (s *isis) line(text string) error {
	if m := hostnameLine.FindStringSubmatch(text); m != nil {
		if other, taken := s.ids[m[2]]; taken && other != m[1] {
			m[1] = ""
		}
		s.ids[m[2]] = m[1]
	} else if m := lspLine.FindStringSubmatch(text); m != nil {
		l := &lsp{label: m[1], circuit: m[2], first: m[2]+m[3] == "0000", purged: m[4] != ""}
		l.LAN, l.NoTransit, s.adjacent = l.circuit != "00", l.first && m[5] == "1", false
		s.lsps = append(s.lsps, l)
	} else if m := countLine.FindStringSubmatch(text); m != nil {
		if n, _ := strconv.Atoi(m[1]); n != len(s.lsps)-s.counted {
			return fmt.Errorf("the dump counts %d LSPs, and has %d", n, len(s.lsps)-s.counted)
		}
		s.counted = len(s.lsps)
	} else if strings.HasPrefix(text, "IS-IS Level-") {
		s.level = text
	} else if len(s.lsps) > s.counted {
		return s.read(s.lsps[len(s.lsps)-1], text)
	}
	if len(s.lsps) > 40*igp.MostRouters {
		return igp.ErrTooLarge
	}
	return nil
}

func (s *isis) read(l *lsp, text string) (err error) {
	switch key, word := field(text); key {
	case "Hostname":
		l.Name = word
	case "TE Router ID", "IPv6 TE Router ID", "IPv4 Interface Address":
		addr, err := address(word)
		l.Addrs = append(l.Addrs, addr)
		return err
	case "Extended Reachability", "IS Reachability":
		m := adjacencyLine.FindStringSubmatch(text)
		if m == nil {
			return fmt.Errorf("%.100q has no system ID and metric", text)
		}
		a := igp.Adjacency{To: nodeID(m[1], m[2]), Scope: s.level + key} // a router may give both narrow and wide metrics
		a.Metric, err = number(m[3])
		l.Adjacencies, s.adjacent = append(l.Adjacencies, a), true
	case "MT Reachability": // only the standard topology is read
		s.adjacent = false
	case "Local Interface IP Address(es)":
		if s.adjacent {
			l.Adjacencies[len(l.Adjacencies)-1].Addr, err = address(word)
		}
	default: // an LSP does not count its links, so this is all that shows one to be garbled
		if partOfAdjacency.MatchString(text) {
			return fmt.Errorf("%.100q is a part of a link, and cannot be read", text)
		}
	}
	return err
}

// end gives an LSP with no hostname of its own to the router before it, since they are in order of system ID.
func (s *isis) end() (igp.Database, error) {
	if s.counted != len(s.lsps) {
		return nil, fmt.Errorf("%w: it lacks the count of LSPs at its end", errCut)
	}
	db, label, system := igp.Database{}, "", ""
	for _, l := range s.lsps {
		switch {
		case isSystemID(l.label):
			system = l.label
		case l.Name != "":
			system = s.ids[l.Name]
		case l.first || l.label != label:
			system = s.ids[l.label]
		}
		if label = l.label; system == "" && l.purged {
			continue
		} else if system == "" && len(s.ids) == 0 {
			return nil, errUnknown
		} else if system == "" {
			return nil, fmt.Errorf("no single router has the hostname %.80q: give each its own, or turn `hostname dynamic` off", cmp.Or(l.Name, l.label))
		}
		n := db.Node(nodeID(system, l.circuit))
		if n.LAN, n.NoTransit, n.Addrs = l.LAN, n.NoTransit || l.NoTransit, append(n.Addrs, l.Addrs...); l.Name != "" {
			n.Name = l.Name
		}
		if !l.purged {
			n.Adjacencies = append(n.Adjacencies, l.Adjacencies...)
		}
	}
	return db, nil
}
