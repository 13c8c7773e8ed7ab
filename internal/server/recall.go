package server

import (
	"slices"

	"changewatch.dev/changewatch/internal/store/shard"
)

// recall tells an entry the last routes that release 0.1.0 removed from its paths, so that no older trace takes their place.
func (l *leader) recall(e *shard.Entry) error {
	const atOnce = 1024 // the shard is held meanwhile
	var needed bool
	if l.shard.read(func() { needed = l.shard.state.HasRows1() }); !needed {
		return nil
	}
	for some := range slices.Chunk(e.Traces(), atOnce) {
		err := l.server.replicas.Shard(l.shard.index, func(s *shard.State) error {
			found, err := s.LastRoutes(some)
			e.LastRoutes = append(e.LastRoutes, found...)
			return err
		})
		if err != nil {
			return unavailable("%w", err)
		}
	}
	return nil
}
