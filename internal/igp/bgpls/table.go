package bgpls

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/netip"
	"slices"

	"github.com/osrg/gobgp/v4/pkg/packet/bgp"
	"golang.org/x/crypto/cryptobyte"

	"changewatch.dev/changewatch/internal/igp"
	"changewatch.dev/changewatch/internal/route"
)

// GoBGP decodes nodes, links and the attributes that are needed. All else is stepped over by its length, since its parser
// refuses a whole message for one kind of NLRI that it does not know, or one attribute that it finds wrong.

// mostEntries allows for both directions of each link, in two levels.
const mostEntries = 4 * (igp.MostRouters + igp.MostLinks)

var errMalformed = errors.New("an UPDATE cannot be read")

// table has a speaker's nodes and links by the digests of their NLRI.
type table map[[sha256.Size]byte]entry

// entry is a node or, if it has a far end, one direction of a link.
type entry struct {
	near, far node
	scope     string
	addr      route.Addr
	attributes
}

type node struct {
	id  string
	lan bool
}

type attributes struct {
	name      string
	addrs     []route.Addr
	noTransit bool
	metric    *uint32
}

// apply takes the body of an UPDATE. It reports whether that had nodes or links, and whether it was the End-of-RIB.
func (t table) apply(body cryptobyte.String) (used, end bool, err error) {
	var withdrawn, all cryptobyte.String
	if !body.ReadUint16LengthPrefixed(&withdrawn) || !body.ReadUint16LengthPrefixed(&all) {
		return false, false, errMalformed
	}
	parts := map[bgp.BGPAttrType]cryptobyte.String{}
	for !all.Empty() {
		var flags, kind uint8
		var value cryptobyte.String
		read := all.ReadUint8LengthPrefixed
		if all.ReadUint8(&flags) && flags&uint8(bgp.BGP_ATTR_FLAG_EXTENDED_LENGTH) != 0 {
			read = all.ReadUint16LengthPrefixed
		}
		if !all.ReadUint8(&kind) || !read(&value) {
			return false, false, errMalformed
		}
		parts[bgp.BGPAttrType(kind)] = value
	}
	gone, withdraws := ofLinkState(parts[bgp.BGP_ATTR_TYPE_MP_UNREACH_NLRI])
	err = eachNLRI(gone, func(nlri []byte) error {
		used = true
		delete(t, sha256.Sum256(nlri))
		return nil
	})
	come, announces := ofLinkState(parts[bgp.BGP_ATTR_TYPE_MP_REACH_NLRI])
	if err != nil || !announces {
		return used, withdraws && gone.Empty(), err
	}
	var nextHop cryptobyte.String
	if !come.ReadUint8LengthPrefixed(&nextHop) || !come.Skip(1) {
		return used, false, errMalformed
	}
	said := readAttributes(parts[bgp.BGP_ATTR_TYPE_LS])
	err = eachNLRI(come, func(nlri []byte) error {
		e, err := readEntry(nlri)
		if err != nil || e.near.id == "" {
			return err
		} else if len(t) >= mostEntries {
			return igp.ErrTooLarge
		}
		e.attributes, used = said, true
		t[sha256.Sum256(nlri)] = e
		return nil
	})
	return used, false, err
}

func ofLinkState(value cryptobyte.String) (rest cryptobyte.String, is bool) {
	var afi uint16
	var safi uint8
	if value.ReadUint16(&afi) && value.ReadUint8(&safi) && afi == bgp.AFI_LS && safi == bgp.SAFI_LS {
		return value, true
	}
	return nil, false
}

// eachTLV visits each whole, with its type. It reports whether they end where the data does.
func eachTLV(data cryptobyte.String, visit func(kind uint16, whole []byte)) bool {
	for !data.Empty() {
		var kind uint16
		var value cryptobyte.String
		whole := data
		if !data.ReadUint16(&kind) || !data.ReadUint16LengthPrefixed(&value) {
			return false
		}
		visit(kind, whole[:len(whole)-len(data)])
	}
	return true
}

func eachNLRI(data cryptobyte.String, visit func([]byte) error) (err error) {
	if !eachTLV(data, func(kind uint16, whole []byte) {
		if k := bgp.LsNLRIType(kind); err == nil && (k == bgp.LS_NLRI_TYPE_NODE || k == bgp.LS_NLRI_TYPE_LINK) {
			err = visit(whole)
		}
	}) {
		return errMalformed
	}
	return err
}

