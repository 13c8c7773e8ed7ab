package score

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/store/event"
)

// WritePaths writes the paths of every reported event as JSON lines. Call it while the product is up.
func (s *Scorer) WritePaths(ctx context.Context, w io.Writer) error {
	out := bufio.NewWriter(w)
	for _, id := range slices.Sorted(maps.Keys(s.latest)) {
		if s.latest[id].last().Status == event.Merged {
			continue
		}
		whole, err := s.product.Ledger(ctx, id, s.latest[id].round)
		if err != nil {
			return fmt.Errorf("reading the ledger of event %d: %w", id, err)
		}
		for _, vp := range slices.Sorted(maps.Keys(whole.Paths)) {
			name, err := json.Marshal(s.net.VPs[vp].Name)
			if err != nil {
				return err
			}
			for _, state := range slices.Sorted(maps.Keys(whole.Paths[vp])) {
				for dest := range roaring.Values(whole.Paths[vp][state]) {
					fmt.Fprintf(out, `{"event":%d,"vantage_point":%s,"destination":"%s","state":"%s"}`+"\n", id, name, s.net.Dests[dest], state)
				}
			}
		}
	}
	return out.Flush()
}
