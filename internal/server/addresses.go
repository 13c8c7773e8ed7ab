package server

import (
	"fmt"

	"changewatch.dev/changewatch/internal/server/query"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/shard"
	"changewatch.dev/changewatch/internal/store/target"
)

// maxRouters bounds the addresses that imports can leave in a shard, which frees none. A prober's results are stored all the same.
const maxRouters = 4_000_000

// maxDestinations bounds the catalog. It leaves the largest sync room to replace all its destinations, since that adds before it removes.
const maxDestinations = 5_000_000

// checkRoomForRows lets a write that only relabels through, however many there are.
func (s *Server) checkRoomForRows(add []target.Row) (err error) {
	s.replicas.Catalog(func(c *catalog.State) {
		book, most := c.Wanted(), s.cfg.MaxDestinations
		if book == nil || book.Len()+len(add) <= most {
			return
		}
		fresh := 0
		for _, row := range add {
			if addr, _ := book.Of(row); book.Wants(addr) == nil {
				fresh++
			}
		}
		if fresh > 0 && book.Len()+fresh > most {
			err = refused("the cluster has %d destinations and takes %d at most, so %d more were not added: remove some first", book.Len(), most, fresh)
		}
	})
	return err
}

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
