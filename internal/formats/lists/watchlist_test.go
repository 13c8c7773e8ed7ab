package lists

import (
	"strings"
	"testing"

	"changewatch.dev/changewatch/internal/server/wire"
)

var badWatchlists = map[string]string{
	"customer=acme,30s":                                          `line 1: "customer=acme" is no column`,
	"destinations,interval,interval":                             "is there twice",
	"destinations,interval\nacme,30s":                            "line 2: name the destinations by a label",
	"destinations,interval\ncustomer=,30s":                       "a label needs a name and a value",
	"destinations,interval\ncustomer=acme,30":                    `the interval "30" is not a time`,
	"destinations,interval\ncustomer=acme,-30s":                  "an interval is from 10s to 1h, not -30s",
	"destinations,interval\ncustomer=acme,2h":                    "an interval is from 10s to 1h",
	"destinations,interval\ncustomer=acme":                       "wrong number of fields",
	"destinations,interval\n" + strings.Repeat("a=b,1h\n", 1001): "1000 rows at most",
}

func TestABadWatchlistIsRefusedWithItsCause(t *testing.T) {
	for text, cause := range badWatchlists {
		if rows, err := parseWatchlist([]byte(text)); rows != nil || err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%.80q gives %d rows and %v, want %q", text, len(rows), err, cause)
		}
	}
}

func FuzzWatchlist(f *testing.F) {
	f.Add("\ufeffInterval, destinations\n# gold\n30s, \"customer=Acme, Inc.\"\n5m,2001:db8::/32\n")
	for text := range badWatchlists {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		rows, _ := parseWatchlist([]byte(text))
		for _, row := range rows {
			r, err := wire.ParseWatchlistRow(row)
			if again, _ := wire.ParseWatchlistRow(wire.WatchlistRow(r)); err != nil || again != r {
				t.Errorf("%v is read as %v (%v), and then as %v", row, r, err, again)
			}
		}
	})
}
