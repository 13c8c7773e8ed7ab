package server

import (
	"context"
	"sync"
	"time"

	"changewatch.dev/changewatch/internal/server/link"
)

const tellDamaged link.Method[string, struct{}] = PeerPath + "Damaged"

// tellFor covers servers that start at about the same time. A later one hears when this one is next started.
const tellFor = 3 * time.Second

// ownUpToDamage tells the other servers that this one will not start. If they have restarted too, they would otherwise wait for it.
func (s *Server) ownUpToDamage() {
	ctx, cancel := context.WithTimeout(context.Background(), tellFor)
	defer cancel()
	var calls sync.WaitGroup
	for _, address := range s.cfg.Peers {
		calls.Go(func() {
			_ = holdWhile(ctx, func() bool { // it may be down too
				if address == s.cfg.Advertise {
					return false
				}
				_, err := tellDamaged.Call(ctx, s.peers, address, &s.cfg.Advertise)
				return err != nil
			})
		})
	}
	calls.Wait()
	s.peers.CloseIdleConnections()
}

func (s *Server) hearDamaged(_ context.Context, name *string) (*struct{}, error) {
	s.Node().HearDamaged(*name)
	return &struct{}{}, nil
}
