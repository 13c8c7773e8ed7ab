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
	expand := func(hops *[]string, refs *[]uint32) {
		n := len(*refs)
		if n == 0 {
			return
		}
		if len(slab) < n {
			slab = make([]string, max(n, 4096))
		}
		*hops, slab = slab[:n:n], slab[n:]
		for i, ref := range *refs {
			(*hops)[i] = p.HopTable[ref]
		}
		*refs = nil
	}
	for _, path := range p.GetPaths() {
		for _, r := range [...]*Route{path.GetOldRoute(), path.GetNewRoute(), path.GetRoute()} {
			if r == nil {
				continue
			}
			expand(&r.Hops, &r.HopRefs)
			for _, c := range r.Choices {
				expand(&c.Others, &c.OtherRefs)
			}
		}
	}
	p.HopTable = nil
}

// OneOf returns the equal-cost hops of which a predicted route crosses one at a TTL, likeliest first, or nil.
func (r *Route) OneOf(ttl int) []string {
	for _, c := range r.GetChoices() {
		if int(c.GetTtl()) == ttl {
			return append([]string{r.GetHops()[ttl-1]}, c.GetOthers()...)
		}
	}
	return nil
}

// Add counts the paths of one more page. The count is as old as the first.
func (c *CountPathsResponse) Add(page *ListPathsResponse) {
	if c.AsOf == nil {
		c.AsOf, c.Watched, c.States = page.GetAsOf(), page.GetWatched(), map[string]uint32{}
	}
	for _, p := range page.GetPaths() {
		if c.Paths++; p.GetState() != 0 {
			c.States[Name(p.GetState())]++
		}
	}
}
