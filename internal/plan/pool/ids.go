package pool

import "changewatch.dev/changewatch/internal/store/event"

// NextID numbers an event that is none of the pool's. It must be logged like those.
func (p *Pool) NextID() event.ID {
	p.lastID++
	return p.lastID
}
