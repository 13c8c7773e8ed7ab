package traces

import (
	"fmt"
	"maps"
	"regexp"
	"strings"
	"testing"

	"changewatch.dev/changewatch/internal/route"
)

var printedTraces = map[string]struct{ text, want string }{
	"Linux": {`[root@box ~]# traceroute -e -A example.org
traceroute to example.org (192.0.2.9), 30 hops max, 60 byte packets
 1  _gateway (10.0.0.1) [*]  0.412 ms  0.300 ms  0.388 ms
 2  * * *
 3  * a.example.net (10.0.0.3) [AS64500/AS64501] <MPLS:L=16,E=0,S=0,T=1/L=17,E=0,S=1,T=1>  2.0 ms  3.0 ms
 4  10.0.0.44 (10.0.0.44)  9.0 ms b.example.net (10.0.0.4)  4.0 ms  5.0 ms
 5  example.org (192.0.2.9)  5.0 ms * *
[root@box ~]# ping example.org
64 bytes from 192.0.2.9: icmp_seq=1 ttl=57 time=12.3 ms
rtt min/avg/max/mdev = 12.3/12.3/12.3/0.0 ms`,
		"10.0.0.1 300µs, *, 10.0.0.3 2ms [16 17], 10.0.0.4 4ms [10.0.0.44], 192.0.2.9 5ms, reached 0"},
	"quoted in a mail": {"> traceroute to 192.0.2.9 (192.0.2.9), 30 hops max\r\n>  1  10.0.0.1  1.0 ms\r\n>\r\n>  2  192.0.2.9  2.0 ms\r\n",
		"10.0.0.1 1ms, 192.0.2.9 2ms, reached 0"},
	"refused": {"traceroute to 192.0.2.9 (192.0.2.9)\n 1  10.0.0.1  1.0 ms\n 2  10.0.0.1  2.0 ms !X *", "10.0.0.1 1ms, 10.0.0.1 2ms, unreachable 13"},
	"dummies": {"traceroute to 192.0.2.9 (192.0.2.9)\n 1  192.0.0.8  1.0 ms\n 2  10.0.0.2  2.0 ms\n 3  192.0.0.8  1.0 ms\n 4  10.0.0.4  2.0 ms\n 5  192.0.0.8  1.0 ms",
		"192.0.0.8 1ms, 10.0.0.2 2ms, 192.0.0.8 1ms, 10.0.0.4 2ms, 192.0.0.8 1ms, gap 0"},
	"by the host":  {"traceroute to 192.0.2.9 (192.0.2.9)\n 1  192.0.2.9  1.0 ms !<10>", "192.0.2.9 1ms, unreachable 10"},
	"IPv6 refused": {"traceroute to 2001:db8::9 (2001:db8::9), 30 hops max\n 1  fe80::1%eth0  1.0 ms\n 2  ::ffff:10.0.0.2  2.0 ms !H", "fe80::1 1ms, 10.0.0.2 2ms, unreachable 3"},
	"cut short":    {"traceroute to 192.0.2.9 (192.0.2.9), 30 hops max\n 1  10.0.0.1  1.0 ms\n 2  *^C", "10.0.0.1 1ms, gap 0"},
	"at its limit": {"traceroute to 192.0.2.9 (192.0.2.9), 2 hops max\n 2  10.0.0.2  1.0 ms", "*, 10.0.0.2 1ms, too_long 0"},
	"inetutils":    {"traceroute to example.org (192.0.2.9), 64 hops max\n  1   10.0.0.1  1,5ms  2,0ms\n  2   192.0.2.9  2.0ms", "10.0.0.1 1.5ms, 192.0.2.9 2ms, reached 0"},
	"BSD, verbose": {"traceroute to 192.0.2.9 (192.0.2.9)\n 1  a.example.net (10.0.0.1) 36 bytes to 10.0.0.50  1.0 ms  2.0 ms\n 2  192.0.2.9 48 bytes of data to 10.0.0.50  2.0 ms",
		"10.0.0.1 1ms, 192.0.2.9 2ms, reached 0"},
	"names last": {"traceroute to 192.0.2.9 (192.0.2.9)\n 1  10.0.0.1 (_gateway)  1.0ms\n 2  10.0.0.2 (b.example.net)  2.0ms\n 3  192.0.2.9 <c.example.net>  3.0 ms",
		"10.0.0.1 1ms, 10.0.0.2 2ms, 192.0.2.9 3ms, reached 0"},
	"VRP": {" traceroute to  192.0.2.9(192.0.2.9), max hops: 2 ,packet length: 40,press CTRL_C to break\n 1 10.0.0.1 3 ms  1 ms\n 2 b.example.net(10.0.0.2) 2 ms",
		"10.0.0.1 1ms, 10.0.0.2 2ms, too_long 0"},
	"NX-OS": {"traceroute to 192.0.2.9 (192.0.2.9)\n 1  10.0.0.1 (10.0.0.1) (AS 1.10)  1 ms\n      [Label=16 E=0 TTL=1 S=0, Label=17 E=0 TTL=1 S=1]\n 2  192.0.2.9 (192.0.2.9)  2 ms",
		"10.0.0.1 1ms [16 17], 192.0.2.9 2ms, reached 0"},
	"IOS, balanced": {"Tracing the route to 192.0.2.9\n 1 10.0.0.11 [MPLS: Label 16 Exp 0] 1 msec\n   10.0.0.1 [MPLS: Label 17 Exp 0] 3 msec 2 msec",
		"10.0.0.1 2ms [17] [10.0.0.11], gap 0"},
	"German": {"Routenverfolgung zu example.org [192.0.2.9]\r\n\x81ber maximal 30 Hops:\r\n\r\n  1  *  *  *  Zeit\x81berschreitung der Anforderung.\r\n  2  2 ms  2 ms  2 ms  192.0.2.9\r\n",
		"*, 192.0.2.9 2ms, reached 0"},
	"odd name": {"Tracing route to 192.0.2.9\n  1  1 ms  1 ms  1 ms  2.0.0.10 [10.0.0.2]", "10.0.0.2 1ms, gap 0"},
	"web page": {"traceroute to 192.0.2.9\n 1  \u200e192.0.\u200b2.9  1.0 ms", "192.0.2.9 1ms, reached 0"},
	"French":   {"D\x82termination de l'itin\x82raire vers 192.0.2.9 avec un maximum de 30 sauts.\n  1  <1 ms  2 ms  2 ms  192.0.2.9", "192.0.2.9 1ms, reached 0"},
	"Russian":  {"Трассировка маршрута к example.org [192.0.2.9]\n  1  <1 мс  <1 мс  <1 мс  192.0.2.9", "192.0.2.9 1ms, reached 0"},
	"coloured": {"\x1b[?2004ltraceroute to 192.0.2.9\n 1  \x1b[1;32m192.0.2.9\x1b[0m  1.0 ms", "192.0.2.9 1ms, reached 0"},
	"old Mac":  {"traceroute to 192.0.2.9 (192.0.2.9)\r 1  10.0.0.1  1.0 ms\r 2  192.0.2.9  2.0 ms\r", "10.0.0.1 1ms, 192.0.2.9 2ms, reached 0"},
	"Junos": {`{master}
traceroute to 192.0.2.9 (192.0.2.9) from 10.0.0.7, 30 hops max, 52 byte packets
 1  10.0.0.1 (10.0.0.1)  1.000 ms  2.000 ms
     MPLS Label=16 CoS=0 TTL=1 S=0
     MPLS Label=17 CoS=0 TTL=1 S=1
 2  10.0.0.22 (10.0.0.22)  2.000 ms
    b.example.net (10.0.0.2)  3.000 ms  4.000 ms
 3  192.0.2.9 (192.0.2.9)  3.000 ms !`, "10.0.0.1 1ms [16 17], 10.0.0.2 3ms [10.0.0.22], 192.0.2.9 3ms, reached 0"},
	"wrapped by a mail": {`> traceroute to 192.0.2.9 (192.0.2.9), 30 hops max
>  1  10.0.0.1  1 ms
>  2  b.example.net
> (10.0.0.2)  2 ms
>  3  c.example.net (10.0.0.3)
> 3 ms
>  4  4 ms  4 ms  4 ms  d.example.net
> [10.0.0.4]
>  5  10.0.0.5  5 ms
> 9 ms  9 ms
>  6  192.0.2.9  6 ms`, "10.0.0.1 1ms, 10.0.0.2 2ms, 10.0.0.3 3ms, 10.0.0.4 4ms, 10.0.0.5 5ms, 192.0.2.9 6ms, reached 0"},
	"with a sentence under a row that has no address": {`Tracing route to 192.0.2.9
  1     1 ms     1 ms     1 ms  10.0.0.1
  2     2 ms     2 ms     2 ms  b.example.net
We think that 10.9.9.9 is at fault.
  3     3 ms     3 ms     3 ms  192.0.2.9`, "10.0.0.1 1ms, *, 192.0.2.9 3ms, reached 0"},
	"with a row that cannot be read": {`traceroute to 192.0.2.9 (192.0.2.9)
 1  10.0.0.1  1 ms
 2  (left out)
 3  192.0.2.9  3 ms`, "10.0.0.1 1ms, *, 192.0.2.9 3ms, reached 0"},
	"with a remark in between": {`> traceroute to 192.0.2.9 (192.0.2.9)
>  1  10.0.0.1  1 ms
That one is ours.
>  2  192.0.2.9  2 ms`, "10.0.0.1 1ms, 192.0.2.9 2ms, reached 0"},
	"answered with other rows": {`> traceroute to 192.0.2.9 (192.0.2.9)
>  1  10.0.0.1  1 ms
 2  192.0.2.9  2 ms`, "10.0.0.1 1ms, gap 0"},
	"followed by other rows": {`traceroute to 192.0.2.9 (192.0.2.9)
 1  10.0.0.1  1 ms
From our side it ends:
 7  192.0.2.9  2 ms`, "10.0.0.1 1ms, gap 0"},
	"IOS": {`Type escape sequence to abort.
Tracing the route to example.org (192.0.2.9)
VRF info: (vrf in name/id, vrf out name/id)
  1 10.0.0.1 [AS 64500] [MPLS: Labels 16/17 Exp 0] 4 msec 1 msec *
  2 10.0.0.2 !H  *  !H`, "10.0.0.1 1ms [16 17], 10.0.0.2, unreachable 1"},
	"Windows": {`C:\>tracert example.org

Tracing route to example.org [192.0.2.9]
over a maximum of 30 hops:

  1    <1 ms    <1 ms     2 ms  10.0.0.1
  2     *        *        *     Request timed out.
  3     3 ms     *        4 ms  c.example.net [10.0.0.3]
  4  c.example.net [10.0.0.3]  reports: Destination host unreachable.

Trace complete.`, "10.0.0.1 1ms, *, 10.0.0.3 3ms, 10.0.0.3, unreachable 1"},
}

