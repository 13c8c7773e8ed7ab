package routeset

const pageSize = 256

// paged is an array indexed by Dest. Only the pages in use take memory, because a vantage point
// with its own destination list uses a narrow range of the shard's numbers.
type paged[T any] []*[pageSize]T

func (p paged[T]) get(d Dest) (v T) {
	if i := int(d / pageSize); i < len(p) && p[i] != nil {
		v = p[i][d%pageSize]
	}
	return v
}

func (p *paged[T]) set(d Dest, v T) {
	i := int(d / pageSize)
	if i >= len(*p) {
		*p = append(*p, make(paged[T], i+1-len(*p))...)
	}
	if (*p)[i] == nil {
		(*p)[i] = new([pageSize]T)
	}
	(*p)[i][d%pageSize] = v
}
