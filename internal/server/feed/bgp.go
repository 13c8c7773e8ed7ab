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

// offersAddPath takes an OPEN off the front of data, and reports whether it has the capability of RFC 7911.
func offersAddPath(data *cryptobyte.String) bool {
	const fixed, extended = 10, 255
	parameters, ok := readBGP(data, bgp.BGP_MSG_OPEN)
	if !ok || !parameters.Skip(fixed) {
		return false
	}
	readValue := parameters.ReadUint8LengthPrefixed
	if len(parameters) > 0 && parameters[0] == extended && parameters.Skip(3) { // RFC 9072
		readValue = parameters.ReadUint16LengthPrefixed
	}
	var kind, code uint8
	var capabilities, value cryptobyte.String
	for parameters.ReadUint8(&kind) && readValue(&capabilities) {
		for kind == bgp.BGP_OPT_CAPABILITY && capabilities.ReadUint8(&code) && capabilities.ReadUint8LengthPrefixed(&value) {
			if code == uint8(bgp.BGP_CAP_ADD_PATH) {
				return true
			}
		}
	}
	return false
}

// routes is the prefixes of one family that an UPDATE announces or withdraws, as they were sent.
type routes struct {
	afi             uint16
	safi            uint8
	withdrawn       bool
	data            cryptobyte.String
	nextHop, asPath cryptobyte.String
}

// routesIn returns those of an UPDATE, as far as it can be read.
func routesIn(data cryptobyte.String) (all []routes, ok bool) {
	var withdrawn, attributes cryptobyte.String
	body, ok := readBGP(&data, bgp.BGP_MSG_UPDATE)
	if !ok || !body.ReadUint16LengthPrefixed(&withdrawn) || !body.ReadUint16LengthPrefixed(&attributes) {
		return nil, false
	}
	all = []routes{{afi: bgp.AFI_IP, safi: bgp.SAFI_UNICAST, withdrawn: true, data: withdrawn}, {afi: bgp.AFI_IP, safi: bgp.SAFI_UNICAST, data: body}}
	for !attributes.Empty() {
		var flags, kind uint8
		r := routes{asPath: all[1].asPath}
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
		if (r.afi == bgp.AFI_IP || r.afi == bgp.AFI_IP6) && (r.safi == bgp.SAFI_UNICAST || r.safi == bgp.SAFI_MPLS_LABEL) {
			all = append(all, r)
		}
	}
	return all, true
}

// prefixes reads the routes with and without path ids, and takes what makes sense: routers send ids that their OPENs
// do not announce, and leave out those that they do. If both ways do and ids may be expected, it takes both.
func (r routes) prefixes(expectIDs bool) ([]netip.Prefix, bool) {
	plain, plainOK := r.read(false)
	if plainOK && plausible(plain) && !expectIDs {
		return plain, true
	}
	withIDs, idsOK := r.read(true)
	switch plainFits, idsFit := plainOK && plausible(plain), idsOK && plausible(withIDs); {
	case plainFits && idsFit: // a prefix that ends in a zero byte passes for an id and the default route
		return append(plain, slices.DeleteFunc(withIDs, func(p netip.Prefix) bool { return p.Bits() == 0 })...), true
	case plainFits:
		return plain, true
	case idsFit, idsOK && (expectIDs || !plainOK):
		return withIDs, true
	}
	return plain, plainOK
}

func (r routes) read(ids bool) (all []netip.Prefix, ok bool) {
	for !r.data.Empty() {
		var bits uint8
		var data []byte
		if ids && !r.data.Skip(4) || !r.data.ReadUint8(&bits) || !r.data.ReadBytes(&data, (int(bits)+7)/8) {
			return nil, false
		}
		prefix := r.prefix(data, int(bits))
		if r.safi == bgp.SAFI_MPLS_LABEL {
			prefix = r.behindLabels(data, int(bits))
		}
		if !prefix.IsValid() {
			return nil, false
		}
		all = append(all, prefix)
	}
	return all, true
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

// plausible reports whether prefixes may be what a router meant. A small path id reads as several default routes.
func plausible(prefixes []netip.Prefix) bool {
	defaults := 0
	for _, p := range prefixes {
		if p.Bits() == 0 {
			defaults++
		} else if !routable(p) {
			return false
		}
	}
	return defaults <= 1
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
