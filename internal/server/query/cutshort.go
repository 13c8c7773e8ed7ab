package query

import (
	"context"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/shard"
)

// ListCutShort is ListPaths for those of an event's paths whose own traces found them cut off. It predicts no other path's route,
// so it is quick however large the event.
func (s *Service) ListCutShort(ctx context.Context, req *api.ListPathsRequest) (*api.ListPathsResponse, error) {
	narrowed := *s
	narrowed.cutShort = true
	return narrowed.readPaths(ctx, req)
}

// keepCutShort takes out the paths that the event's round was not traced to have cut off.
func (c *chooser) keepCutShort(index int, paths *roaring.Bitmap) error {
	for dests := range slices.Chunk(slices.Collect(routeset.Dests(paths)), movesAtOnce) {
		err := c.step(func(s *shard.State) error {
			l, err := c.ledger(s)
			if l == nil {
				return err
			}
			return s.NotCutShort(l, s.VPs()[index], dests, func(d routeset.Dest) { paths.Remove(uint32(d)) })
		})
		if err != nil {
			return err
		}
	}
	return nil
}
