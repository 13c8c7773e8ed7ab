package meter

import (
	"slices"

	"changewatch.dev/changewatch/internal/quality"
	"changewatch.dev/changewatch/internal/store/catalog"
)

// These bound a report.
const (
	// fewestCrossings is how many of a shard's probes must cross a link. Most links have one or two.
	fewestCrossings = 4
	// mostWitnesses is for one vantage point, and mostLabels for the shard.
	mostWitnesses, mostLabels = 1500, 10_000
)

// callWitnesses keeps the present vantage point's ways on which a probe fared badly, or an even sample of them.
func (f *fold) callWitnesses() {
	var all []quality.Witness
	for i := range f.ways {
		w := &f.ways[i]
		if slow, lost := w.tally.Counts[quality.Delay].Bad, w.tally.Counts[quality.Loss].Bad; slow+lost > 0 {
			all = append(all, quality.Witness{Links: w.links, Bad: [quality.Symptoms]uint32{slow, lost}, AtLast: !w.arrives})
		}
	}
	kept := min(len(all), mostWitnesses)
	for i := range kept {
		w := all[i*len(all)/kept]
		w.Links = slices.Clone(w.Links)
		f.witnesses = append(f.witnesses, w)
	}
}

func (f *fold) report(readCatalog func(func(*catalog.State))) *quality.Report {
	r := &quality.Report{All: f.all, Witnesses: f.witnesses, Labels: f.labels(readCatalog)}
	numbers := make([]uint32, len(f.links))
	for i := range f.links {
		// Lost probes count too, or the links that lose most would be the likeliest to be left out.
		c := &f.links[i].Crossing
		if f.links[i].degraded || c.At.Replies+c.At.Counts[quality.Loss].Bad+c.Beyond.Replies+c.Beyond.Counts[quality.Loss].Bad+c.Strayed >= fewestCrossings {
			r.Links, r.Unrationed = append(r.Links, *c), append(r.Unrationed, f.links[i].unrationed)
			numbers[i] = uint32(len(r.Links))
		}
	}
	for i, w := range r.Witnesses {
		r.Witnesses[i].AtLast = w.AtLast && numbers[w.Links[len(w.Links)-1]] > 0
		kept := w.Links[:0]
		for _, n := range w.Links {
			if numbers[n] > 0 {
				kept = append(kept, numbers[n]-1)
			}
		}
		r.Witnesses[i].Links = kept
	}
	return r
}

func (f *fold) labels(read func(func(*catalog.State))) map[string]*quality.Tally {
	tallies := map[[2]string]*quality.Tally{}
	for part := range slices.Chunk(f.ends, atOnce) {
		read(func(c *catalog.State) {
			for i := range part {
				for key, value := range c.Labels(part[i].dest) {
					label := [2]string{key, value}
					if t := tallies[label]; t != nil {
						t.Add(&part[i].tally)
					} else if len(tallies) < mostLabels && key != catalog.WeightLabel {
						tallies[label] = new(part[i].tally)
					}
				}
			}
		})
	}
	named := map[string]*quality.Tally{}
	for label, t := range tallies {
		named[label[0]+"="+label[1]] = t
	}
	return named
}
