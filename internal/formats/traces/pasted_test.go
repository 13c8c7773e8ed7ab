package traces

import (
	"mime/quotedprintable"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"changewatch.dev/changewatch/internal/route"
)

const pastedStart = "traceroute from 192.0.2.1 to 203.0.113.9 (203.0.113.9), 30 hops max\n 1  198.51.100.1  1.0 ms\n"

func TestTextAroundATraceIsNoHop(t *testing.T) {
	for _, c := range [][2]string{
		{pastedStart + " 2  203.0.113.9  2.0 ms\n", "$ ping -c 10 203.0.113.9\n10 packets transmitted, 10 received, 0% packet loss, time 9012ms\n"},
		{pastedStart + " 2  * * *\n", "\nFrom home, 203.0.113.9 answers in 12 ms as usual.\n"},
		{pastedStart + " 2  * * *\n", "\n* From home, 203.0.113.9 answers in 12 ms\n"},
	} {
		want := readOne(t, c[0]).Trace.Route
		for _, text := range []string{c[0] + c[1], strings.ReplaceAll(c[0], " ", "\u00a0")} {
			if got := readOne(t, text).Trace.Route; !got.Equal(want) {
				t.Errorf("%q gives %v, want %v", text, got, want)
			}
		}
	}
}

func TestTracesFromAPipeKeepTheirOrderAndAreNotAhead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var last route.Time
		pipe := Source{Content: strings.NewReader(strings.Repeat(pastedStart, 8)), Saved: route.TimeOf(time.Now())}
		err := (&Reader{}).Read(t.Context(), pipe, func(r route.Record) error {
			if r.Trace.At <= last || r.Trace.At > route.TimeOf(time.Now()) {
				t.Errorf("a trace of %d follows one of %d, at %d", r.Trace.At, last, route.TimeOf(time.Now()))
			}
			last = r.Trace.At
			return nil
		})
		if err != nil || last == 0 {
			t.Errorf("the last trace is of %d, and the error %v", last, err)
		}
	})
}

func TestNotesInARowHideNoHop(t *testing.T) {
	for _, notes := range []string{"[*] '-4'", "(AS 65001)"} {
		if got := readOne(t, pastedStart+" 2  r (203.0.113.9) "+notes+"  1.1 ms\n").Trace.Route; got.Stop != route.Reached {
			t.Errorf("with %s the route is %v", notes, got)
		}
	}
}

func TestQuotedPrintableMailGivesTheSameRouteWhereverItBreaksALine(t *testing.T) {
	for length := 1; length < 80; length++ {
		for _, space := range []string{" ", "\u00a0"} {
			text := pastedStart + strings.ReplaceAll(" 2  "+strings.Repeat("r", length)+".example.net (203.0.113.9) <MPLS:L=2001,E=0,S=1,T=1>  2.0 ms \n", " ", space)
			var mail strings.Builder
			w := quotedprintable.NewWriter(&mail)
			if _, err := w.Write([]byte(text)); err != nil || w.Close() != nil {
				t.Fatal(err)
			}
			if got := readOne(t, mail.String()).Trace.Route; !got.Equal(readOne(t, text).Trace.Route) {
				t.Errorf("%q gives %v", mail.String(), got)
			}
		}
	}
}
