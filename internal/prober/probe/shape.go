package probe

import (
	"fmt"
	"strings"
)

// Protocol is what probes look like.
type Protocol uint8

// The protocols. ICMP is the default, since most destinations answer it. The values are stored.
const (
	ICMP Protocol = iota
	UDP
	TCP
)

var protocolNames = [...]string{"icmp", "udp", "tcp"}

func (p Protocol) String() string { return protocolNames[p] }

// UnmarshalText reverses String.
func (p *Protocol) UnmarshalText(text []byte) error {
	for i, name := range protocolNames {
		if strings.EqualFold(name, string(text)) {
			*p = Protocol(i)
			return nil
		}
	}
	return fmt.Errorf("%q is not icmp, udp or tcp", text)
}

// UsualPort returns the destination port of probes for which none is named.
func (p Protocol) UsualPort() uint16 { return [...]uint16{ICMP: 0, UDP: 33435, TCP: 443}[p] }

// The sizes that a Shape may have. The least holds the headers of either IP version.
const LeastSize, MostSize = 64, 1500

// MostFlows miss one branch of eight once in 5,000 times.
const MostFlows = 64

// Shape says what the probes of one path or trace look like, in place of the prober's own.
type Shape struct {
	Protocol Protocol `cbor:"1,keyasint,omitempty"`
	// Port is zero for ICMP.
	Port uint16 `cbor:"2,keyasint,omitempty"`
	// Size is that of the whole IP packet, which is then not fragmented. It is zero for the least, and for TCP.
	Size uint16 `cbor:"3,keyasint,omitempty"`
	// Flow, up to MostFlows, is added to the source port and the flow label. It is zero for a tracked path.
	Flow uint8 `cbor:"4,keyasint,omitempty"`
}
