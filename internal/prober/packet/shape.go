package packet

import (
	"fmt"

	"changewatch.dev/changewatch/internal/prober/probe"
)

func (f Flow) String() string {
	if f.Protocol == ICMP {
		return f.Protocol.String()
	}
	return fmt.Sprintf("%s port %d", f.Protocol, f.DestPort)
}

// guestPorts is how many source ports a prober has for other flows than its own.
const guestPorts = 256

// firstGuestPort differs by the prober's own protocol, so that two on one host do not read each other's replies.
func (f Flow) firstGuestPort() uint16 { return f.SourcePort + guestPorts*(1+uint16(f.Protocol)) }

func (f Flow) isGuestPort(port uint16) bool { return port-f.firstGuestPort() < guestPorts }

// isAnyGuestPort holds for those of the host's other probers too.
func (f Flow) isAnyGuestPort(port uint16) bool {
	return int(port-f.SourcePort-guestPorts) < int(TCP+1)*guestPorts
}

// Shaped returns the source of some probes. A shape that is nil, or differs only in its size, keeps the prober's own flow.
func (s Source) Shaped(shape *probe.Shape) Source {
	if shape == nil {
		return s
	}
	if shape.Protocol != s.Flow.Protocol || shape.Port != s.Flow.DestPort || shape.Flow != 0 {
		s.Flow = Flow{Protocol: shape.Protocol, SourcePort: s.Flow.firstGuestPort() + uint16(shape.Flow), DestPort: shape.Port, Label: s.Flow.Label + uint32(shape.Flow)}
	}
	return s
}

// padding returns how many zeros bring a packet with so long a segment to its size. They add nothing to a checksum.
func (p Probe) padding(segment int) int {
	if p.Shape == nil {
		return 0
	} else if is4(p.Dest) {
		return max(int(p.Shape.Size)-header4Size-segment, 0)
	}
	return max(int(p.Shape.Size)-header6Size-segment, 0)
}
