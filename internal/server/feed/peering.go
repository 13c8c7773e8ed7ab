package feed

import (
	"cmp"

	"github.com/osrg/gobgp/v4/pkg/packet/bgp"
	"github.com/osrg/gobgp/v4/pkg/packet/bmp"
	"golang.org/x/crypto/cryptobyte"

	"changewatch.dev/changewatch/internal/route/asn"
)

// offer is what an OPEN says of how UPDATEs are written.
type offer struct {
	addPath   map[family]bgp.BGPAddPathMode
	fourBytes bool
	// as and id are the sender's.
	as uint32
	id [4]byte
}

// readOffer takes an OPEN off the front of data.
func readOffer(data *cryptobyte.String) offer {
	const extended = 255
	var as uint16
	o := offer{addPath: map[family]bgp.BGPAddPathMode{}}
	parameters, ok := readBGP(data, bgp.BGP_MSG_OPEN)
	if !ok || !parameters.Skip(1) || !parameters.ReadUint16(&as) || !parameters.Skip(2) || !parameters.CopyBytes(o.id[:]) || !parameters.Skip(1) {
		return o
	}
	o.as = uint32(as)
	readValue := parameters.ReadUint8LengthPrefixed
	if len(parameters) > 0 && parameters[0] == extended && parameters.Skip(3) { // RFC 9072
		readValue = parameters.ReadUint16LengthPrefixed
	}
	var kind, code, mode uint8
	var f family
	var capabilities, value cryptobyte.String
	for parameters.ReadUint8(&kind) && readValue(&capabilities) {
		for kind == bgp.BGP_OPT_CAPABILITY && capabilities.ReadUint8(&code) && capabilities.ReadUint8LengthPrefixed(&value) {
			if code == uint8(bgp.BGP_CAP_FOUR_OCTET_AS_NUMBER) {
				o.fourBytes = true
				value.ReadUint32(&o.as)
			}
			for code == uint8(bgp.BGP_CAP_ADD_PATH) && value.ReadUint16(&f.afi) && value.ReadUint8(&f.safi) && value.ReadUint8(&mode) {
				o.addPath[f] |= bgp.BGPAddPathMode(mode)
			}
		}
	}
	return o
}

// rib is one of the tables that a router keeps for a peer.
type rib struct {
	family
	// accepted says that its routes have passed the router's policy, and outward that they are sent to the peer.
	accepted, outward bool
}

func ribOf(h bmp.BMPPeerHeader, f family) rib {
	own := h.PeerType == bmp.BMP_PEER_TYPE_LOCAL_RIB
	return rib{f, own || h.IsPostPolicy(), !own && h.IsAdjRIBOut()}
}

// idUse is what is known of the path ids (RFC 7911) in a table's messages.
type idUse uint8

const (
	noIDs idUse = iota
	// agreedIDs may yet be left out of BMP, as FRR 8 does.
	agreedIDs
	sentIDs
)

// peering is how the UPDATEs of one BGP session are written.
type peering struct {
	arrivals map[rib]arrival
	ids      map[rib]idUse
	// twoBytes says that one side has only AS numbers of that size.
	twoBytes bool
}

// agree takes the router's OPEN and its peer's. A Loc-RIB's OPEN has no direction (RFC 9069, 5.2).
func (p *peering) agree(ours, theirs offer, locRIB bool) {
	flows := func(from, to bgp.BGPAddPathMode) bool {
		return locRIB || from&bgp.BGP_ADD_PATH_SEND != 0 && to&bgp.BGP_ADD_PATH_RECEIVE != 0
	}
	p.twoBytes = !locRIB && (!ours.fourBytes || !theirs.fourBytes)
	for f, mode := range ours.addPath {
		for _, table := range []rib{{f, false, false}, {f, true, false}, {f, false, true}, {f, true, true}} {
			agreed := table.outward && flows(mode, theirs.addPath[f]) || !table.outward && flows(theirs.addPath[f], mode)
			if agreed && f.wanted() {
				p.ids[table] = max(p.ids[table], agreedIDs)
			}
		}
	}
}

// read returns the one reading of some routes, or none if they are damaged. Those that can be read in two ways are read as
// the table's last that could not. There are two readings only if ids were agreed and no message has yet shown whether they come.
func (p *peering) read(table rib, r routes) []reading {
	plain, plainOK := r.read(false)
	withIDs, idsOK := r.read(true)
	switch use := p.ids[table]; {
	case plainOK && (!idsOK || use == noIDs):
		delete(p.ids, table)
		return []reading{plain}
	case idsOK && (!plainOK || use == sentIDs):
		p.ids[table] = sentIDs
		return []reading{withIDs}
	case plainOK:
		return []reading{plain, withIDs}
	}
	return nil
}

// ends returns those of some routes' path. The origin is zero for the router's own AS, or asn.Unread.
func (p *peering) ends(h bmp.BMPPeerHeader, r routes) asn.Ends {
	locRIB := h.PeerType == bmp.BMP_PEER_TYPE_LOCAL_RIB
	ends := asn.EndsOf(r.asPath, 4)
	switch {
	case r.asPath == nil:
		return asn.Ends{Origin: asn.Unread}
	case !locRIB && h.Flags&bmp.BMP_PEER_FLAG_TWO_AS != 0, p.twoBytes && ends.Origin == asn.Unread: // FRR 8 leaves the flag clear
		ends = asn.EndsOf(r.asPath, 2)
	case p.twoBytes:
		if other := asn.OriginOf(r.asPath, 2); other != asn.Unread && other != ends.Origin {
			return asn.Ends{Origin: asn.Unread}
		}
	}
	if hidden := asn.EndsOf(r.as4Path, 4); ends.Origin == asn.Unread && hidden.Origin != 0 {
		return asn.Ends{Origin: hidden.Origin, Upstream: cmp.Or(hidden.Upstream, ends.Upstream)}
	}
	return ends
}