// described gives the one trace of a text, or what went wrong.
func described(t *testing.T, text string) string {
	var records []route.Record
	err := (&Reader{VP: "vp"}).Read(t.Context(), Source{"file", strings.NewReader(text), 1234}, collect(&records))
	if err != nil || len(records) != 1 {
		return fmt.Sprintf("%d records, error %v", len(records), err)
	}
	got, trace := "", records[0].Trace
	for i, hop := range trace.Route.Hops {
		d := trace.Details[i]
		got += strings.NewReplacer(" 0s", "", " []", "").Replace(fmt.Sprint(hop, " ", d.RTT, " ", d.Labels, " ", d.Others)) + ", "
	}
	return got + fmt.Sprint(trace.Route.Stop, " ", trace.Route.Code)
}

func TestPrintedTraces(t *testing.T) {
	for name, c := range printedTraces {
		if got := described(t, c.text); got != c.want {
			t.Errorf("%s:\n got %s\nwant %s", name, got, c.want)
		}
	}
}

func TestARowMayBeWrappedAtAnySpace(t *testing.T) {
	rows := regexp.MustCompile(`(?m)^ *\d+( +[^\r\n]*)`)
	for name, c := range printedTraces {
		for _, row := range rows.FindAllStringSubmatchIndex(c.text, -1) {
			for i := row[2]; i < row[3]; i++ {
				if c.text[i] != ' ' {
					continue
				}
				if got := described(t, c.text[:i]+"\n"+c.text[i+1:]); got != c.want {
					t.Errorf("%s, wrapped after %q:\n got %s\nwant %s", name, c.text[row[0]:i], got, c.want)
				}
			}
		}
	}
}

