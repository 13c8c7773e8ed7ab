package feed

import (
	"net/netip"
	"slices"

	"github.com/osrg/gobgp/v4/pkg/packet/bgp"
	"golang.org/x/crypto/cryptobyte"
)

// Only prefixes, next hops and AS paths are needed, so every other attribute and capability is stepped over by its length.
// A parser for BGP speakers refuses a whole message for any part that it does not understand.

// readBGP takes one message off the front of data, and returns its body if it is of the kind wanted.
func readBGP(data *cryptobyte.String, wanted uint8) (body cryptobyte.String, ok bool) {
	const marker = 16
	var length uint16
	var kind uint8
	ok = data.Skip(marker) && data.ReadUint16(&length) && data.ReadUint8(&kind) &&
		data.ReadBytes((*[]byte)(&body), int(length)-bgp.BGP_HEADER_LENGTH) && kind == wanted
	return body, ok
}

type family struct {
	afi  uint16
	safi uint8
}

var unicast4 = family{bgp.AFI_IP, bgp.SAFI_UNICAST}

// wanted reports whether a family's routes are read.
func (f family) wanted() bool {
	return (f.afi == bgp.AFI_IP || f.afi == bgp.AFI_IP6) && (f.safi == bgp.SAFI_UNICAST || f.safi == bgp.SAFI_MPLS_LABEL)
}

// routes is the prefixes of one family that an UPDATE announces or withdraws, as they were sent.
type routes struct {
	family
	withdrawn                bool
	data                     cryptobyte.String
	nextHop, asPath, as4Path cryptobyte.String
}

// routesIn returns those of an UPDATE, of any family, as far as it can be read.
// An End-of-RIB (RFC 4724, 2) is a withdrawal of nothing, and no other part is returned empty.
func routesIn(data cryptobyte.String) (all []routes, ok bool) {
	var withdrawn, attributes cryptobyte.String
	body, ok := readBGP(&data, bgp.BGP_MSG_UPDATE)
	if !ok || !body.ReadUint16LengthPrefixed(&withdrawn) || !body.ReadUint16LengthPrefixed(&attributes) {
		return nil, false
	}
	if withdrawn.Empty() && attributes.Empty() && body.Empty() {
		return []routes{{family: unicast4, withdrawn: true}}, true
	}
	all, ok = partsOf(withdrawn, attributes, body)
	if ok && len(all) == 3 && all[2].withdrawn && all[2].data.Empty() && withdrawn.Empty() && body.Empty() {
		return all[2:], true
	}
	return slices.DeleteFunc(all, func(r routes) bool { return r.data.Empty() }), ok
}

// partsOf returns an UPDATE's two fields for IPv4, and then each attribute that has routes.
func partsOf(withdrawn, attributes, body cryptobyte.String) (all []routes, ok bool) {
	all = []routes{{family: unicast4, withdrawn: true, data: withdrawn}, {family: unicast4, data: body}}
	for !attributes.Empty() {
		var flags, kind uint8
		r := routes{asPath: all[1].asPath, as4Path: all[1].as4Path}
		readValue := attributes.ReadUint8LengthPrefixed
		if attributes.ReadUint8(&flags) && flags&uint8(bgp.BGP_ATTR_FLAG_EXTENDED_LENGTH) != 0 {
			readValue = attributes.ReadUint16LengthPrefixed
		}
		if !attributes.ReadUint8(&kind) || !readValue(&r.data) {
			return all, false
		}
		switch bgp.BGPAttrType(kind) {
		case bgp.BGP_ATTR_TYPE_NEXT_HOP:
			all[1].nextHop = r.data
		case bgp.BGP_ATTR_TYPE_AS4_PATH:
			for i := range all {
				all[i].as4Path = r.data
			}
		case bgp.BGP_ATTR_TYPE_AS_PATH:
			for i := range all {
				all[i].asPath = r.data
			}
		}
		if r.withdrawn = kind == uint8(bgp.BGP_ATTR_TYPE_MP_UNREACH_NLRI); !r.withdrawn && kind != uint8(bgp.BGP_ATTR_TYPE_MP_REACH_NLRI) {
			continue
		}
		if !r.data.ReadUint16(&r.afi) || !r.data.ReadUint8(&r.safi) || !r.withdrawn && (!r.data.ReadUint8LengthPrefixed(&r.nextHop) || !r.data.Skip(1)) {
			return all, false
		}
		all = append(all, r)
	}
	return all, true
}

// reading is some routes, read with path ids or without.
type reading struct {
	withIDs bool
	paths   []path
}

type path struct {
	prefix netip.Prefix
	id     uint32
}

// read fails on the default route twice over, which is what a small path id looks like where none is expected.
func (r routes) read(withIDs bool) (got reading, ok bool) {
	got.withIDs = withIDs
	for defaults := 0; !r.data.Empty(); {
		var id uint32
		var bits uint8
		var data []byte
		if withIDs && !r.data.ReadUint32(&id) || !r.data.ReadUint8(&bits) || !r.data.ReadBytes(&data, (int(bits)+7)/8) {
			return reading{}, false
		}
		prefix := r.prefix(data, int(bits))
		if r.safi == bgp.SAFI_MPLS_LABEL {
			prefix = r.behindLabels(data, int(bits))
		}
		if bits == 0 && !withIDs {
			defaults++
		}
		if !prefix.IsValid() || defaults > 1 {
			return reading{}, false
		}
		got.paths = append(got.paths, path{prefix, id})
	}
	return got, true
}

func (r routes) prefix(data []byte, bits int) netip.Prefix {
	var raw [16]byte
	copy(raw[:], data)
	addr := netip.AddrFrom16(raw)
	if r.afi == bgp.AFI_IP {
		addr = netip.AddrFrom4([4]byte(raw[:]))
	}
	return netip.PrefixFrom(addr, bits).Masked()
}

// behindLabels finds a labelled route's prefix. A withdrawal has one field of any value (RFC 8277, 2.4), though older routers
// repeat the stack. An announcement's labels end at the bottom-of-stack bit, which a single label may lack (2.2).
func (r routes) behindLabels(data []byte, bits int) netip.Prefix {
	const size = 3
	var single, stacked netip.Prefix
	for n := size; n <= len(data); n += size {
		prefix := r.prefix(data[n:], bits-8*n)
		if n == size {
			single = prefix
		}
		if data[n-1]&1 != 0 {
			stacked = prefix
			break
		}
	}
	if !stacked.IsValid() || routable(single) && (r.withdrawn || !routable(stacked)) {
		return single
	}
	return stacked
}

func routable(p netip.Prefix) bool {
	if p.Bits() < 8 {
		return false
	}
	first := p.Addr().AsSlice()[0]
	if p.Addr().Is4() {
		return first >= 1 && first <= 223
	}
	return first>>5 == 1 || p.Addr().IsPrivate() // 2000::/3
}
