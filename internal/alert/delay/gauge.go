package delay

import (
	"cmp"
	"context"
	"slices"

	"changewatch.dev/changewatch/internal/alert/inventory"
	"changewatch.dev/changewatch/internal/quality"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/codec"
)

// linksKept and labelsKept bound what is stored of a minute.
const linksKept, labelsKept = 2000, 1000

// Meters reaches those of the shards' leaders.
type Meters interface {
	// ReadMeters returns a report for each shard, or nil for one that gave none in time.
	ReadMeters(ctx context.Context, ask func(shard int) *quality.Question) []*quality.Report
}

func decodeQuality(data []byte) (s quality.State, err error) {
	if len(data) > 0 {
		err = codec.Unmarshal(data, &s)
	}
	return s, err
}

// Store stores the minute that is due, if that has not been done.
func (d *Meter) Store(ctx context.Context, meters Meters) error {
	old, now, err := d.Setting(ctx, QualityKey)
	if err != nil {
		return err
	}
	minute := quality.Due(now)
	if shared, err := d.quality.Of(old, decodeQuality); err != nil || minute <= shared.Through {
		return err
	}
	state, _ := decodeQuality(old) // as it has just done
	sheet := state.Advance(minute, meters.ReadMeters(ctx, func(shard int) *quality.Question { return state.Ask(shard, minute) }))
	trim(d.Annotator().Territory, sheet, state.Degradations)
	state.KeepBaselines(sheet)
	e := &catalog.Entry{Swap: &catalog.Swap{Key: QualityKey, Old: old}, Sheet: &catalog.Sheet{Minute: uint32(minute)}}
	e.Swap.New, _ = codec.Marshal(state) // plain data always encodes
	for _, page := range sheet.Split() {
		data, _ := codec.Marshal(page)
		e.Sheet.Pages = append(e.Sheet.Pages, data)
	}
	_, err = d.Host.Commit(ctx, e)
	return err
}

// trim keeps the links that are or lately were degraded, then the operator's own, and then the busiest.
func trim(t inventory.Territory, sheet *quality.Sheet, degradations []*quality.Degradation) {
	degraded := map[quality.Link]bool{}
	for _, d := range degradations {
		degraded[d.Figures.Link] = true
	}
	var first, own, rest []quality.Figures
	for _, f := range sheet.Links {
		switch {
		case degraded[f.Link]:
			first = append(first, f)
		case t.Ours(t.OwnerOf(f.Link.Hop, f.Link.Hop).AS) || t.Ours(t.OwnerOf(f.Near, f.Link.Hop).AS):
			own = append(own, f)
		case len(rest) < linksKept:
			rest = append(rest, f)
		}
	}
	sheet.Links = slices.Concat(first, own, rest)[:min(len(sheet.Links), linksKept)]
	slices.SortStableFunc(sheet.Labels, func(a, b quality.Figures) int { return cmp.Compare(b.Worst(), a.Worst()) })
	sheet.Labels = sheet.Labels[:min(len(sheet.Labels), labelsKept)]
}
