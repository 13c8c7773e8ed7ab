package route

// Refuses reports whether a probe with this TTL should draw an unreachable message.
func (r Route) Refuses(ttl int) bool { return r.Stop == Unreachable && ttl >= len(r.Hops) }
