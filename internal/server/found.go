package server

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"changewatch.dev/changewatch/internal/replica"
)

// Nothing tells a wiped machine from a new one but the operator's leave to found a cluster: a new key, or Config.Found.
// While a server has that leave, its cluster must not grow so far that the rest could go on without its peers.
// With no key every member is on one machine, and a wipe of that leaves no rest.

// mayFound reports whether this server would found a cluster if it and its peers were empty.
func (c Config) mayFound() bool { return c.key == nil || c.Found || c.key.IsNew(c.WallClock()) }

// founders returns the servers with which this one would do so, or nil if it is not the one to, or has no key.
func (c Config) founders(node replica.Status) []string {
	if c.key == nil || !c.mayFound() || slices.Index(node.Peers, c.Advertise) != 0 {
		return nil
	}
	return node.Peers
}

// checkGrowth refuses a new member if a wipe could then leave two clusters that both take writes.
func (s *Server) checkGrowth(ctx context.Context, address string) error {
	v := &survey{node: s.Node().Status(), servers: map[string]*leadership{}}
	var members []string
	for _, server := range v.node.Servers {
		if !server.Leaving {
			members = append(members, server.Name)
		}
	}
	if s.cfg.key == nil || slices.Contains(members, address) {
		return nil
	}
	members = append(members, address)
	s.askServers(ctx, v)
	v.servers[address] = s.askAbout(ctx, address)
	for _, name := range slices.Sorted(maps.Keys(v.servers)) {
		if it := v.servers[name]; it != nil && it.Founders != nil && slices.Contains(members, name) {
			if rest := slices.DeleteFunc(slices.Clone(members), func(m string) bool { return slices.Contains(it.Founders, m) }); 2*len(rest) > len(members) {
				return refused("%s", tooFewPeers(name, members))
			}
		}
	}
	return nil
}

func tooFewPeers(name string, members []string) string {
	return fmt.Sprintf("%s could found a second cluster if its machine were wiped, since its key is under a day old or it was started with --found. "+
		"First restart it with --peers %s, and then add the server again", name, strings.Join(members, ","))
}
