package traces

import (
	"errors"
	"strings"
	"testing"
	"testing/synctest"

	"changewatch.dev/changewatch/internal/route"
)

// A destination answers at any TTL from its distance on, so a tool that meets it at once has not found that distance.
func TestAnArrivalAtTheFirstTTLTriedGivesNoDistance(t *testing.T) {
	for _, text := range []string{
		`{"report":{"mtr":{"src":"vp","dst":"203.0.113.9"},"hubs":[{"count":30,"host":"203.0.113.9"}]}}`,
		`{"type":"trace","src":"192.0.2.1","dst":"203.0.113.9","firsthop":30,"start":{"sec":1700000000},"hops":[{"addr":"203.0.113.9","probe_ttl":30}]}`,
		`{"type":"traceroute","prb_id":7,"dst_addr":"203.0.113.9","timestamp":1700000000,"result":[{"hop":30,"result":[{"from":"203.0.113.9","rtt":1}]}]}`,
		"traceroute to 203.0.113.9 (203.0.113.9), 30 hops max, 60 byte packets\n20  203.0.113.9  1.0 ms\n",
	} {
		var got []route.Route
		err := (&Reader{VP: "vp"}).Read(t.Context(), Source{Content: strings.NewReader(text), Saved: 1}, func(r route.Record) error {
			got = append(got, r.Trace.Route)
			return nil
		})
		if err != nil || len(got) != 1 || len(got[0].Hops) != 0 {
			t.Errorf("%s gives %v, and %v", text, got, err)
		}
	}
}

func TestLargeRecordsAreNotDecodedSideBySide(t *testing.T) { synctest.Test(t, readLargeRecords) }

func readLargeRecords(t *testing.T) {
	large := `{"padding":"` + strings.Repeat("x", maxObject*3/5) + `",` + atlasLine[1:] + "\n"
	var reader Reader
	enough := errors.New("enough")
	err := reader.Read(t.Context(), Source{Content: &endless{text: large}}, func(route.Record) error {
		synctest.Wait()
		// One is in hand and one waits for room. A third may have begun in the splitter's buffer.
		if ahead := reader.Bytes() - int64(reader.Traces*len(large)); ahead >= int64(3*len(large)) {
			t.Errorf("%d records of %d MiB are in memory", ahead/int64(len(large)), len(large)>>20)
		}
		if reader.Traces == 1 {
			return enough
		}
		return nil
	})
	if !errors.Is(err, enough) {
		t.Error(err)
	}
}
