package feed

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"slices"
	"time"

	"github.com/osrg/gobgp/v4/pkg/packet/bgp"
	"github.com/osrg/gobgp/v4/pkg/packet/bmp"

	"changewatch.dev/changewatch/internal/route"
)

const (
	// mostBMP holds the longest BGP message (RFC 8654) with room to spare.
	mostBMP = 128 << 10
	// mostAddPath bounds the peers of one router whose ADD-PATH settings are kept.
	mostAddPath = 10_000
)

// session is one router's BMP connection (RFC 7854).
type session struct {
	router netip.Addr
	queue  *queue
	// addPath holds the families in which each peer's prefixes come with a path id (RFC 7911).
	addPath map[peerKey]map[bgp.Family]bgp.BGPAddPathMode
}

type peerKey struct {
	kind          uint8
	distinguisher uint64
	address       netip.Addr
}

func keyOf(h bmp.BMPPeerHeader) peerKey {
	return peerKey{h.PeerType, h.PeerDistinguisher, h.PeerAddress}
}

func (f *Feeds) readBMP(router netip.Addr, r io.Reader) error {
	s := session{router, f.queue, map[peerKey]map[bgp.Family]bgp.BGPAddPathMode{}}
	messages := bufio.NewScanner(r)
	messages.Buffer(nil, mostBMP)
	messages.Split(splitBMP)
	for messages.Scan() {
		f.metrics.message("bmp", s.hear(time.Now(), messages.Bytes()))
	}
	return messages.Err()
}

// splitBMP stands in for bmp.SplitBMP, which waits for ever on a bad header and believes any length.
func splitBMP(data []byte, _ bool) (int, []byte, error) {
	var h bmp.BMPHeader
	switch {
	case len(data) < bmp.BMP_HEADER_SIZE:
	case h.DecodeFromBytes(data) != nil:
		return 0, nil, fmt.Errorf("%w: it is not BMP version %d", errFraming, bmp.BMP_VERSION)
	case h.Length < bmp.BMP_HEADER_SIZE || h.Length > mostBMP:
		return 0, nil, fmt.Errorf("%w: a message claims to be %d bytes long, and the limit is %d", errFraming, h.Length, mostBMP)
	case len(data) >= int(h.Length):
		return int(h.Length), data[:h.Length:h.Length], nil
	}
	return 0, nil, nil
}

// hear takes one whole message.
func (s *session) hear(now time.Time, data []byte) outcome {
	kind := data[bmp.BMP_HEADER_SIZE-1]
	if kind != bmp.BMP_MSG_ROUTE_MONITORING && kind != bmp.BMP_MSG_PEER_UP_NOTIFICATION && kind != bmp.BMP_MSG_PEER_DOWN_NOTIFICATION {
		return ignored
	}
	var peer bmp.BMPPeerHeader
	if peer.DecodeFromBytes(data[bmp.BMP_HEADER_SIZE:]) != nil {
		return malformed
	}
	if kind != bmp.BMP_MSG_ROUTE_MONITORING {
		return s.peerChanged(now, peer, data)
	}
	who := speaker{s.router, peer.PeerAddress}
	if s.queue.floods(now, who) {
		return flooded
	}
	message, err := bmp.ParseBMPMessageWithOptions(data, s.options)
	// An attribute that the library cannot read leaves the prefixes as they are (RFC 7606).
	if e, ok := errors.AsType[*bgp.MessageError](err); err != nil && (!ok || e.ErrorHandling == bgp.ERROR_HANDLING_SESSION_RESET) {
		return malformed
	}
	subjects := prefixes(message.Body.(*bmp.BMPRouteMonitoring).BGPUpdate)
	if len(subjects) == 0 {
		return ignored
	}
	s.queue.add(now, who, subjects)
	return used
}

func (s *session) options(peer bmp.BMPPeerHeader) []*bgp.MarshallingOption {
	o := &bgp.MarshallingOption{ExtendedMessage: true, AddPath: map[bgp.Family]bgp.BGPAddPathMode{}}
	wanted := bgp.BGP_ADD_PATH_RECEIVE
	if peer.PeerType != bmp.BMP_PEER_TYPE_LOCAL_RIB {
		if o.Use2ByteAS = peer.Flags&bmp.BMP_PEER_FLAG_TWO_AS != 0; peer.IsAdjRIBOut() {
			wanted = bgp.BGP_ADD_PATH_SEND
		}
	}
	for family, mode := range s.addPath[keyOf(peer)] {
		if mode&wanted != 0 {
			o.AddPath[family] = bgp.BGP_ADD_PATH_RECEIVE
		}
	}
	return []*bgp.MarshallingOption{o}
}

