package catalog

import (
	"net/netip"
	"strings"

	"changewatch.dev/changewatch/internal/route"
)

// TargetLabel has the foreign route for which an alert tracks an address. Such a target is nobody's destination,
// so it has its victim's labels only under other names.
const TargetLabel, victimPrefix = "foreign_route", "victim_"

// TargetLabels returns those of a foreign route's target. It adds no weight.
func TargetLabels(foreign netip.Prefix, victim map[string]string) map[string]string {
	labels := map[string]string{TargetLabel: foreign.String(), WeightLabel: "0"}
	for name, value := range victim {
		if name != WeightLabel {
			labels[victimPrefix+name] = value
		}
	}
	return labels
}

// IsTarget reports whether an address is tracked only for a foreign route, or was when it was last tracked.
func (s *State) IsTarget(dest route.Addr) bool {
	if s.labels[dest][TargetLabel] == "" || s.wanted == nil {
		return false
	}
	wants := s.wanted.Wants(dest)
	return wants == nil || wants.Passing()
}

// VictimLabels returns the labels of the customer for whom a target is tracked.
func (s *State) VictimLabels(target route.Addr) map[string]string {
	labels := map[string]string{}
	for name, value := range s.labels[target] {
		if name, is := strings.CutPrefix(name, victimPrefix); is {
			labels[name] = value
		}
	}
	return labels
}
