package purge

// EndDelay ends the delay of one purge.
func (s *Service) EndDelay(id string) error {
	purge, err := s.findPurge(id)
	s.delays.mutex.Lock()
	defer s.delays.mutex.Unlock()
	s.delays.entries[purge.ID] = &delayEntry{elapsed: s.delays.delay}
	s.erasureDue.Notify()
	return err
}
