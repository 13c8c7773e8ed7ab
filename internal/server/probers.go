package server

import (
	"context"
	"slices"

	"connectrpc.com/connect"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/server/link"
)

const relaySync link.Method[probe.SyncRequest, probe.SyncReply] = PeerPath + "Sync"

// serveProber answers a prober's call, or passes it on to a leader that the prober cannot reach.
func (s *Server) serveProber(ctx context.Context, req *probe.SyncRequest) (reply *probe.SyncReply, err error) {
	sh := s.replicas.shards.At(s.ShardOf(req.VP))
	leader, known := sh.group.Leader()
	if known && leader != s.cfg.Advertise && slices.Contains(req.Unreached, leader) {
		reply, err = s.relay(ctx, sh, leader, req)
	} else {
		reply, err = s.sync(ctx, req)
	}
	if err == nil && req.WantServers {
		reply.Servers = s.Node().Names()
	}
	return reply, err
}

func (s *Server) relay(ctx context.Context, sh *shardReplica, leader string, req *probe.SyncRequest) (*probe.SyncReply, error) {
	ctx, cancel := sh.whileLedBy(ctx, leader)
	defer cancel()
	reply, err := relaySync.Call(ctx, s.peers, leader, req)
	switch {
	case connect.IsWireError(err) && connect.CodeOf(err) != connect.CodeUnavailable:
		return nil, plain(err)
	case err != nil:
		return nil, sh.notLeader()
	}
	reply.RelayedTo = leader
	return reply, nil
}
