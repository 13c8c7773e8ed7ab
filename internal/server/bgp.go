package server

import (
	"context"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route/asn"
	"changewatch.dev/changewatch/internal/server/bgpsync"
	"changewatch.dev/changewatch/internal/server/link"
)

const askAnnounced link.Method[struct{}, asn.Table] = PeerPath + "Announced"

// announcedWait is how long a server may take to hand over what its routers have.
const announcedWait = 15 * time.Second

// SyncDestinations brings the destinations and origins in line with a BGP table.
func (s *Server) SyncDestinations(ctx context.Context, req *api.SyncDestinationsRequest) (*api.SyncDestinationsResponse, error) {
	table, err := parseOrigins(req.GetRoutes())
	switch {
	case req.GetBmp() && len(req.GetRoutes()) > 0:
		err = invalid("give a table or ask for BMP's, but not both")
	case req.GetBmp():
		table, err = s.announced(ctx)
	}
	if err != nil {
		return nil, err
	}
	return bgpsync.Run(ctx, s, table, req)
}

// announced joins what routers have sent to the servers that are up.
func (s *Server) announced(ctx context.Context) (*asn.Table, error) {
	all := &asn.Table{}
	for _, server := range s.Node().Status().Servers {
		var table *asn.Table
		var err error
		if server.Name == s.cfg.Advertise {
			table, err = s.announcedHere(ctx, nil)
		} else if server.Up {
			ctx, cancel := context.WithTimeout(ctx, announcedWait)
			table, err = askAnnounced.Call(ctx, s.peers, server.Name, &struct{}{})
			cancel()
		}
		if isOurs(err) {
			return nil, plain(err)
		} else if err != nil {
			return nil, unavailable("%s did not say what its routers have: %s", server.Name, err.Error())
		}
		for prefix, origin := range table.All() {
			all.Add(prefix, origin)
		}
	}
	if all.Len() == 0 {
		return nil, refused("no router has sent its table by BMP, so nothing was changed: see bmp_listen, and monitor the Loc-RIB or Adj-RIB-In")
	}
	return all, nil
}

func (s *Server) announcedHere(context.Context, *struct{}) (*asn.Table, error) {
	table, err := s.feeds.Announced()
	if err != nil {
		return nil, refused("%s: %w", s.cfg.Advertise, err)
	}
	return table, nil
}
