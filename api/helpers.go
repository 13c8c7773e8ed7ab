package api

import (
	"strings"

	"google.golang.org/protobuf/reflect/protoreflect"
)

// Name returns an enum value as people write it: "inferred_changed" for PATH_STATE_INFERRED_CHANGED.
// An unspecified or unknown value has no name.
func Name(e protoreflect.Enum) string {
	values := e.Descriptor().Values()
	value := values.ByNumber(e.Number())
	if value == nil || e.Number() == 0 {
		return ""
	}
	prefix := strings.TrimSuffix(string(values.ByNumber(0).Name()), "UNSPECIFIED")
	return strings.ToLower(strings.TrimPrefix(string(value.Name()), prefix))
}

// Expand turns a compact page into a plain one.
func (p *ListPathsResponse) Expand() {
	var slab []string
	for _, path := range p.GetPaths() {
		for _, r := range [...]*Route{path.GetOldRoute(), path.GetNewRoute(), path.GetRoute()} {
			n := len(r.GetHopRefs())
			if n == 0 {
				continue
			}
			if len(slab) < n {
				slab = make([]string, max(n, 4096))
			}
			r.Hops, slab = slab[:n:n], slab[n:]
			for i, ref := range r.HopRefs {
				r.Hops[i] = p.HopTable[ref]
			}
			r.HopRefs = nil
		}
	}
	p.HopTable = nil
}