func TestARowWhoseAddressIsNotReadIsRefused(t *testing.T) {
	for _, row := range []string{
		"2  10.0.0.2",
		"2  10.0.0.2:  2 ms",
		"2  *10.0.0.2*  2 ms",
		"2  10.0.0.2<http://10.0.0.2>  2 ms",
		"2  * b.example.net (10.0.0.2)",
		"2  10.0.0.2 via 10.0.0.50  2 ms",
		"2  10.0.0.2 [MPLS: Label",
		"2  10.0.0.2  meldet: Zielhost nicht erreichbar.",
		"2  2 \xac\xe1  2 \xac\xe1  10.0.0.2",
	} {
		got := described(t, "traceroute to 192.0.2.9\n1  10.0.0.1  1 ms\n"+row+"\n3  192.0.2.9  3 ms\n")
		if !strings.HasPrefix(got, "0 records, error file: line 3, column 1: cannot tell whether 10.0.0.2 is") {
			t.Errorf("%q gives %s", row, got)
		}
	}
}

func TestPrintedTracesFollowOneAnother(t *testing.T) {
	const rows = " 1  10.0.0.1  1.0 ms\n 2  192.0.2.9  2.0 ms\n"
	const whole = "traceroute from 10.0.0.7 to 192.0.2.9\n" + rows
	records, reader, err := read(strings.NewReader(rows + whole + rows + whole + "traceroute to 192.0.2.9 (192.0.2.9)\n" + rows))
	if err != nil || len(records) != 2 || !maps.Equal(reader.Skipped, map[Reason]int{NoDestination: 2, NoSource: 1}) {
		t.Fatalf("%d records, skipped %v, error %v", len(records), reader.Skipped, err)
	}
	if a, b := records[0], records[1]; a.VP != "10.0.0.7" || a.Trace.At >= b.Trace.At || !a.Trace.Route.Equal(b.Trace.Route) {
		t.Errorf("got %+v and %+v", a, b)
	}
}
