package lists

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/wire"
)

// Networks reads a table of asn, relation, name and address. With a header, the columns may be in any order.
// An AS may have a row for each of its addresses, or several in one cell.
func Networks(path string) ([]*api.Network, error) { return load(path, parseNetworks) }

var relations = map[string]api.Relation{
	"own": api.Relation_RELATION_OWN, "customer": api.Relation_RELATION_CUSTOMER, "peer": api.Relation_RELATION_PEER,
	"transit": api.Relation_RELATION_TRANSIT, "provider": api.Relation_RELATION_TRANSIT, "upstream": api.Relation_RELATION_TRANSIT,
}

func parseNetworks(data []byte) (networks []*api.Network, err error) {
	s, err := readSheet(data, relationKey)
	if err != nil {
		return nil, err
	}
	byAS, last := map[uint32]*api.Network{}, row{}
	err = s.eachRow(func(r row) error {
		if r.column(originNames...) < 0 && relationKey.named(r.header) < 0 {
			r.header = []string{"asn", "relation", "name", "address"}
		}
		last = r
		n, err := r.network()
		if err != nil {
			return err
		}
		earlier := byAS[n.Asn]
		switch {
		case earlier == nil:
			byAS[n.Asn], networks = n, append(networks, n)
		case earlier.Relation != n.Relation:
			return fmt.Errorf("AS%d is already listed, as %s", n.Asn, api.Name(earlier.Relation))
		default:
			earlier.Name, earlier.Addresses = cmp.Or(earlier.Name, n.Name), append(earlier.Addresses, n.Addresses...)
		}
		return nil
	})
	if err == nil && last.column(originNames...) > 0 { // "#64500,peer" can only be a comment
		err = s.rowsAmongRemarks(last.key)
	}
	return whole(networks, err)
}

var (
	relationNames = []string{"relation", "relationship", "role", "type"}
	nameNames     = []string{"name", "as_name", "description"}
	addressNames  = []string{"address", "addresses", "ip", "ip_address"}
	// holderName matches the other headings under which tables say whose an AS is.
	holderName = regexp.MustCompile(`^((asn?|autonomous_system)_?)?((company|org|organi[sz]ation|customer|client|tenant|holder|owner|operator|carrier|provider|isp)(_?name)?|((net|network|peer|account|display|short|full|legal)_?)?name|descr?|description)$`)
	meantAsASN = regexp.MustCompile(`^(?i:asn?\W*)?\d[\d\W]*$`)
)

var relationKey = keyKind{
	what:      "row of asn,relation,name,address",
	names:     relationNames,
	describes: describesNetworks,
	is:        isRelation,
	// A title may have a word such as "transit", or a number, but does not begin with an AS number.
	inRow: func(cells []string) bool {
		return meantAsASN.MatchString(row{cells: cells}.cell(0)) || slices.ContainsFunc(cells, isPrefix) ||
			slices.ContainsFunc(cells, isRelation) && (slices.ContainsFunc(cells, isASN) || slices.IndexFunc(cells, isRelation) == 1)
	},
}

// describesNetworks holds if some name is not read, unless the AS number is put in another column than the first.
func describesNetworks(names row) bool {
	read := slices.Concat(originNames, relationNames, nameNames, addressNames)
	return names.column(originNames...) <= 0 && slices.ContainsFunc(names.header, func(name string) bool { return !slices.Contains(read, name) })
}

// nameColumn returns the column that names the network, or -1.
func (r row) nameColumn() int {
	if i := r.column(nameNames...); i >= 0 {
		return i
	}
	return slices.IndexFunc(r.header, holderName.MatchString)
}

func isRelation(cell string) bool { return relations[strings.ToLower(cell)] != 0 }

// oneASN takes "7.0" as parseWhole does.
func oneASN(cell string) (route.ASN, error) { return wire.ParseASN(strings.TrimSuffix(cell, ".0")) }

func isASN(cell string) bool {
	_, err := oneASN(cell)
	return err == nil
}

func (r row) network() (*api.Network, error) {
	as, err := oneASN(r.cell(r.column(originNames...)))
	if err != nil {
		return nil, fmt.Errorf("%w: each row is asn,relation,name,address, and a relation is own, customer, peer or transit", err)
	}
	relation, addresses := r.cell(relationKey.named(r.header)), r.column(addressNames...)
	n := &api.Network{Asn: uint32(as), Relation: relations[strings.ToLower(relation)], Name: r.cell(r.nameColumn())}
	if n.Relation == 0 {
		return nil, fmt.Errorf("the relation %.80q is none of own, customer, peer, transit", relation)
	}
	for i, cell := range r.cells {
		if i != addresses && beginsWithAddress(cell) {
			return nil, fmt.Errorf(`%s is not in the column "address"`, cell)
		}
	}
	for _, text := range strings.FieldsFunc(r.cell(addresses), separates) {
		if prefix, err := parsePrefix(text); err == nil && (prefix != prefix.Masked() || prefix.Bits() >= prefix.Addr().BitLen()-1) {
			text = prefix.Addr().String() // an address on its link, and not the link itself
		}
		addr, err := wire.ParseAddr(text)
		if err != nil {
			return nil, err
		}
		n.Addresses = append(n.Addresses, addr.String())
	}
	return n, r.aligned()
}
