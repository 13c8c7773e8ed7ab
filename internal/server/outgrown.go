package server

import (
	"crypto/hmac"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"

	"changewatch.dev/changewatch/internal/server/link"
)

// A machine that was rolled back to before its cluster grew, and is out of the other members' reach, can learn of that only from a caller.
// So each answer says how large the cluster is, and callers say it back. The key vouches for it, so no caller need be believed.

// extents is what this server tells its callers, and the latest that one has shown it.
type extents struct {
	own   atomic.Pointer[spelt]
	shown atomic.Pointer[link.Extent]
}

type spelt struct {
	link.Extent
	text string
}

func (s *Server) spell(e link.Extent) string {
	return strings.TrimSpace(e.String() + " " + s.cfg.key.Vouch(e.String()))
}

// extent returns nil until the cluster is known.
func (s *Server) extent() *spelt {
	id, _ := s.Node().Cluster()
	if id == 0 {
		return nil
	}
	index, servers := s.Node().Extent()
	own, now := s.extents.own.Load(), link.Extent{Cluster: id, Index: index, Servers: servers}
	if own == nil || own.Extent != now {
		own = &spelt{now, s.spell(now)}
		s.extents.own.Store(own)
	}
	return own
}

// tradeExtents tells a caller this server's, and notes the caller's if it has known the cluster later, and at twice the size.
func (s *Server) tradeExtents(w http.ResponseWriter, r *http.Request) {
	own := s.extent()
	if own == nil {
		return
	}
	w.Header().Set(link.ExtentHeader, own.text)
	if text := r.Header.Get(link.ExtentHeader); text != "" && text != own.text {
		if seen := link.ParseExtent(text); seen.Outgrows(own.Extent) && hmac.Equal([]byte(text), []byte(s.spell(seen))) {
			s.extents.shown.Store(&seen)
		}
	}
}

// outgrown says why this server may have been rolled back, or returns "". One that only lags is cleared as it catches up.
func (s *Server) outgrown() string {
	shown := s.extents.shown.Load()
	if shown == nil {
		return ""
	}
	own := s.extent()
	if !shown.Outgrows(own.Extent) {
		return ""
	}
	return fmt.Sprintf("A caller has known this cluster with %d servers, and %s knows only %d: its machine may have been rolled back, so it serves nothing. "+
		"Reconnect it to the others. If they are lost for good, take a backup from it and restore that.", shown.Servers, s.cfg.Advertise, own.Servers)
}
