package export

import (
	"fmt"
	"testing"

	"changewatch.dev/changewatch/internal/route"
)

func TestAClaimOfReachedNeedsTheDestinationOrAnAlias(t *testing.T) {
	const form = `{"changewatch":1,"vantage_point":"ams","destination":"203.0.113.1",%s
		"route":{"measured_at":"2024-01-01T00:00:00Z","stop":"reached",%s"hops":[{"address":"198.51.100.1"},{"address":"%s"}]}}`
	for text, want := range map[string]route.Stop{
		fmt.Sprintf(form, "", "", "203.0.113.1"):                  route.Reached,
		fmt.Sprintf(form, "", "", "198.51.100.2"):                 route.Gap,
		fmt.Sprintf(form, "", `"alias":true,`, "198.51.100.2"):    route.Reached,
		fmt.Sprintf(form, `"own_flow":true,`, "", "198.51.100.2"): route.Reached,
	} {
		for range 2 { // and once more as it is exported
			records, err := Decode([]byte(text))
			if err != nil || len(records) != 1 || records[0].Trace.Route.Stop != want {
				t.Fatalf("%s gave %v, %v; want %v", text, records, err, want)
			}
			text = string(traceBytes(t, JSONLines, records...))
		}
	}
}
