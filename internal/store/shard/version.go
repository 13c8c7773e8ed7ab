package shard

import "changewatch.dev/changewatch/internal/replica/roster"

// Follows reports whether the log has reached a cluster version. Until then it must apply as the releases before that applied it,
// since their replicas may share it.
func (s *State) Follows(version int) bool {
	return max(s.clusterVersion, roster.FirstVersion) >= version
}

func (s *State) adopt(version int) {
	if !s.Follows(version) {
		if !s.Follows(roster.FourthVersion) && version >= roster.FourthVersion && len(s.days) > 0 {
			s.sealEarlierRounds()
		}
		s.clusterVersion = version
		s.recall.Done = s.recall.Done || version >= roster.FourthVersion && len(s.vps) == 0
	}
}
