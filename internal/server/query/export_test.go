package query

// LimitUpdates lets a small world need several updates.
func (s *Service) LimitUpdates(bytes int) { s.updateBytes = bytes }

// TakeEveryTurn stands for long answers that keep all the cores that they may have.
func (s *Service) TakeEveryTurn() {
	for len(s.slots) < cap(s.slots) {
		s.slots <- struct{}{}
	}
}
