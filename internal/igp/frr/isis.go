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
	// names has the hostname of each system ID. It may have those of routers that are long gone.
	names map[string]string
	level string
	lsps  []*lsp
	// lists are those that have ended, and counted is how many LSPs they have.
	lists   [][]*lsp
	counted int
	// adjacent says that the lines since the latest adjacency are its own.
	adjacent bool
}

type lsp struct {
	label, circuit, fragment, level string
	// system is its owner's ID, once that has been found.
	system   string
	sequence uint64
	purged   bool
	igp.Node
}

// unicast6 is IPv6's own topology (RFC 5120).
const unicast6 = "ipv6-unicast"

const systemID = `[0-9a-f]{4}\.[0-9a-f]{4}\.[0-9a-f]{4}`

var (
	hostnameLine = regexp.MustCompile(`^[12*] +(` + systemID + `) +(\S+)$`)
	// A purged LSP has its time in brackets. The last flag is the overload bit.
	lspLine         = regexp.MustCompile(`^(\S+)\.([0-9a-f]{2})-([0-9a-f]{2}) +\*? *\d+ +0x(\w+) +0x\w+ +(\(?)\d+\)? +\d/\d/(\d)$`)
	adjacencyLine   = regexp.MustCompile(`^(?:Extended|IS|MT) Reachability: (` + systemID + `)\.([0-9a-f]{2}) \(Metric: (\d+)\)`)
	partOfAdjacency = regexp.MustCompile(`(?:Extended|MT) Reach|\.[0-9a-f]{4}\.[0-9a-f]{2} \(Metric`)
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
		s.names[m[1]] = m[2]
	} else if m := lspLine.FindStringSubmatch(text); m != nil {
		if s.level == "" {
			return fmt.Errorf("the LSP of %.40q has lost the heading that names its level", m[1])
		}
		l := &lsp{label: m[1], circuit: m[2], fragment: m[3], level: s.level, purged: m[5] != ""}
		l.sequence, _ = strconv.ParseUint(m[4], 16, 32) // without it, the first copy counts
		l.LAN, l.NoTransit, s.adjacent = l.circuit != "00", m[2]+m[3] == "0000" && m[6] == "1", false
		s.lsps = append(s.lsps, l)
	} else if m := countLine.FindStringSubmatch(text); m != nil {
		if n, _ := strconv.Atoi(m[1]); n != len(s.lsps)-s.counted {
			return fmt.Errorf("the dump counts %d LSPs, and has %d", n, len(s.lsps)-s.counted)
		}
		s.lists, s.counted, s.level = append(s.lists, s.lsps[s.counted:]), len(s.lsps), ""
	} else if strings.HasPrefix(text, "IS-IS Level-") {
		s.level = map[bool]string{true: igp.Level1, false: igp.Level2}[strings.HasPrefix(text, "IS-IS Level-1")]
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
	case "Extended Reachability", "IS Reachability", "MT Reachability":
		m := adjacencyLine.FindStringSubmatch(text)
		if m == nil {
			return fmt.Errorf("%.100q has no system ID and metric", text)
		}
		a := igp.Adjacency{To: nodeID(m[1], m[2]), Layer: igp.Layer{Area: l.level, Six: key == "MT Reachability"}, Form: key}
		if s.adjacent = false; a.Six && !strings.HasSuffix(text, " "+unicast6) {
			return nil // the other topologies are for multicast and management
		}
		a.Metric, err = number(m[3])
		l.Adjacencies, s.adjacent = append(l.Adjacencies, a), true
	case "MT Router Info":
		l.NoTransit6 = l.NoTransit6 || word == unicast6 && strings.Contains(text, " Overload")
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

// end counts each LSP once, since several routers' dumps may be joined.
func (s *isis) end() (none igp.Topology, _ error) {
	if s.counted != len(s.lsps) {
		return none, fmt.Errorf("%w: it lacks the count of LSPs at its end", errCut)
	}
	for _, list := range s.lists {
		if err := findOwners(list, s.names); err != nil {
			return none, err
		}
	}
	newest := map[[4]string]*lsp{}
	for _, l := range s.lsps {
		if other := newest[l.key(l.fragment)]; other == nil || l.sequence > other.sequence || l.sequence == other.sequence && l.purged {
			newest[l.key(l.fragment)] = l
		}
	}
	db := igp.Database{}
	for _, l := range s.lsps {
		if l.system == "" || newest[l.key(l.fragment)] != l {
			continue
		}
		n := db.Node(nodeID(l.system, l.circuit))
		n.LAN, n.Name = l.LAN, cmp.Or(n.Name, s.names[l.system])
		// What a purge has is its purger's (RFC 6232), and the other fragments count for nothing without the first.
		if first := newest[l.key("00")]; !l.purged && (first == nil || !first.purged) {
			n.Name, n.NoTransit, n.NoTransit6 = cmp.Or(l.Name, n.Name), n.NoTransit || l.NoTransit, n.NoTransit6 || l.NoTransit6
			n.Addrs, n.Adjacencies = append(n.Addrs, l.Addrs...), append(n.Adjacencies, l.Adjacencies...)
		}
	}
	if len(db) == 0 {
		return none, errUnknown
	}
	return db.Topology()
}

func (l *lsp) key(fragment string) [4]string {
	return [4]string{l.level, l.system, l.circuit, fragment}
}
