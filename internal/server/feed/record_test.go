package feed

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/osrg/gobgp/v4/pkg/packet/bgp"
	"github.com/osrg/gobgp/v4/pkg/packet/bmp"
)

func TestNewsOfLinksAndSessionsIsRecorded(t *testing.T) {
	f := unplugged()
	f.inventory.Store(newInventory(slices.Values(interfaces)))
	name := bmp.NewBMPInitiation([]bmp.BMPInfoTLVInterface{bmp.NewBMPInfoTLVString(bmp.BMP_INIT_TLV_TYPE_SYS_NAME, "br1")})
	down := bmp.NewBMPPeerDownNotification(peer, bmp.BMP_PEER_DOWN_REASON_REMOTE_BGP_NOTIFICATION, bgp.NewBGPNotificationMessage(6, 2, []byte("\x06CHG\n42")), nil)
	stream := string(must(name.Serialize())) + peerUp(0, 0) + string(must(down.Serialize()))
	if err := f.readBMP(ip("198.51.100.1"), strings.NewReader(stream)); err != nil {
		t.Fatal(err)
	}
	for range 2 * mostPerRouter {
		f.hearSyslog(time.Now(), ip("198.51.100.1"), []byte("<187>Jan  8 14:00:00 core1 %LINK-3-UPDOWN: Interface Gi0/10 \x1b\xff"))
	}
	got := f.record.waiting
	if m := got[0]; m.Name != "br1" || !strings.HasPrefix(m.Text, "BGP neighbour 192.0.2.2 AS64500 is down, closed by the neighbour") || !strings.HasSuffix(m.Text, "shutdown): CHG 42") {
		t.Errorf("by BMP: %+v", m)
	}
	if len(got) > 1+mostPerRouter || got[1].Text != "core1 %LINK-3-UPDOWN: Interface Gi0/10 ?" {
		t.Errorf("by syslog, of %d: %+v", len(got), got[1])
	}
}
