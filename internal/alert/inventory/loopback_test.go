package inventory

import (
	"testing"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route"
)

func TestALinkThatIsKnownOnlyByALoopbackIsNotSure(t *testing.T) {
	for bits, sure := range map[int]bool{31: true, 32: false} {
		c := &api.Cause{Kind: api.CauseKind_CAUSE_KIND_LINK, Sure: true, Ends: []*api.Suspect{{Address: "192.0.2.1", RouterOnly: true}, {Address: "192.0.2.9"}}}
		var a Annotator
		a.Inventory.Bits = map[route.Addr]int{AddrOf(c.Ends[1]): bits}
		if a.Cause(c); c.GetSure() != sure {
			t.Errorf("with a far end of /%d, sure is %v", bits, c.GetSure())
		}
	}
}
