package chaos

import "time"

// churn founds a cluster whose members change throughout the storm.
func (s *sim) churn() {
	s.replicas, s.keyAges = pick(s, 0, 3, 3), true
	// If the log is cut sooner than a snapshot can arrive, a slow server only ever gets snapshots.
	s.limits.KeepTicks = max(s.limits.KeepTicks, 10)
	s.found(pick(s, 3, 4, 6))
	s.rage()
	s.storm.reshaping = true
	s.storm.faults = append(s.storm.faults, s.reshape, s.reshape, s.reshape, s.handicap, s.handicap)
	s.handicap()
}

// handicap makes a server slow or distant, and the end of the storm does not mend it. Most stay quick, since slowness is judged against those.
func (s *sim) handicap() {
	slow := 1
	for _, server := range s.servers {
		if server.slow {
			slow++
		}
	}
	if server := pick(s, s.servers[len(s.servers)-1], pick(s, s.servers...)); 2*slow < len(s.servers) {
		s.count("servers slow for good")
		if server.slow = true; s.chance(0.5) {
			server.distance = pick(s, 50*time.Millisecond, 150*time.Millisecond, 400*time.Millisecond)
		} else {
			server.drag = pick(s, 150*time.Millisecond, 600*time.Millisecond, 2*time.Second)
		}
		s.say("%s is %v away, and takes %v longer to sync, for good", server.name, server.distance, server.drag)
	}
}
