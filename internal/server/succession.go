package server

import (
	"context"
	"net/http"
	"strings"

	"connectrpc.com/connect"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/replica"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/auth/gate"
	"changewatch.dev/changewatch/internal/server/link"
	"changewatch.dev/changewatch/internal/server/succession"
	"changewatch.dev/changewatch/internal/store/shard"
)

const callSource link.Method[succession.Call, succession.Reply] = PeerPath + "Succession"

func (s *Server) watchSuccession() *succession.Watch {
	return &succession.Watch{
		View: s.successionView, Kept: s.probersKept, Came: s.probersCame, Now: s.replicas.mono, Log: s.cfg.Log,
		Call: func(ctx context.Context, address string, call *succession.Call) (*succession.Reply, error) {
			if err := s.cfg.mayServe(address); err != nil {
				return nil, err
			}
			return callSource.Call(ctx, s.peers, address, call)
		},
	}
}

func (s *Server) successionView() succession.View {
	status, source := s.Node().Status(), s.Node().Source()
	v := succession.View{
		Name: s.cfg.Advertise, Cluster: status.Cluster, Works: status.Groups[replica.Catalog].Leader != "",
		Source: source.Cluster, SourceMembers: source.Servers,
	}
	for _, server := range status.Servers {
		if v.Members = append(v.Members, server.Name); server.Up {
			v.Up = append(v.Up, server.Name)
		}
	}
	if at, _ := s.firstCalled(status.Cluster); at != 0 {
		v.InUse, v.Since, v.For = true, at, s.replicas.Now().Sub(at)
	}
	return v
}

// probersKept goes by the shards that are here, so that it needs no call. A count that is short favours the restored cluster.
func (s *Server) probersKept(since route.Time) (kept int) {
	now := max(s.replicas.Now(), route.TimeOf(s.cfg.WallClock())) // just after a start, the cluster's clock may stand where its log ends
	for _, sh := range s.replicas.shards.All() {
		sh.read(func() {
			for _, vp := range sh.state.VPs() {
				if vp.Heard > since && now.Sub(vp.Heard) < shard.UnheardAfter && vp.Stops.Away(since, now) < now.Sub(since)/2 {
					kept++
				}
			}
		})
	}
	return kept
}

func (s *Server) probersCame(ctx context.Context, since route.Time) (came int, err error) {
	v := s.survey(ctx, statusWait)
	if v.refusal != nil {
		return 0, v.refusal
	}
	for _, census := range v.censuses {
		for _, vp := range census.VPs {
			if vp.Heard >= since {
				came++
			}
		}
	}
	return came, nil
}

// unlessSucceeded refuses the calls that the cluster's role rules out. It always gives its status and a backup.
func (s *Server) unlessSucceeded(next http.Handler) http.Handler {
	refusals := connect.NewErrorWriter()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		refusedFrom := succession.Copy
		switch path := r.URL.Path; {
		case path == string(link.Sync):
		case path == "/readyz", gate.OnlyReads(path):
			refusedFrom = succession.Replaced
		case !strings.HasPrefix(path, "/"+api.ChangewatchName+"/"), path == api.ChangewatchGetStatusProcedure, path == api.ChangewatchBackupProcedure:
			next.ServeHTTP(w, r)
			return
		}
		unlooked := func() bool { return s.Node().Source().Cluster != 0 && !s.succession.Looked() }
		if refusedFrom == succession.Copy && holdWhile(r.Context(), unlooked) != nil {
			return
		}
		if role, why := s.succession.Role(); role >= refusedFrom {
			_ = refusals.Write(w, r, unavailable("%s", why)) // the caller has gone
			return
		}
		next.ServeHTTP(w, r)
	})
}
