package server

import (
	"net/http"
	"strings"
	"sync/atomic"

	"connectrpc.com/connect"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/server/link"
)

// unlessOutgrown refuses a caller that has known this cluster later, and at twice its size. This machine may then have been rolled back,
// and be out of the other members' reach. Only that caller is refused, so none need be believed.
func (s *Server) unlessOutgrown(next http.Handler) http.Handler {
	type spelt struct {
		link.Extent
		text string
	}
	var last atomic.Pointer[spelt]
	last.Store(&spelt{})
	refusals := connect.NewErrorWriter()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		id, _ := s.Node().Cluster()
		if id == 0 || r.URL.Path != string(link.Sync) && !strings.HasPrefix(r.URL.Path, "/"+api.ChangewatchName+"/") {
			next.ServeHTTP(w, r)
			return
		}
		index, servers := s.Node().Extent()
		own := last.Load()
		if now := (link.Extent{Cluster: id, Index: index, Servers: servers}); own.Extent != now {
			own = &spelt{now, now.String()}
			last.Store(own)
		}
		var seen link.Extent
		if text := r.Header.Get(link.ExtentHeader); text != "" && text != own.text {
			seen = link.ParseExtent(text)
		}
		if seen.Cluster != id || seen.Index <= index || seen.Servers < 2*servers {
			w.Header().Set(link.ExtentHeader, own.text)
		} else if r.URL.Path != api.ChangewatchGetStatusProcedure {
			_ = refusals.Write(w, r, unavailable("this caller has known the cluster with %d servers, and %s knows only %d: its machine may have been rolled back. "+
				"Reconnect it to the others. If it is meant to go on without them, restart this caller", seen.Servers, s.cfg.Advertise, servers)) // the caller has gone
			return
		}
		next.ServeHTTP(w, r)
	})
}
