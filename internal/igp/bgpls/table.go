package bgpls

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"

	"github.com/osrg/gobgp/v4/pkg/packet/bgp"
	"golang.org/x/crypto/cryptobyte"

	"changewatch.dev/changewatch/internal/igp"
	"changewatch.dev/changewatch/internal/route"
)

// GoBGP decodes the descriptors of nodes, and the attributes that are needed. All else is stepped over by its length, since its parser
// refuses a whole message for one kind of NLRI that it does not know, or one attribute that it finds wrong.

// mostEntries allows for both directions of each link, in two levels and two topologies.
const mostEntries = 8 * (igp.MostRouters + igp.MostLinks)

// tlvHead is a type and a length. RFC 5120 has the rest: the ID of IPv6's own topology, and the bits of a word that has one.
const tlvHead, topology6, topologyBits, overloadBit = 4, 2, 0x0fff, 0x8000

var errMalformed = errors.New("an UPDATE cannot be read")

// table has a speaker's nodes and links by the digests of their NLRI.
type table map[[sha256.Size]byte]entry

// entry is a node or, if it has a far end, one direction of a link.
type entry struct {
	near, far node
	layer     igp.Layer
	form      string
	// unread says why it is of no use, if so.
	unread error
	addr   route.Addr
	attributes
}

type node struct {
	id   string
	lan  bool
	area uint32
}

type attributes struct {
	name                  string
	addrs                 []route.Addr
	noTransit, noTransit6 bool
	metric                *uint32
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
		key, e := sha256.Sum256(nlri), readEntry(nlri)
		if e.near.id == "" && e.unread == nil {
			return nil
		} else if len(t) >= mostEntries {
			return igp.ErrTooLarge
		}
		e.attributes, used = said, true
		e.metric = cmp.Or(e.metric, t[key].metric) // a reflector drops an attribute that it finds malformed, and the link is still up
		t[key] = e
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
		case bgp.LS_TLV_MULTI_TOPO_ID:
			for ids := whole[tlvHead:]; len(ids) >= 2; ids = ids[2:] {
				id := binary.BigEndian.Uint16(ids)
				a.noTransit6 = a.noTransit6 || id&topologyBits == topology6 && id&overloadBit != 0
			}
		case bgp.LS_TLV_IGP_METRIC:
			if v := new(bgp.LsTLVIGPMetric); v.DecodeFromBytes(whole) == nil {
				a.metric = &v.Metric
			}
		}
	})
	return a
}

// readEntry returns the zero value for what is not of OSPF's or IS-IS's unicast routing, such as a BGP peering.
// Nothing that an NLRI has inside is a reason to end the session (RFC 9552, 8.2.2).
func readEntry(nlri cryptobyte.String) (e entry) {
	var kind uint16
	var protocol uint8
	var instance uint64
	if !nlri.ReadUint16(&kind) || !nlri.Skip(2) || !nlri.ReadUint8(&protocol) || !nlri.ReadUint64(&instance) {
		return entry{unread: errors.New("a node or link has no protocol")}
	}
	var topology uint16
	var addr4, addr6 netip.Addr
	whole := eachTLV(nlri, func(kind uint16, tlv []byte) {
		switch value := tlv[tlvHead:]; bgp.LsTLVType(kind) {
		case bgp.LS_TLV_LOCAL_NODE_DESC:
			e.near = nodeOf(tlv)
		case bgp.LS_TLV_REMOTE_NODE_DESC:
			e.far = nodeOf(tlv)
		case bgp.LS_TLV_IPV4_INTERFACE_ADDR:
			addr4, _ = netip.AddrFromSlice(value)
		case bgp.LS_TLV_IPV6_INTERFACE_ADDR:
			addr6, _ = netip.AddrFromSlice(value)
		case bgp.LS_TLV_MULTI_TOPO_ID:
			if len(value) >= 2 {
				topology = binary.BigEndian.Uint16(value) & topologyBits
			}
		}
	})
	switch e.layer.Six = topology == topology6; bgp.LsProtocolID(protocol) {
	case bgp.LS_PROTOCOL_ISIS_L1:
		e.layer.Area = igp.Level1
	case bgp.LS_PROTOCOL_ISIS_L2:
		e.layer.Area = igp.Level2
	case bgp.LS_PROTOCOL_OSPF_V2, bgp.LS_PROTOCOL_OSPF_V3:
		area := netip.AddrFrom4([4]byte(binary.BigEndian.AppendUint32(nil, e.near.area)))
		e.layer = igp.Layer{Area: area.String(), Six: protocol == bgp.LS_PROTOCOL_OSPF_V3 && !addr4.IsValid()}
	default:
		return entry{}
	}
	switch isLink := bgp.LsNLRIType(kind) == bgp.LS_NLRI_TYPE_LINK; {
	case topology != 0 && !e.layer.Six:
		return entry{}
	case !whole || e.near.id == "" || isLink != (e.far.id != ""):
		return entry{unread: fmt.Errorf("the descriptors of a node or link at %q cannot be read", cmp.Or(e.near.id, e.far.id))}
	}
	if addr := cmp.Or(addr4, addr6); addr.IsValid() && (addr.Is4() || !addr.IsLinkLocalUnicast()) { // any number of links may have that
		e.addr = route.AddrOf(addr)
	}
	e.form = fmt.Sprint(protocol, " ", instance)
	return e
}

// nodeOf returns the zero value if the descriptor cannot be read.
func nodeOf(tlv []byte) node {
	descriptor := &bgp.LsTLVNodeDescriptor{}
	if descriptor.DecodeFromBytes(tlv) != nil {
		return node{}
	}
	d := descriptor.Extract()
	return node{d.IGPRouterID, d.PseudoNode, d.OspfAreaID}
}

// topology takes a link's word for its routers, since those may be withdrawn before it. It says what it leaves out.
func (t table) topology(leftOut func(error)) (igp.Topology, error) {
	db := igp.Database{}
	for _, e := range t {
		if e.unread != nil {
			leftOut(e.unread)
			continue
		}
		n := db.Node(e.near.id)
		switch n.LAN = e.near.lan; {
		case e.far.id == "":
			n.Name, n.Addrs = max(n.Name, e.name), append(n.Addrs, e.addrs...)
			n.NoTransit, n.NoTransit6 = n.NoTransit || e.noTransit, n.NoTransit6 || e.noTransit6 || e.noTransit && e.layer.Six
		case e.metric == nil && !n.LAN:
			leftOut(fmt.Errorf("the link from %s to %s has no IGP metric", e.near.id, e.far.id))
		default:
			db.Node(e.far.id).LAN = e.far.lan
			n.Adjacencies = append(n.Adjacencies, igp.Adjacency{To: e.far.id, Addr: e.addr, Metric: *cmp.Or(e.metric, new(uint32)), Layer: e.layer, Form: e.form})
		}
	}
	return db.Topology()
}
