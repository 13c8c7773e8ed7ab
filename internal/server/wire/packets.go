package wire

import (
	"errors"
	"fmt"
	"math"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/prober/probe"
)

// ParsePackets returns nil if the message sets nothing.
func ParsePackets(p *api.Packets) (*probe.Shape, error) {
	if p.GetProtocol() == "" && p.GetPort() == 0 && p.GetSize() == 0 {
		return nil, nil
	}
	s := &probe.Shape{Port: uint16(p.GetPort()), Size: uint16(p.GetSize())}
	if p.GetProtocol() != "" && s.Protocol.UnmarshalText([]byte(p.GetProtocol())) != nil {
		return nil, fmt.Errorf("the protocol %.80q is not icmp, udp or tcp", p.GetProtocol())
	}
	switch size := p.GetSize(); {
	case p.GetPort() > math.MaxUint16:
		return nil, fmt.Errorf("a port is from 1 to %d, not %d", math.MaxUint16, p.GetPort())
	case p.GetPort() != 0 && s.Protocol == probe.ICMP:
		return nil, errors.New("a port needs the protocol udp or tcp")
	case size != 0 && (size < probe.LeastSize || size > probe.MostSize):
		return nil, fmt.Errorf("a size is from %d to %d bytes, not %d", probe.LeastSize, probe.MostSize, size)
	case size != 0 && s.Protocol == probe.TCP:
		return nil, errors.New("a size needs the protocol icmp or udp, since many hosts drop a SYN that has data")
	}
	if s.Port == 0 {
		s.Port = s.Protocol.UsualPort()
	}
	return s, nil
}

// Packets reverses ParsePackets.
func Packets(s *probe.Shape) *api.Packets {
	if s == nil {
		return nil
	}
	return &api.Packets{Protocol: s.Protocol.String(), Port: uint32(s.Port), Size: uint32(s.Size)}
}

// ParseTraceShape returns the shape that a trace is asked for with, or nil for the path's own.
func ParseTraceShape(req *api.TraceRequest) (*probe.Shape, error) {
	s, err := ParsePackets(req.GetPackets())
	switch {
	case err != nil || req.GetFlow() == 0:
		return s, err
	case req.GetFlow() > probe.MostFlows:
		return nil, fmt.Errorf("a flow is from 1 to %d, not %d", probe.MostFlows, req.GetFlow())
	case s == nil:
		s = &probe.Shape{Protocol: probe.TCP, Port: probe.TCP.UsualPort()}
	case s.Protocol == probe.ICMP:
		return nil, errors.New("other flows need the protocol udp or tcp, since balancers tell them apart by their ports")
	}
	s.Flow = uint8(req.GetFlow())
	return s, nil
}