// readAttributes passes over one that is malformed, as RFC 9552 (8.2.2) has it.
func readAttributes(data cryptobyte.String) (a attributes) {
	eachTLV(data, func(kind uint16, whole []byte) {
		switch bgp.LsTLVType(kind) {
		case bgp.LS_TLV_NODE_NAME:
			if v := new(bgp.LsTLVNodeName); v.DecodeFromBytes(whole) == nil {
				a.name = v.Name
			}
		case bgp.LS_TLV_NODE_FLAG_BITS:
			if v := new(bgp.LsTLVNodeFlagBits); v.DecodeFromBytes(whole) == nil {
				a.noTransit = v.Extract().Overload
			}
		case bgp.LS_TLV_IPV4_LOCAL_ROUTER_ID:
			if v := new(bgp.LsTLVLocalIPv4RouterID); v.DecodeFromBytes(whole) == nil && len(a.addrs) < igp.MostAddrs {
				a.addrs = append(a.addrs, route.AddrOf(v.IP))
			}
		case bgp.LS_TLV_IGP_METRIC:
			if v := new(bgp.LsTLVIGPMetric); v.DecodeFromBytes(whole) == nil {
				a.metric = &v.Metric
			}
		}
	})
	return a
}

// readEntry returns the zero value for what is not from OSPF or IS-IS, such as a BGP peering.
func readEntry(data []byte) (e entry, err error) {
	nlri, err := bgp.NLRIFromSlice(bgp.RF_LS, data)
	if err != nil {
		return e, fmt.Errorf("%w: %w", errMalformed, err)
	}
	var head bgp.LsNLRI
	var link bgp.LsLinkDescriptor
	switch n := nlri.(*bgp.LsAddrPrefix).NLRI.(type) {
	case *bgp.LsNodeNLRI:
		head, e.near = n.LsNLRI, nodeOf(n.LocalNodeDesc)
	case *bgp.LsLinkNLRI:
		if head, e.near, e.far = n.LsNLRI, nodeOf(n.LocalNodeDesc), nodeOf(n.RemoteNodeDesc); e.far.id == "" {
			return entry{}, nil
		}
		link.ParseTLVs(n.LinkDesc)
	}
	_, standard := link.MultiTopoIDs[0]
	igps := []bgp.LsProtocolID{bgp.LS_PROTOCOL_ISIS_L1, bgp.LS_PROTOCOL_ISIS_L2, bgp.LS_PROTOCOL_OSPF_V2, bgp.LS_PROTOCOL_OSPF_V3}
	if !slices.Contains(igps, head.ProtocolID) || len(link.MultiTopoIDs) > 0 && !standard {
		return entry{}, nil
	}
	if addr := *cmp.Or(link.InterfaceAddrIPv4, link.InterfaceAddrIPv6, &netip.Addr{}); addr.IsValid() {
		e.addr = route.AddrOf(addr)
	}
	e.scope = fmt.Sprint(head.ProtocolID, " ", head.Identifier)
	return e, nil
}

func nodeOf(tlv bgp.LsTLVInterface) node {
	descriptor, ok := tlv.(*bgp.LsTLVNodeDescriptor)
	if !ok {
		return node{}
	}
	d := descriptor.Extract()
	return node{d.IGPRouterID, d.PseudoNode}
}

// topology takes a link's word for its routers, since those may be withdrawn before it.
func (t table) topology() (igp.Topology, error) {
	db := igp.Database{}
	for _, e := range t {
		n := db.Node(e.near.id)
		switch n.LAN = e.near.lan; {
		case e.far.id == "":
			n.Name, n.NoTransit, n.Addrs = max(n.Name, e.name), n.NoTransit || e.noTransit, append(n.Addrs, e.addrs...)
		case e.metric == nil && !n.LAN:
			return igp.Topology{}, fmt.Errorf("the link from %s to %s has no IGP metric", e.near.id, e.far.id)
		default:
			db.Node(e.far.id).LAN = e.far.lan
			n.Adjacencies = append(n.Adjacencies, igp.Adjacency{To: e.far.id, Addr: e.addr, Metric: *cmp.Or(e.metric, new(uint32)), Scope: e.scope})
		}
	}
	return db.Topology()
}
