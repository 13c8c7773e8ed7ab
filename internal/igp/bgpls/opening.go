package bgpls

import (
	"github.com/osrg/gobgp/v4/pkg/packet/bgp"
	"golang.org/x/crypto/cryptobyte"
)

// extendedLengths stands for the length and the first type of an OPEN's parameters, if those have two bytes of length (RFC 9072).
const extendedLengths = 255

// opening is what is needed of an OPEN.
type opening struct {
	as, hold  uint16
	id        [4]byte
	wideAS    uint32
	linkState bool
}

// readOpening steps over the capabilities that are not used (RFC 5492). GoBGP refuses the message for one that it finds wrong.
func readOpening(body cryptobyte.String) (o opening, ok bool) {
	var length uint8
	if !body.Skip(1) || !body.ReadUint16(&o.as) || !body.ReadUint16(&o.hold) || !body.CopyBytes(o.id[:]) || !body.ReadUint8(&length) {
		return o, false
	}
	read := body.ReadUint8LengthPrefixed
	if length > 0 && len(body) > 0 && body[0] == extendedLengths && body.Skip(3) {
		read = body.ReadUint16LengthPrefixed
	}
	for !body.Empty() {
		var kind uint8
		var all, value cryptobyte.String
		if !body.ReadUint8(&kind) || !read(&all) {
			return o, false
		}
		for code := uint8(0); kind == bgp.BGP_OPT_CAPABILITY && all.ReadUint8(&code) && all.ReadUint8LengthPrefixed(&value); {
			var afi uint16
			var safi uint8
			switch bgp.BGPCapabilityCode(code) {
			case bgp.BGP_CAP_MULTIPROTOCOL:
				o.linkState = o.linkState || value.ReadUint16(&afi) && value.Skip(1) && value.ReadUint8(&safi) && afi == bgp.AFI_LS && safi == bgp.SAFI_LS
			case bgp.BGP_CAP_FOUR_OCTET_AS_NUMBER:
				value.ReadUint32(&o.wideAS)
			}
		}
	}
	return o, true
}
