package wire

import (
	"errors"
	"fmt"
	"math"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/prober/packet"
)

// ParsePackets returns nil if the message sets nothing.
func ParsePackets(p *api.Packets) (*packet.Shape, error) {
	if p.GetProtocol() == "" && p.GetPort() == 0 && p.GetSize() == 0 {
		return nil, nil
	}
	s := &packet.Shape{Port: uint16(p.GetPort()), Size: uint16(p.GetSize())}
	if p.GetProtocol() != "" && s.Protocol.UnmarshalText([]byte(p.GetProtocol())) != nil {
		return nil, fmt.Errorf("the protocol %.80q is not icmp, udp or tcp", p.GetProtocol())
	}
	switch size := p.GetSize(); {
	case p.GetPort() > math.MaxUint16:
		return nil, fmt.Errorf("a port is from 1 to %d, not %d", math.MaxUint16, p.GetPort())
	case p.GetPort() != 0 && s.Protocol == packet.ICMP:
		return nil, errors.New("a port needs the protocol udp or tcp")
	case size != 0 && (size < packet.LeastSize || size > packet.MostSize):
		return nil, fmt.Errorf("a size is from %d to %d bytes, not %d", packet.LeastSize, packet.MostSize, size)
	case size != 0 && s.Protocol == packet.TCP:
		return nil, errors.New("a size needs the protocol icmp or udp, since many hosts drop a SYN that has data")
	}
	if s.Port == 0 {
		s.Port = packet.DefaultFlow(s.Protocol).DestPort
	}
	return s, nil
}

// Packets reverses ParsePackets.
func Packets(s *packet.Shape) *api.Packets {
	if s == nil {
		return nil
	}
	return &api.Packets{Protocol: s.Protocol.String(), Port: uint32(s.Port), Size: uint32(s.Size)}
}

// ParseTraceShape returns the shape that a trace is asked for with, or nil for the path's own.
func ParseTraceShape(req *api.TraceRequest) (*packet.Shape, error) {
	s, err := ParsePackets(req.GetPackets())
	switch {
	case err != nil || req.GetFlow() == 0:
		return s, err
	case req.GetFlow() > packet.MostFlows:
		return nil, fmt.Errorf("a flow is from 1 to %d, not %d", packet.MostFlows, req.GetFlow())
	case s == nil:
		s = &packet.Shape{Protocol: packet.TCP, Port: packet.DefaultFlow(packet.TCP).DestPort}
	case s.Protocol == packet.ICMP:
		return nil, errors.New("other flows need the protocol udp or tcp, since balancers tell them apart by their ports")
	}
	s.Flow = uint8(req.GetFlow())
	return s, nil
}
