package plan

// ShareWith says that at least so many shards have come to probe, and so share each router's cap.
func (p *Planner) ShareWith(shards int) { p.cfg.Shards = max(p.cfg.Shards, shards) }
