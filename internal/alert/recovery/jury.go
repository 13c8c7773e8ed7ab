package recovery

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert/host"
)

// LeastWitnesses is how many traced paths of a vantage point may speak for its others.
const LeastWitnesses = 32

// jury counts, by vantage point, the paths that were traced after an undo, and those of them that are away.
type jury map[string]struct{ traced, away uint64 }

func juryOf(paths []*api.Path, found map[*api.Path]Whereabouts) jury {
	j := jury{}
	for _, p := range paths {
		votes := j[p.GetVantagePoint()]
		if found[p] == Away {
			votes.away++
		}
		if found[p] == Away || found[p] == Back {
			votes.traced++
		}
		j[p.GetVantagePoint()] = votes
	}
	return j
}

// convene reads the jury of some paths from their round's sample, which is the one that describes it.
func convene(ctx context.Context, d *host.Client, e *api.Event, untraced []*api.Path) (jury, error) {
	if len(untraced) == 0 {
		return nil, nil
	}
	whole, err := d.Host.GetEvent(ctx, &api.GetEventRequest{Id: e.GetId(), Round: e.GetRound(), Top: 1})
	if err != nil {
		return nil, err
	}
	req := &api.ListPathsRequest{EventId: e.GetId(), Round: e.GetRound(), States: host.Reported, Routes: true, OneIn: host.OneIn(whole.GetEvent(), host.SampleSize)}
	if vp := untraced[0].GetVantagePoint(); !slices.ContainsFunc(untraced, func(p *api.Path) bool { return p.GetVantagePoint() != vp }) {
		req.Filter = &api.PathFilter{VantagePoint: vp}
	}
	sample, err := host.Draw(ctx, d.Host.ListPaths, req, host.SampleSize)
	if err != nil {
		return nil, err
	}
	found, err := byOwnTraces(ctx, d, e, sample)
	return juryOf(sample, found), err
}

// withhold leaves paths presumed back only where enough of their vantage point's were traced, and only in the share that those are back.
// A hash of each path's name decides whether it is in that share.
func (j jury) withhold(paths []*api.Path, found map[*api.Path]Whereabouts) {
	for _, p := range paths {
		if votes := j[p.GetVantagePoint()]; found[p] == Presumed && (votes.traced < LeastWitnesses || votes.away > 0 && lotOf(p)*votes.traced>>32 < votes.away) {
			found[p] = Unprobed
		}
	}
}

// lotOf returns 32 bits that have nothing to do with the hashes that pick paths for samples and traces.
func lotOf(p *api.Path) uint64 {
	sum := sha256.Sum256([]byte(p.GetVantagePoint() + " " + p.GetDestination()))
	return uint64(binary.BigEndian.Uint32(sum[:]))
}

// Withhold has the traced paths of an even draw speak for its others.
func Withhold(paths []*api.Path, found map[*api.Path]Whereabouts) {
	juryOf(paths, found).withhold(paths, found)
}
