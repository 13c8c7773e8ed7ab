package shard

import "changewatch.dev/changewatch/internal/replica/roster"

// Follows reports whether the log has reached a cluster version. Until then it must apply as the releases before that applied it,
// since their replicas may share it.
func (s *State) Follows(version int) bool {
	return max(s.clusterVersion, roster.FirstVersion) >= version
}

func (s *State) adopt(version int) {
	if !s.Follows(version) {
		s.clusterVersion = version
	}
}

// SetVersion readies an entry for the log. It drops what a planner could not know to be too new, since an empty shard has no version yet.
func (e *Entry) SetVersion(version int) {
	if e.Version = version; version >= roster.SecondVersion || e.Decisions == nil {
		return
	}
	for i := range e.Decisions.Events {
		e.Decisions.Events[i].Followed = nil
	}
}
