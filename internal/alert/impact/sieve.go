package impact

import (
	"context"
	"slices"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert/host"
)

// SieveUnreachable returns a test of which of a round's paths its headline counts as unreachable.
// It is nil if each path's new route shows that by itself, as in most rounds, since following them in time reads their histories.
func (d *Assessor) SieveUnreachable(ctx context.Context, of *api.GetEventRequest) (func([]*api.Path) ([]bool, error), error) {
	res, err := d.Host.GetEvent(ctx, of)
	if err != nil {
		return nil, err
	}
	e, filter := res.GetEvent(), of.GetFilter()
	drawn, drawnPaths, err := d.draw(ctx, e, filter, false)
	followed := slices.Clone(drawn)
	if err == nil {
		_, err = d.follow(ctx, e, filter, followed, drawnPaths)
	}
	if err != nil || !followed.HasStages() {
		return nil, err
	}
	return func(page []*api.Path) ([]bool, error) {
		moved := slices.DeleteFunc(slices.Clone(page), func(p *api.Path) bool { return !slices.Contains(host.Reported, p.GetState()) })
		sample, paths, err := slices.Clone(drawn).With(slices.Clone(drawnPaths), moved, 0)
		if len(sample) == len(drawn) {
			sample = followed
		} else if err == nil {
			_, err = d.follow(ctx, e, filter, sample, paths)
		}
		if err != nil {
			return nil, err
		}
		cutOff, keep := map[host.Place]bool{}, make([]bool, len(page))
		for i, p := range paths {
			cutOff[host.PlaceOf(p)] = sample.IsCutOff(i)
		}
		for i, p := range page {
			keep[i] = cutOff[host.PlaceOf(p)]
		}
		return keep, nil
	}, nil
}
