package frr

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"changewatch.dev/changewatch/internal/igp"
	"changewatch.dev/changewatch/internal/route"
)

// maxAge is that of an LSA which has been withdrawn. RFC 2328 has it, and the sizes of LSAs. doNotAge is a bit of RFC 1793.
const maxAge, doNotAge = 3600, 1 << 15

// linesOfLink come before its metric: its kind, its ID and its data.
const linesOfLink = 3

// ospf reads router LSAs and network LSAs.
type ospf struct {
	area string
	lsa  *lsa
	// lsas has the newest of each, by area, kind, ID and origin, since several routers' dumps may be joined.
	lsas map[[4]string]*lsa
	// listed has those since the latest heading.
	listed map[[4]string]bool
	// second says that the output of the second command has begun, so that the first's is whole.
	second bool
}

// lsa is the one that is being read.
type lsa struct {
	age                    uint32
	sequence               int32
	area, kind, id, origin string
	// transit says that its area carries a virtual link.
	transit bool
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
		err, o.listed = o.close(), map[[4]string]bool{}
		var stub bool
		if o.area, _, stub = strings.Cut(strings.TrimSuffix(area, ")"), " ["); stub { // or NSSA
			o.area += igp.Stub
		}
		o.second = o.second || strings.HasPrefix(text, "Net Link States")
	} else if strings.HasPrefix(text, "OSPF Router with ID") {
		o.second = true
	} else if key == "LS age" {
		if err, o.lsa = o.close(), (&lsa{owed: -1, area: o.area}); err == nil {
			word, _, _ = strings.Cut(word, "(") // FRR 9 may add (DNA) or (S-DNA)
			o.lsa.age, err = number(word)
		}
	} else if o.lsa != nil {
		err = o.lsa.read(text)
	} else if key == "LS Type" {
		err = errors.New("an LSA has lost its first line")
	}
	return err
}

func (l *lsa) read(text string) (err error) {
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
	case "Advertising Router":
		l.origin = word
	case "LS Seq Number":
		sequence, _ := strconv.ParseUint(word, 16, 32) // without it, the first copy counts
		l.sequence = int32(sequence)
	case "Flags":
		l.transit = strings.Contains(text, "VL-endpoint")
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
		l.link, l.stub, l.virtual = igp.Adjacency{Layer: igp.Layer{Area: l.area}}, route.Silent, strings.HasSuffix(text, "Virtual Link")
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
	} else if len(o.lsas) > 8*igp.MostRouters {
		return igp.ErrTooLarge
	}
	if l.LAN { // its routers' links have its area
		l.area = ""
	}
	key := [4]string{l.area, l.kind, l.id, l.origin}
	if o.listed == nil || o.listed[key] {
		return fmt.Errorf("the LSA of %.40q has lost the heading that names its area", l.id)
	}
	o.listed[key] = true
	if other := o.lsas[key]; other == nil || l.sequence > other.sequence || l.sequence == other.sequence && l.withdrawn() {
		o.lsas[key] = l
	}
	return nil
}

func (l *lsa) withdrawn() bool { return l.age&^doNotAge >= maxAge }

// end cannot tell by missing neighbours that the last of several areas is cut, since its border routers are in the others too.
func (o *ospf) end() (igp.Topology, error) {
	if err := o.close(); err != nil {
		return igp.Topology{}, err
	} else if len(o.lsas) == 0 {
		return igp.Topology{}, errUnknown
	}
	db, areas, transit, homes := igp.Database{}, map[string]bool{}, map[string]bool{}, map[string][]string{}
	for _, key := range slices.SortedFunc(maps.Keys(o.lsas), func(a, b [4]string) int { return slices.Compare(a[:], b[:]) }) {
		l := o.lsas[key]
		if l.LAN {
			l.id = lan(l.id)
		} else {
			areas[strings.TrimSuffix(l.area, igp.Stub)] = true
		}
		n := db.Node(l.id)
		if n.LAN, n.Addrs = l.LAN, append(n.Addrs, l.Addrs...); l.withdrawn() {
			continue
		}
		n.Adjacencies, transit[l.area] = append(n.Adjacencies, l.Adjacencies...), transit[l.area] || l.transit && l.area != igp.Backbone
		if len(l.Addrs) > 0 {
			homes[l.id] = append(homes[l.id], l.area)
		}
	}
	if len(areas) > 1 && !o.second {
		return igp.Topology{}, fmt.Errorf("%w: give all the text of `%s`", errCut, OSPF)
	}
	for id, its := range homes {
		if len(its) == 1 && len(areas) > 1 {
			db[id].Area = its[0]
		}
	}
	t, err := db.Topology(slices.Collect(maps.Keys(areas))...)
	// The backbone's traffic takes the shortest ways through an area that has a virtual link (RFC 2328, 16.3).
	for i, l := range t.Links {
		if len(l.Lanes) == 1 && transit[l.Lanes[0].Area] {
			t.Links[i].Lanes = append(l.Lanes, igp.Lane{Area: igp.Backbone, Metrics: l.Lanes[0].Metrics})
		}
	}
	return t, err
}
