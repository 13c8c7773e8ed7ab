package server

import (
	"context"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route/asn"
	"changewatch.dev/changewatch/internal/server/bgpsync"
	"changewatch.dev/changewatch/internal/server/feed"
	"changewatch.dev/changewatch/internal/server/link"
)

const (
	askAnnounced link.Method[struct{}, asn.Table]      = PeerPath + "Announced"
	askRivals    link.Method[asn.Table, feed.Rivals]   = PeerPath + "Rivals"
	askSurvey    link.Method[asn.Survey, asn.Findings] = PeerPath + "Survey"
)

// announcedWait is how long a server may take to hand over what its routers have.
const announcedWait = 15 * time.Second

// SyncDestinations brings the destinations and origins in line with a BGP table.
func (s *Server) SyncDestinations(ctx context.Context, req *api.SyncDestinationsRequest) (*api.SyncDestinationsResponse, error) {
	table, err := parseOrigins(req.GetRoutes(), false)
	switch {
	case req.GetBmp() && len(req.GetRoutes()) > 0:
		err = invalid("give a table or ask for BMP's, but not both")
	case req.GetBmp():
		table, err = s.announced(ctx)
	}
	if err != nil {
		return nil, err
	}
	// The caller holds the request until the answer, so its bulk is moved to a copy that can be freed with the plan.
	traffic := req.Traffic
	req.Routes, req.Traffic = nil, nil
	own := proto.CloneOf(req)
	own.Traffic = traffic
	return bgpsync.Run(ctx, s, table, own)
}

// announced joins what routers have sent to the servers that are up.
func (s *Server) announced(ctx context.Context) (*asn.Table, error) {
	tables, err := askFeeds(ctx, s, askAnnounced, s.announcedHere, &struct{}{})
	if err != nil {
		return nil, err
	}
	all, err := feed.Join(tables, func(disputed *asn.Table) ([]*feed.Rivals, error) {
		if len(tables) == 1 {
			return nil, nil
		}
		return askFeeds(ctx, s, askRivals, s.rivalsHere, disputed)
	})
	if err == nil && all.Len() == 0 {
		return nil, refused("no router has sent its table by BMP, so nothing was changed: see bmp_listen, and monitor the Loc-RIB or Adj-RIB-In")
	}
	return all, err
}

// askFeeds puts a question about their routers to the servers that are up. This one answers by here.
func askFeeds[Req, Res any](ctx context.Context, s *Server, ask link.Method[Req, Res], here func(context.Context, *Req) (*Res, error), req *Req) (answers []*Res, err error) {
	for _, server := range s.Node().Status().Servers {
		var answer *Res
		switch {
		case server.Name == s.cfg.Advertise:
			answer, err = here(ctx, req)
		case server.Up:
			ctx, cancel := context.WithTimeout(ctx, announcedWait)
			answer, err = ask.Call(ctx, s.peers, server.Name, req)
			cancel()
		default:
			continue
		}
		if isOurs(err) {
			return nil, plain(err)
		} else if err != nil {
			return nil, unavailable("%s did not say what its routers have: %s", server.Name, err.Error())
		}
		answers = append(answers, answer)
	}
	return answers, nil
}

func (s *Server) rivalsHere(_ context.Context, disputed *asn.Table) (*feed.Rivals, error) {
	rivals, err := s.feeds.Rivals(disputed)
	if err != nil {
		return nil, refused("%s: %w", s.cfg.Advertise, err)
	}
	return rivals, nil
}

func (s *Server) announcedHere(ctx context.Context, _ *struct{}) (*asn.Table, error) {
	ctx, cancel := context.WithTimeout(ctx, announcedWait/3)
	defer cancel()
	if err := s.feeds.AwaitTables(ctx); err != nil {
		return nil, refused("%s: %w", s.cfg.Advertise, err)
	}
	table, err := s.feeds.Announced()
	if err != nil {
		return nil, refused("%s: %w", s.cfg.Advertise, err)
	}
	return table, nil
}

// Survey implements host.Host. A server that does not answer in time counts as one whose routers are away.
func (s *Server) Survey(ctx context.Context, question *asn.Survey) *asn.Findings {
	ctx, cancel := context.WithTimeout(ctx, announcedWait/3)
	defer cancel()
	servers := s.Node().Status().Servers
	answers := make([]*asn.Findings, len(servers))
	var calls sync.WaitGroup
	for i, server := range servers {
		if server.Name == s.cfg.Advertise {
			calls.Go(func() { answers[i], _ = s.surveyHere(ctx, question) })
		} else if server.Up {
			calls.Go(func() {
				if answer, err := askSurvey.Call(ctx, s.peers, server.Name, question); err == nil {
					answers[i] = answer
				}
			})
		}
	}
	calls.Wait()
	return asn.JoinFindings(answers)
}

func (s *Server) surveyHere(_ context.Context, question *asn.Survey) (*asn.Findings, error) {
	return s.feeds.Survey(time.Now(), question), nil
}