// peerChanged hints at the ends of a session that has come up or gone down. Its routes are not withdrawn one by one.
func (s *session) peerChanged(now time.Time, peer bmp.BMPPeerHeader, data []byte) outcome {
	delete(s.addPath, keyOf(peer))
	ends := []netip.Addr{peer.PeerAddress}
	if message, err := bmp.ParseBMPMessage(data); err == nil {
		if up, ok := message.Body.(*bmp.BMPPeerUpNotification); ok {
			ends = append(ends, up.LocalAddress)
			if modes := negotiated(peer, up); len(modes) > 0 && len(s.addPath) < mostAddPath {
				s.addPath[keyOf(peer)] = modes
			}
		}
	}
	var subjects []subject
	for _, end := range ends {
		if end.IsGlobalUnicast() {
			subjects = append(subjects, subject{hop: route.AddrOf(end)})
		}
	}
	s.queue.add(now, speaker{router: s.router}, subjects)
	return used
}

// negotiated returns the directions in which the router and its peer agreed on ADD-PATH.
func negotiated(peer bmp.BMPPeerHeader, up *bmp.BMPPeerUpNotification) map[bgp.Family]bgp.BGPAddPathMode {
	modes, theirs := offered(up.SentOpenMsg), offered(up.ReceivedOpenMsg)
	for family, ours := range modes {
		modes[family] = ours&bgp.BGP_ADD_PATH_RECEIVE&(theirs[family]>>1) | ours&bgp.BGP_ADD_PATH_SEND&(theirs[family]<<1)
		if peer.PeerType == bmp.BMP_PEER_TYPE_LOCAL_RIB {
			modes[family] = bgp.BGP_ADD_PATH_RECEIVE // the capability alone says so (RFC 9069)
		}
	}
	return modes
}

func offered(message *bgp.BGPMessage) map[bgp.Family]bgp.BGPAddPathMode {
	modes := map[bgp.Family]bgp.BGPAddPathMode{}
	open, ok := message.Body.(*bgp.BGPOpen)
	if !ok {
		return modes
	}
	for _, parameter := range open.OptParams {
		capabilities, ok := parameter.(*bgp.OptionParameterCapability)
		if !ok {
			continue
		}
		for _, capability := range capabilities.Capability {
			if addPath, ok := capability.(*bgp.CapAddPath); ok {
				for _, t := range addPath.Tuples[:min(len(addPath.Tuples), 16)] {
					modes[t.Family] = t.Mode
				}
			}
		}
	}
	return modes
}

// prefixes returns the unicast prefixes that an update announces or withdraws, labelled ones included.
func prefixes(message *bgp.BGPMessage) (subjects []subject) {
	if message == nil {
		return nil
	}
	update, ok := message.Body.(*bgp.BGPUpdate)
	if !ok {
		return nil
	}
	all := slices.Concat(update.WithdrawnRoutes, update.NLRI)
	for _, attribute := range update.PathAttributes {
		switch a := attribute.(type) {
		case *bgp.PathAttributeMpReachNLRI:
			if a.SAFI != bgp.SAFI_MULTICAST {
				all = append(all, a.Value...)
			}
		case *bgp.PathAttributeMpUnreachNLRI:
			if a.SAFI != bgp.SAFI_MULTICAST {
				all = append(all, a.Value...)
			}
		}
	}
	for _, path := range all {
		var prefix netip.Prefix
		switch n := path.NLRI.(type) {
		case *bgp.IPAddrPrefix:
			prefix = n.Prefix
		case *bgp.LabeledIPAddrPrefix:
			prefix = n.Prefix
		}
		if prefix.IsValid() && !prefix.Addr().Is4In6() {
			subjects = append(subjects, subject{prefix: prefix.Masked()})
		}
	}
	return subjects
}
