package feed

import (
	"bufio"
	"fmt"
	"io"
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/osrg/gobgp/v4/pkg/packet/bmp"
	"golang.org/x/crypto/cryptobyte"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/asn"
)

const (
	// mostBMP holds the longest BGP message (RFC 8654) with room to spare.
	mostBMP = 128 << 10
	// mostPeers bounds the peers of one router whose settings are kept.
	mostPeers = 10_000
	// rollCall is how long a router that has just connected may take to list the peers that were up already.
	rollCall = 5 * time.Second
)

// session is one router's BMP connection (RFC 7854).
type session struct {
	router   netip.Addr
	queue    *queue
	peerings map[peerKey]*peering
	record   *record
	// name is what the router calls itself, and ownEnds has its address in each BGP session.
	name      string
	ownEnds   map[peerKey]netip.Addr
	began     time.Time
	announced *announced
	ways      ways
	// unended counts the tables that have begun, and have had no End-of-RIB.
	unended int
	// behind says that more of those has been received than heard, such as the first half of a message.
	behind atomic.Bool
}

// peerKey tells a router's peers apart (RFC 7854, 4.2). A Loc-RIB has no address, and goes by its BGP id (RFC 9069, 6.1.1).
type peerKey struct {
	kind          uint8
	distinguisher uint64
	address, id   netip.Addr
	as            uint32
}

func keyOf(h bmp.BMPPeerHeader) peerKey {
	if h.PeerType == bmp.BMP_PEER_TYPE_LOCAL_RIB {
		return peerKey{kind: h.PeerType, distinguisher: h.PeerDistinguisher, id: h.PeerBGPID}
	}
	key := peerKey{kind: h.PeerType, distinguisher: h.PeerDistinguisher, address: h.PeerAddress}
	if h.PeerAddress.IsLinkLocalUnicast() { // it may be on several links
		key.id, key.as = h.PeerBGPID, h.PeerAS
	}
	return key
}

// global reports whether a peer's routes are in the router's main table. Any distinguisher may name another instance's peer, even zero.
func (k peerKey) global() bool {
	return k.distinguisher == 0 && (k.kind == bmp.BMP_PEER_TYPE_GLOBAL || k.kind == bmp.BMP_PEER_TYPE_LOCAL_RIB)
}

func (f *Feeds) newSession(router netip.Addr) *session {
	return &session{router: router, queue: f.queue, peerings: map[peerKey]*peering{}, record: &f.record, ownEnds: map[peerKey]netip.Addr{}, began: time.Now(), announced: &f.announced,
		ways: f.newWays(router)}
}

func (s *session) peering(peer peerKey) *peering {
	p := s.peerings[peer]
	if p == nil {
		if p = (&peering{ids: map[rib]idUse{}, arrivals: map[rib]arrival{}}); len(s.peerings) < mostPeers {
			s.peerings[peer] = p
		}
	}
	return p
}

func (f *Feeds) readBMP(router netip.Addr, r io.Reader) error {
	s := f.newSession(router)
	defer f.announced.drop(s)
	defer s.ways.feed.Disconnect()
	messages := bufio.NewScanner(r)
	messages.Buffer(nil, mostBMP)
	messages.Split(func(data []byte, atEOF bool) (int, []byte, error) {
		n, message, err := splitBMP(data, atEOF)
		s.behind.Store(s.unended > 0 && len(data) > n)
		return n, message, err
	})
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
	if kind == bmp.BMP_MSG_INITIATION {
		s.name = sysName(data[bmp.BMP_HEADER_SIZE:])
		s.announced.connect(s)
	}
	if kind != bmp.BMP_MSG_ROUTE_MONITORING && kind != bmp.BMP_MSG_PEER_UP_NOTIFICATION && kind != bmp.BMP_MSG_PEER_DOWN_NOTIFICATION {
		return ignored
	}
	var peer bmp.BMPPeerHeader
	if peer.DecodeFromBytes(data[bmp.BMP_HEADER_SIZE:]) != nil {
		return malformed
	}
	body := data[bmp.BMP_HEADER_SIZE+bmp.BMP_PEER_HEADER_SIZE:]
	switch kind {
	case bmp.BMP_MSG_PEER_UP_NOTIFICATION:
		return s.peerUp(now, peer, body)
	case bmp.BMP_MSG_PEER_DOWN_NOTIFICATION: // its routes are not withdrawn one by one
		s.tell(now, peer, whyDown(body))
		s.announced.dropPeer(s, keyOf(peer))
		s.ways.peerDown(now, keyOf(peer))
		delete(s.peerings, keyOf(peer))
		return s.hintAt(now, peer.PeerAddress)
	}
	return s.update(now, peer, body)
}

// update notes an UPDATE's routes for syncs and planners, and hints at the prefixes that no planner will hear of. One that is malformed may still give some.
func (s *session) update(now time.Time, header bmp.BMPPeerHeader, body []byte) outcome {
	who := speaker{s.router, keyOf(header), ribOf(header, family{}).outward}
	floods, peering := s.queue.floods(now, who), s.peering(who.peer)
	var subjects []subject
	told := false
	all, whole := routesIn(body)
	if !whole {
		s.announced.update(now, source{s, who.peer, ribOf(header, unicast4)}, nil, asn.Ends{}, false)
	}
	for _, r := range all {
		table := ribOf(header, r.family)
		if r.data.Empty() || !r.wanted() { // a table that is not read may still stand before one that is
			s.arrives(now, peering, table, r, nil)
			continue
		}
		readings := peering.read(table, r)
		if former, maybe := peering.replaced(now, table); maybe {
			s.announced.mayHaveEnded(source{s, who.peer, former})
		}
		s.arrives(now, peering, table, r, readings)
		s.announced.update(now, source{s, who.peer, table}, readings, peering.ends(header, r), r.withdrawn)
		whole = whole && len(readings) > 0
		untold, heard := s.ways.update(now, header, peering, r, readings)
		told = told || heard
		for _, prefix := range untold {
			if !floods {
				subjects = append(subjects, subject{prefix: prefix})
			}
		}
	}
	if floods {
		return flooded
	}
	switch s.queue.add(now, who, subjects); {
	case !whole:
		return malformed
	case len(subjects) == 0 && !told:
		return ignored
	}
	return used
}

// peerUp adds to what is known of a peer, since there may be one for each family.
func (s *session) peerUp(now time.Time, header bmp.BMPPeerHeader, body cryptobyte.String) outcome {
	const ports = 4
	var raw [16]byte
	if !body.CopyBytes(raw[:]) || !body.Skip(ports) {
		return malformed
	}
	peer, own := keyOf(header), netip.AddrFrom16(raw)
	s.announced.connect(s)
	ours := readOffer(&body)
	s.peering(peer).agree(ours, readOffer(&body), peer.kind == bmp.BMP_PEER_TYPE_LOCAL_RIB)
	if peer.address.Is4() {
		own = netip.AddrFrom4([4]byte(raw[12:]))
	}
	if own.IsGlobalUnicast() && len(s.ownEnds) < mostPeers {
		s.ownEnds[peer] = own
	}
	s.ways.peerUp(peer, ours, own)
	if now.Sub(s.began) > rollCall {
		s.tell(now, header, "is up")
	}
	return s.hintAt(now, peer.address, own)
}

func (s *session) hintAt(now time.Time, ends ...netip.Addr) outcome {
	var subjects []subject
	for _, end := range ends {
		if end.IsGlobalUnicast() {
			subjects = append(subjects, subject{hop: route.AddrOf(end)})
		}
	}
	s.queue.add(now, speaker{router: s.router}, subjects)
	return used
}
