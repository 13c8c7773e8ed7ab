package export

import (
	"cmp"
	"encoding/json"
	"fmt"
	"strings"
)

// Notes is what the cluster knows of a row besides its routes. An import passes it over.
type Notes struct {
	Labels map[string]string `json:"labels,omitempty"`
	Origin uint32            `json:"origin_asn,omitempty"`
	Events []uint64          `json:"event_ids,omitempty"`
	// Hops is by address.
	Hops map[string]HopNote `json:"-"`
}

// HopNote is a hop's AS, and its name in the inventory.
type HopNote struct {
	ASN  uint32 `json:"asn,omitempty"`
	Name string `json:"name,omitempty"`
}

func (n Notes) addTo(traces ...*trace) {
	for _, t := range traces {
		for i := 0; t != nil && i < len(t.Hops); i++ {
			t.Hops[i].HopNote = n.Hops[t.Hops[i].Addr]
		}
	}
}

func (n Notes) columns(hops []string) (asns []uint32, names []string) {
	for _, hop := range hops {
		asns, names = append(asns, n.Hops[hop].ASN), append(names, n.Hops[hop].Name)
	}
	return asns, names
}

func numbersCell[N uint32 | uint64](numbers ...N) string {
	return strings.Trim(fmt.Sprint(numbers), "[]")
}

// Names and labels may hold any separator, so their cells are JSON, or empty.
func namesCell(names []string) string {
	if cmp.Or(names...) == "" {
		return ""
	}
	text, _ := json.Marshal(names) // text always encodes
	return string(text)
}

func labelsCell(labels map[string]string) string {
	if len(labels) == 0 {
		return ""
	}
	text, _ := json.Marshal(labels) // text always encodes
	return string(text)
}
