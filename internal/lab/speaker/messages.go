package speaker

import (
	"io"
	"net/netip"
	"slices"

	"github.com/osrg/gobgp/v4/pkg/packet/bgp"
	"github.com/osrg/gobgp/v4/pkg/packet/bmp"

	"changewatch.dev/changewatch/internal/lab/network"
	"changewatch.dev/changewatch/internal/route/bestpath"
)

// writer writes one router's BMP. It keeps the first error, and then writes nothing.
type writer struct {
	to  io.Writer
	of  *network.Speaker
	err error
}

func (w *writer) write(m *bmp.BMPMessage, err error) {
	var data []byte
	if w.err == nil {
		if w.err = err; err == nil {
			data, w.err = m.Serialize()
		}
	}
	if w.err == nil {
		_, w.err = w.to.Write(data)
	}
}

func (w *writer) locRIB() bmp.BMPPeerHeader {
	return *bmp.NewBMPPeerHeader(bmp.BMP_PEER_TYPE_LOCAL_RIB, 0, 0, netip.IPv4Unspecified(), uint32(w.of.AS), w.of.ID.IP(), 0)
}

// greet begins the feed, with the Loc-RIB and the sessions that are up.
func (w *writer) greet() {
	name := bmp.NewBMPInfoTLVString(bmp.BMP_INIT_TLV_TYPE_SYS_NAME, w.of.ID.String())
	w.write(bmp.NewBMPInitiation([]bmp.BMPInfoTLVInterface{name}), nil)
	fourBytes := bgp.NewOptionParameterCapability([]bgp.ParameterCapabilityInterface{bgp.NewCapFourOctetASNumber(uint32(w.of.AS))})
	open, err := bgp.NewBGPOpenMessage(bgp.AS_TRANS, 90, w.of.ID.IP(), []bgp.OptionParameterInterface{fourBytes})
	w.write(bmp.NewBMPPeerUpNotification(w.locRIB(), netip.IPv4Unspecified(), 0, 0, open, open), err)
	for _, s := range w.of.Sessions {
		peer := bmp.NewBMPPeerHeader(bmp.BMP_PEER_TYPE_GLOBAL, 0, 0, s.Peer.IP(), uint32(s.AS), netip.IPv4Unspecified(), 0)
		w.write(bmp.NewBMPPeerUpNotification(*peer, s.Own.IP(), bgp.BGP_PORT, bgp.BGP_PORT, open, open), err)
	}
}

// update announces or withdraws some prefixes of one family.
func (w *writer) update(prefixes []netip.Prefix, way bestpath.Way) {
	nlri := make([]bgp.PathNLRI, len(prefixes))
	for i, prefix := range prefixes {
		nlri[i].NLRI, _ = bgp.NewIPAddrPrefix(prefix) // they are all valid
	}
	family, next := bgp.RF_IPv6_UC, netip.IPv6Unspecified()
	if prefixes[0].Addr().Is4() {
		family, next = bgp.RF_IPv4_UC, netip.IPv4Unspecified()
	}
	if way.Withdrawn {
		w.withdraw(family, nlri)
		return
	}
	if way.Next.Answers() {
		next = way.Next.IP()
	}
	var segments []bgp.AsPathParamInterface
	for ases := range slices.Chunk(way.Path, 255) {
		numbers := make([]uint32, len(ases))
		for i, as := range ases {
			numbers[i] = uint32(as)
		}
		segments = append(segments, bgp.NewAs4PathParam(bgp.BGP_ASPATH_ATTR_TYPE_SEQ, numbers))
	}
	attributes := []bgp.PathAttributeInterface{bgp.NewPathAttributeOrigin(bgp.BGP_ORIGIN_ATTR_TYPE_IGP), bgp.NewPathAttributeAsPath(segments)}
	if family == bgp.RF_IPv4_UC {
		hop, err := bgp.NewPathAttributeNextHop(next)
		w.write(bmp.NewBMPRouteMonitoring(w.locRIB(), bgp.NewBGPUpdateMessage(nil, append(attributes, hop), nlri)), err)
		return
	}
	reach, err := bgp.NewPathAttributeMpReachNLRI(family, nlri, next)
	w.write(bmp.NewBMPRouteMonitoring(w.locRIB(), bgp.NewBGPUpdateMessage(nil, append(attributes, reach), nil)), err)
}

// withdraw with no prefixes ends the first sending of a family's table.
func (w *writer) withdraw(family bgp.Family, nlri []bgp.PathNLRI) {
	if family == bgp.RF_IPv4_UC {
		w.write(bmp.NewBMPRouteMonitoring(w.locRIB(), bgp.NewBGPUpdateMessage(nlri, nil, nil)), nil)
		return
	}
	unreach, err := bgp.NewPathAttributeMpUnreachNLRI(family, nlri)
	w.write(bmp.NewBMPRouteMonitoring(w.locRIB(), bgp.NewBGPUpdateMessage(nil, []bgp.PathAttributeInterface{unreach}, nil)), err)
}
