package server

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"strings"
	"time"
)

// serverAt returns the name of the server at an address, or that address if nothing says otherwise.
// A server takes only packets that bear its own name, so under any other it would be a member that is down for ever.
func (s *Server) serverAt(ctx context.Context, address string) string {
	members := s.Node().Names()
	if slices.Contains(members, address) {
		return address
	}
	if name := s.askName(ctx, address); name != "" {
		return name
	}
	for _, member := range members {
		if plainSpelling(member) == plainSpelling(address) {
			return member
		}
	}
	return address
}

// askName returns what the server at an address calls itself, or "".
func (s *Server) askName(ctx context.Context, address string) string {
	if it := s.askAbout(ctx, address); it != nil {
		return it.Name
	}
	return ""
}

// askAbout returns what the server at an address says of itself, or nil.
func (s *Server) askAbout(ctx context.Context, address string) *leadership {
	ctx, cancel := context.WithTimeout(ctx, statusWait)
	defer cancel()
	it, err := askLeadership.Call(ctx, s.peers, address, &struct{}{})
	if err != nil {
		return nil
	}
	return it
}

// respellPeers finds out, until ctx ends, which peers were given by another address than they advertise.
func (s *Server) respellPeers(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(time.Second):
		}
		for _, given := range s.Node().UnknownPeers() {
			if name := s.askName(ctx, given); name != "" {
				s.Node().Respell(given, name)
			}
		}
	}
}

// plainSpelling is the same for all ways to write one host and port. It asks no resolver.
func plainSpelling(address string) string {
	host, port, _ := net.SplitHostPort(address)
	if ip, err := netip.ParseAddr(host); err == nil {
		host = ip.Unmap().String()
	}
	return net.JoinHostPort(strings.TrimSuffix(strings.ToLower(host), "."), strings.TrimLeft(port, "0"))
}
