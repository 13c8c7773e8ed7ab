package frr

import (
	"errors"
	"fmt"
	"strings"

	"changewatch.dev/changewatch/internal/igp"
	"changewatch.dev/changewatch/internal/route"
)

// maxAge is that of an LSA which has been withdrawn. RFC 2328 has it, and the sizes of LSAs.
const maxAge = 3600

// linesOfLink come before its metric: its kind, its ID and its data.
const linesOfLink = 3

// ospf reads router LSAs and network LSAs.
type ospf struct {
	db   igp.Database
	area string
	lsa  *lsa
	// areas are those that have an LSA.
	areas map[string]bool
	// second says that the output of the second command has begun, so that the first's is whole.
	second bool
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
	// A virtual link has the same lines as one that is point-to-point.
	virtual bool
	// lines counts that link's, lest one that is garbled or lost take the link with it.
	lines int
}

// lan keeps a LAN, which goes by its designated router's address, apart from the router that has this as its ID.
func lan(id string) string { return "LAN " + id }

func (o *ospf) line(text string) (err error) {
	key, word := field(text)
	if _, area, found := strings.Cut(text, "Link States (Area "); found {
		err = o.close()
		o.area, _, _ = strings.Cut(strings.TrimSuffix(area, ")"), " ") // a kind, such as [Stub], may follow
		o.second = o.second || strings.HasPrefix(text, "Net Link States")
	} else if strings.HasPrefix(text, "OSPF Router with ID") {
		o.second = true
	} else if key == "LS age" {
		if err, o.lsa = o.close(), (&lsa{owed: -1}); err == nil {
			o.lsa.age, err = number(word)
		}
	} else if o.lsa != nil {
		err = o.lsa.read(text, o.area)
	} else if key == "LS Type" {
		err = errors.New("an LSA has lost its first line")
	}
	return err
}

func (l *lsa) read(text, area string) (err error) {
	key, word := field(text)
	var n uint32
	switch key {
	case "Link connected to", "(Link ID) Neighboring Router ID", "(Link ID) Designated Router address", "(Link ID) Net",
		"(Link Data) Router Interface address", "(Link Data) Network Mask":
		l.lines++
	}
	switch key {
	case "LS Type":
		if l.kind != "" {
			return errors.New("an LSA has lost its first line")
		}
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
		l.link, l.stub, l.virtual = igp.Adjacency{Scope: area}, route.Silent, strings.HasSuffix(text, "Virtual Link")
	case "(Link ID) Neighboring Router ID":
		if !l.virtual {
			l.link.To = word
		}
	case "(Link ID) Designated Router address":
		l.link.To = lan(word)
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
		if l.lines != linesOfLink {
			return errors.New("the link that ends here has lost a line")
		}
		if l.link.Metric, err = number(word); l.link.To != "" {
			l.Adjacencies = append(l.Adjacencies, l.link)
		}
		l.owed, l.lines = l.owed-1, 0
	}
	return err
}

func (o *ospf) close() error {
	l := o.lsa
	if o.lsa = nil; l == nil || strings.HasSuffix(l.kind, "-LSA") && l.kind != "router-LSA" && !l.LAN {
		return nil
	} else if l.owed != 0 || l.id == "" || l.kind != "router-LSA" && !l.LAN {
		return fmt.Errorf("%w: the LSA of %.40q is not whole", errCut, l.id)
	} else if len(o.db) > 4*igp.MostRouters {
		return igp.ErrTooLarge
	}
	if l.LAN {
		l.id = lan(l.id)
	}
	o.areas[o.area] = true
	n := o.db.Node(l.id)
	if n.LAN, n.Addrs = l.LAN, append(n.Addrs, l.Addrs...); l.age < maxAge {
		n.Adjacencies = append(n.Adjacencies, l.Adjacencies...)
	}
	return nil
}

// end cannot tell by missing neighbours that the last of several areas is cut, since its border routers are in the others too.
func (o *ospf) end() (igp.Database, error) {
	err := o.close()
	if err == nil && len(o.areas) > 1 && !o.second {
		err = fmt.Errorf("%w: give all the text of `%s`", errCut, OSPF)
	}
	return o.db, err
}
