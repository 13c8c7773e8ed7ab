package feed

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/osrg/gobgp/v4/pkg/packet/bgp"
	"github.com/osrg/gobgp/v4/pkg/packet/bmp"
	"golang.org/x/crypto/cryptobyte"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/heard"
)

const (
	recordEvery = time.Second
	// So many messages wait to be recorded, in all and from one router.
	mostUnrecorded, mostPerRouter = 256, 64
)

// record holds the news of links and sessions until the cluster has it, to be shown with events.
type record struct {
	mu      sync.Mutex
	waiting []heard.Message
}

func (r *record) add(m heard.Message) {
	r.mu.Lock()
	defer r.mu.Unlock()
	its := 0
	for i := range r.waiting {
		if r.waiting[i].From == m.From {
			its++
		}
	}
	if its < mostPerRouter && len(r.waiting) < mostUnrecorded {
		r.waiting = append(r.waiting, m)
	}
}

// send keeps what it could not deliver for the next time.
func (r *record) send(ctx context.Context, to Cluster) {
	r.mu.Lock()
	batch := slices.Clone(r.waiting)
	r.mu.Unlock()
	ctx, cancel := context.WithTimeout(ctx, commitTimeout)
	defer cancel()
	if len(batch) > 0 && to.Hear(ctx, batch) == nil {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.waiting = slices.Delete(r.waiting, 0, len(batch))
	}
}

// tell records that a BGP session has come or gone. The router is best known by its own end of a session, which the inventory may have.
func (s *session) tell(now time.Time, peer bmp.BMPPeerHeader, news string) {
	if peer.PeerType == bmp.BMP_PEER_TYPE_LOCAL_RIB {
		return
	}
	s.record.add(heard.Message{
		At: route.TimeOf(now), Feed: "bmp", From: route.AddrOf(cmp.Or(s.ownEnds[keyOf(peer)], s.router)), Name: s.name,
		Text:  fmt.Sprintf("BGP neighbour %s AS%d %s", peer.PeerAddress, peer.PeerAS, news),
		About: []route.Addr{route.AddrOf(peer.PeerAddress)}, AS: route.ASN(peer.PeerAS),
	})
}

// sysName finds a router's name in its Initiation message (RFC 7854, 4.4).
func sysName(body cryptobyte.String) string {
	var kind uint16
	var value cryptobyte.String
	for body.ReadUint16(&kind) && body.ReadUint16LengthPrefixed(&value) {
		if kind == bmp.BMP_INIT_TLV_TYPE_SYS_NAME {
			return heard.Line(value)
		}
	}
	return ""
}

// whyDown puts a Peer Down message in words (RFC 7854, 4.9).
func whyDown(body cryptobyte.String) string {
	var reason, code, subcode uint8
	body.ReadUint8(&reason)
	text := "is down" + map[uint8]string{
		bmp.BMP_PEER_DOWN_REASON_LOCAL_BGP_NOTIFICATION:  ", closed by this router",
		bmp.BMP_PEER_DOWN_REASON_LOCAL_NO_NOTIFICATION:   ", closed by this router",
		bmp.BMP_PEER_DOWN_REASON_REMOTE_BGP_NOTIFICATION: ", closed by the neighbour",
		bmp.BMP_PEER_DOWN_REASON_REMOTE_NO_NOTIFICATION:  ", with no word from the neighbour",
		bmp.BMP_PEER_DOWN_REASON_PEER_DE_CONFIGURED:      ", or no longer monitored",
	}[reason]
	notice, ok := readBGP(&body, bgp.BGP_MSG_NOTIFICATION)
	if !ok || !notice.ReadUint8(&code) || !notice.ReadUint8(&subcode) {
		return text
	}
	text += ": " + bgp.NewNotificationErrorCode(code, subcode).String()
	var remark cryptobyte.String // RFC 9003
	byHand := subcode == bgp.BGP_ERROR_SUB_ADMINISTRATIVE_SHUTDOWN || subcode == bgp.BGP_ERROR_SUB_ADMINISTRATIVE_RESET
	if code == bgp.BGP_ERROR_CEASE && byHand && notice.ReadUint8LengthPrefixed(&remark) && len(remark) > 0 {
		text += ": " + heard.Line(remark)
	}
	return text
}
