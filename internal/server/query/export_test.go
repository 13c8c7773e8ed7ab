package query

// LimitUpdates lets a small world need several updates.
func (s *Service) LimitUpdates(bytes int) { s.updateBytes = bytes }
