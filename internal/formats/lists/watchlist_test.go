package lists

import (
	"strings"
	"testing"

	"changewatch.dev/changewatch/internal/server/wire"
)

var badWatchlists = map[string]string{
	"customer=acme,30s":                             `line 1: "customer=acme" is no column`,
	"destinations,interval,interval":                "is there twice",
	"destinations,interval\nacme,30s":               "line 2: name the destinations by a label",
	"destinations,interval\ncustomer=,30s":          "a label needs a name and a value",
	"destinations,interval\ncustomer=acme,30":       `the interval "30" is not a time`,
	"destinations,interval\ncustomer=acme,-30s":     "an interval is from 10s to 1h, not -30s",
	"destinations,interval\ncustomer=acme,2h":       "an interval is from 10s to 1h",
	"destinations,interval\na=b,":                   "a row needs an interval, a protocol or a size",
	"destinations,protocol\na=b,sctp":               `the protocol "sctp" is not icmp, udp or tcp`,
	"destinations,port\na=b,443":                    "a port needs the protocol udp or tcp",
	"destinations,protocol,port\na=b,tcp,0":         `the port "0" is not a number above zero`,
	"destinations,protocol,port\na=b,udp,65536":     "a port is from 1 to 65535, not 65536",
	"destinations,size\na=b,9000":                   "a size is from 64 to 1500 bytes, not 9000",
	"destinations,size\na=b,big":                    `the size "big" is not a number`,
	"destinations,protocol,size\na=b,tcp,1400":      "a size needs the protocol icmp or udp",
	"destinations,interval\ncustomer=acme":          "a row needs an interval",
	"destinations,interval\ncustomer=Acme,30s,Inc.": "more cells than the header's",
	"destination,interval\na=b,30s":                 `"destination" is no column`,
	"destination,interval":                          "no header of destinations",
	"acme,30s\ndestinations,interval":               `line 1: "acme" is no column`,
	"destinations,protocol,port\na=b,tcp,443.5":     `the port "443.5" is not a number`,
	"\n": "the file is empty",
	"destinations,interval\n" + strings.Repeat("a=b,1h\n", 1001): "1000 rows at most",
}

func TestABadWatchlistIsRefusedWithItsCause(t *testing.T) {
	for text, cause := range badWatchlists {
		if rows, err := parseWatchlist([]byte(text)); rows != nil || err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%.80q gives %d rows and %v, want %q", text, len(rows), err, cause)
		}
	}
}

func TestAWatchlistMayComeFromASpreadsheet(t *testing.T) {
	for _, text := range []string{
		"destinations;interval\ncustomer=bank;30s\n",
		"destinations\tinterval\ncustomer=bank\t30s\n",
		"destinations,interval,protocol,port,size\ncustomer=bank,30s\n,,,,\n  \n",
		"Destinations,Interval,Notes,\r\ncustomer=bank,30s,by contract,\r\n",
		"destinations,interval,notes\ncustomer=bank,30s,gold; ring first\n",
		"destinations,interval,notes\ncustomer=bank,30s,gold\tring first\n",
		"Watched destinations, by contract\n\ndestinations,interval\ncustomer=bank,30s\n",
		"sep=,\ndestinations,interval\ncustomer=bank,30s\n",
		"sep=;\ndestinations;interval;notes\ncustomer=bank;30s;gold, first\n",
		"destinations,interval,protocol,port\ncustomer=bank,30s,tcp,443.0\n",
		"destinations,interval\ncustomer=bank,30s\ndestinations,interval\n",
		"destinations,interval,protocol,port\ncustomer=bank,30s # gold, first\n",
	} {
		if rows, err := parseWatchlist([]byte(text)); err != nil || len(rows) != 1 || rows[0].GetInterval().GetSeconds() != 30 {
			t.Errorf("%q gives %v and %v", text, rows, err)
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
			if again, _ := wire.ParseWatchlistRow(wire.WatchlistRow(r)); err != nil || !again.Equal(r) {
				t.Errorf("%v is read as %v (%v), and then as %v", row, r, err, again)
			}
		}
	})
}
