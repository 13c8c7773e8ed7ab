package frr

import (
	"fmt"
	"strings"

	"changewatch.dev/changewatch/internal/igp"
	"changewatch.dev/changewatch/internal/route"
)

// maxAge is that of an LSA which has been withdrawn. RFC 2328 has it, and the sizes of LSAs.
const maxAge = 3600

// ospf reads router LSAs and network LSAs.
type ospf struct {
	db   igp.Database
	area string
	lsa  *lsa
}

// lsa is the one that is being read.
type lsa struct {
	age      uint32
	kind, id string
	igp.Node
	// owed is how many of its links or routers are yet to come, or -1 until it has said so.
	owed int
	// link and stub are what is known of the latest link.
	link igp.Adjacency
	stub route.Addr
}

// lan keeps a LAN, which goes by its designated router's address, apart from the router that has this as its ID.
func lan(id string) string { return "LAN " + id }

func (o *ospf) line(text string) (err error) {
	key, word := field(text)
	if _, area, found := strings.Cut(text, "Link States (Area "); found {
		err, o.area = o.close(), area
	} else if key == "LS age" {
		if err, o.lsa = o.close(), (&lsa{owed: -1}); err == nil {
			o.lsa.age, err = number(word)
		}
	} else if o.lsa != nil {
		err = o.lsa.read(key, word, o.area)
	}
	return err
}

func (l *lsa) read(key, word, area string) (err error) {
	var n uint32
	switch key {
	case "LS Type":
		l.kind, l.LAN = word, word == "network-LSA"
	case "Link State ID":
		l.id = word
	case "Length":
		if n, err = number(word); l.LAN {
			l.owed = (int(n) - 24) / 4
		}
	case "Attached Router":
		l.Adjacencies, l.owed = append(l.Adjacencies, igp.Adjacency{To: word}), l.owed-1
	case "Number of Links":
		n, err = number(word)
		l.owed = int(n)
	case "Link connected to":
		l.link, l.stub = igp.Adjacency{Scope: area}, route.Silent
		if word == "a" { // a virtual link has the same lines as one that is point-to-point
			l.link.Scope = ""
		}
	case "(Link ID) Neighboring Router ID":
		if l.link.Scope != "" {
			l.link.To = word
		}
	case "(Link ID) Designated Router address":
		l.link.To, l.link.Scope = lan(word), area
	case "(Link Data) Router Interface address":
		if !strings.HasPrefix(word, "0.") { // or else it is the index of an unnumbered interface
			l.link.Addr, err = address(word)
		}
	case "(Link ID) Net":
		if word != "0.0.0.0" {
			l.stub, err = address(word)
		}
	case "(Link Data) Network Mask":
		if word == "255.255.255.255" && l.stub.Answers() {
			l.Addrs = append(l.Addrs, l.stub)
		}
	case "TOS 0 Metric":
		if l.link.Metric, err = number(word); l.link.To != "" {
			l.Adjacencies = append(l.Adjacencies, l.link)
		}
		l.owed--
	}
	return err
}

func (o *ospf) close() error {
	l := o.lsa
	if o.lsa = nil; l == nil || l.kind != "" && l.kind != "router-LSA" && !l.LAN {
		return nil
	} else if l.owed != 0 || l.kind == "" {
		return fmt.Errorf("%w: the LSA of %.40q is not whole", errCut, l.id)
	} else if len(o.db) > 4*igp.MostRouters {
		return igp.ErrTooLarge
	}
	if l.LAN {
		l.id = lan(l.id)
	}
	n := o.db.Node(l.id)
	if n.LAN, n.Addrs = l.LAN, append(n.Addrs, l.Addrs...); l.age < maxAge {
		n.Adjacencies = append(n.Adjacencies, l.Adjacencies...)
	}
	return nil
}

func (o *ospf) end() (igp.Database, error) { return o.db, o.close() }
