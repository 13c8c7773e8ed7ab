package sim

import (
	"changewatch.dev/changewatch/internal/lab/network"
	"changewatch.dev/changewatch/internal/lab/scenario"
	"changewatch.dev/changewatch/internal/route"
)

// Description is what someone needs in order to point probers at a network by hand.
type Description struct {
	VantagePoints []VantagePoint `json:"vantage_points"`
	Destinations  []string       `json:"destinations"`
	Events        []Event        `json:"events"`
}

// VantagePoint is a vantage point with its source addresses.
type VantagePoint struct {
	Name route.VP `json:"name"`
	V4   string   `json:"ipv4"`
	V6   string   `json:"ipv6"`
}

// Event is one occurrence. Times are in seconds, and Source and Destination name a path that it affects, if any.
type Event struct {
	ID          string             `json:"id"`
	Kind        scenario.EventKind `json:"kind"`
	What        string             `json:"what"`
	At          float64            `json:"at_s"`
	Undo        *float64           `json:"undo_s"`
	Affected    int                `json:"affected"`
	Source      string             `json:"source"`
	Destination string             `json:"destination"`
}

// Describe lists a network's hosts and events.
func Describe(n *network.Network) Description {
	d := Description{Events: Events(n)}
	for _, vp := range n.VPs {
		d.VantagePoints = append(d.VantagePoints, VantagePoint{vp.Name, vp.V4.String(), vp.V6.String()})
	}
	for _, dest := range n.Dests {
		d.Destinations = append(d.Destinations, dest.String())
	}
	return d
}

// Events lists a network's occurrences.
func Events(n *network.Network) []Event {
	events := []Event{}
	for _, o := range n.Occurrences {
		e := Event{ID: o.Event.ID, Kind: o.Event.Kind, What: o.What, At: o.At.Seconds(), Affected: o.Affected.Count()}
		if o.Undo != scenario.Never {
			e.Undo = new(o.Undo.Seconds())
		}
		if vp, paths := o.Affected.Busiest(); paths > 0 {
			dest := n.Dests[o.Affected[vp].Minimum()]
			e.Source, e.Destination = n.VPs[vp].Source(dest).String(), dest.String()
		}
		events = append(events, e)
	}
	return events
}
