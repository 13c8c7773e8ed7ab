package server

import (
	"fmt"

	"changewatch.dev/changewatch/internal/server/query"
	"changewatch.dev/changewatch/internal/store/shard"
)

// maxRouters bounds the addresses that imports can leave in a shard, which frees none. A prober's results are stored all the same.
const maxRouters = 4_000_000

func (l *leader) checkRoomFor(e *shard.Entry) (err error) {
	l.shard.read(func() {
		if n, most := l.shard.state.Table().Routers(), l.server.cfg.MaxRouters; n >= most && len(e.Records)+len(e.Pack) > 0 {
			err = refused("shard %d has seen %d addresses of routers, and takes no import beyond %d: export to a new cluster to drop those that are gone", l.shard.index, n, most)
		}
	})
	return err
}

// crowdedShard tells of the first that is near its limit.
func (s *Server) crowdedShard(censuses []*query.Census) []string {
	for i, c := range censuses {
		if c != nil && c.Routers > s.cfg.MaxRouters/4*3 {
			return []string{fmt.Sprintf("Shard %d has seen %d addresses of routers, and frees none. At %d it refuses imports.", i, c.Routers, s.cfg.MaxRouters)}
		}
	}
	return nil
}
