package alert

import (
	"google.golang.org/protobuf/proto"

	"changewatch.dev/changewatch/api"
)

// MostPlanned bounds Planned, since the windows are written again with every change of any alert.
const MostPlanned = 2 << 20

// Planned returns the bytes of what operators have said in all windows, apart from their times.
func (s *State) Planned() (bytes int) {
	for _, w := range s.Windows {
		p := w.Plan.Is
		bytes += proto.Size(p) - proto.Size(&api.Window{Start: p.GetStart(), End: p.GetEnd(), EventIds: p.GetEventIds(), Aftermath: p.GetAftermath()})
	}
	return bytes
}
