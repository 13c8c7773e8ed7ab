package server

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"strings"
)

// serverAt returns the name of the server at an address, or that address if nothing says otherwise.
// A server takes only packets that bear its own name, so under any other it would be a member that is down for ever.
func (s *Server) serverAt(ctx context.Context, address string) string {
	members := s.Node().Names()
	if slices.Contains(members, address) {
		return address
	}
	ctx, cancel := context.WithTimeout(ctx, statusWait)
	defer cancel()
	if it, err := askLeadership.Call(ctx, s.peers, address, &struct{}{}); err == nil && it.Name != "" {
		return it.Name
	}
	for _, member := range members {
		if plainSpelling(member) == plainSpelling(address) {
			return member
		}
	}
	return address
}

// plainSpelling is the same for all ways to write one host and port. It asks no resolver.
func plainSpelling(address string) string {
	host, port, _ := net.SplitHostPort(address)
	if ip, err := netip.ParseAddr(host); err == nil {
		host = ip.Unmap().String()
	}
	return net.JoinHostPort(strings.TrimSuffix(strings.ToLower(host), "."), strings.TrimLeft(port, "0"))
}
