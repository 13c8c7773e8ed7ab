package igp

import "changewatch.dev/changewatch/internal/store/codec"

// stored is a Record with its roles and lanes by index. Routers and links are arrays, which release 0.5.0 would refuse to see grow.
type stored struct {
	Topology
	Gone  []Departure  `cbor:"3,keyasint,omitempty"`
	Roles map[int]Role `cbor:"5,keyasint,omitempty"`
	// Lanes has those of Gone after the others.
	Lanes map[int][]Lane `cbor:"6,keyasint,omitempty"`
}

// link counts those that are gone after the others.
func (r *Record) link(i int) *Link {
	if i >= len(r.Links) {
		return &r.Gone[i-len(r.Links)].Link
	}
	return &r.Links[i]
}

// MarshalCBOR implements cbor.Marshaler.
func (r Record) MarshalCBOR() ([]byte, error) {
	s := stored{r.Topology, r.Gone, map[int]Role{}, map[int][]Lane{}}
	for i, router := range r.Routers {
		if router.Role != (Role{}) {
			s.Roles[i] = router.Role
		}
	}
	for i := range len(r.Links) + len(r.Gone) {
		if lanes := r.link(i).Lanes; len(lanes) > 0 {
			s.Lanes[i] = lanes
		}
	}
	return codec.Marshal(s)
}

// UnmarshalCBOR implements cbor.Unmarshaler.
func (r *Record) UnmarshalCBOR(data []byte) error {
	var s stored
	if err := codec.Unmarshal(data, &s); err != nil {
		return err
	}
	*r = Record{s.Topology, s.Gone}
	for i := range r.Routers {
		r.Routers[i].Role = s.Roles[i]
	}
	for i := range len(r.Links) + len(r.Gone) {
		r.link(i).Lanes = s.Lanes[i]
	}
	return nil
}
