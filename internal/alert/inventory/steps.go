package inventory

import "context"

// Unseen counts the times that paths pass between two of an inventory's routers by others that do not show.
func (d *Book) Unseen(ctx context.Context, inv Table) (paths int, _ error) {
	if len(inv.Bits) == 0 {
		return 0, nil
	}
	counts, err := d.Host.CountSteps(ctx, inv.sorted)
	for step, n := range counts {
		if inv.Skips(step) {
			paths += n
		}
	}
	return paths, err
}
