package feed

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"changewatch.dev/changewatch/api"
)

var interfaces = []*api.Interface{
	{Address: "192.0.2.0", Router: "core1.example.net", Name: "GigabitEthernet0/1"},
	{Address: "192.0.2.100", Router: "core1.example.net", Name: "GigabitEthernet0/10"},
	{Address: "192.0.2.16", Router: "core1.example.net", Name: "Gi0/2.100"},
	{Address: "192.0.2.20", Router: "core1.example.net", Name: "Gi0/2.200"},
	{Address: "192.0.2.24", Router: "core1.example.net", Name: "TenGigE0/1"},
	{Address: "198.51.100.1", Router: "core1.example.net", Name: "Loopback0"},
	{Address: "192.0.2.33", Router: "Edge2", Name: "xe-0/0/0.0"},
	{Address: "2001:db8::4", Router: "Edge2", Name: "xe-0/0/0.0"},
	{Address: "192.0.2.40", Router: "Edge2", Name: "et-0/0/1:2"},
	{Address: "192.0.2.44", Router: "Edge2", Name: "uplink"},
	{Address: "192.0.2.48", Router: "gw.ams", Name: "eth0"},
	{Address: "192.0.2.52", Router: "gw.fra", Name: "eth0"},
}

// All come from core1's loopback address, which may be relaying for another router.
var syslogs = map[string]string{
	"<187>52: *Mar  1 00:01:02.003: %LINK-3-UPDOWN: Interface GigabitEthernet0/1, changed state to down":                                         "192.0.2.0 192.0.2.1",
	"<189>53: core1: %LINEPROTO-5-UPDOWN: Line protocol on Interface GigabitEthernet0/2, changed state to up":                                    "192.0.2.16 192.0.2.17 192.0.2.20 192.0.2.21",
	"<189>54: %OSPF-5-ADJCHG: Process 1, Nbr 198.51.100.2 on Gi0/2.200 from FULL to DOWN, Neighbor Down: Dead timer expired":                     "192.0.2.20 192.0.2.21 198.51.100.2",
	"<189>55: %BGP-5-ADJCHANGE: neighbor 2001:DB8::9 Down BGP Notification sent":                                                                 "2001:db8::9",
	"<187>RP/0/RP0/CPU0:core1:Jan 5 10:00:00 UTC: ifmgr[1]: %PKT_INFRA-LINK-3-UPDOWN : Interface Te0/1, changed state to Down":                   "192.0.2.24 192.0.2.25",
	"<28>Jan  5 10:00:00 edge2.example.net mib2d[1]: SNMP_TRAP_LINK_DOWN: ifIndex 5, ifAdminStatus up(1), ifOperStatus down(2), ifName xe-0/0/0": "192.0.2.32 192.0.2.33 192.0.2.34 2001:db8::4 2001:db8::5",
	`<28>1 2027-01-05T10:00:00Z EDGE2 mib2d 1 SNMP_TRAP_LINK_UP [junos@2636.1 interface-name="et-0/0/1:2"]`:                                      "192.0.2.40 192.0.2.41",
	"<29>Jan  5 10:00:00 edge2 ospfd[1]: AdjChg: Nbr 198.51.100.2(default) on uplink:192.0.2.44: Full -> Deleted (KillNbr)":                      "192.0.2.44 192.0.2.45 198.51.100.2",
	"<6>Jan  5 10:00:00 gw.fra kernel: ixgbe 0000:01:00.0 eth0: NIC Link is Down":                                                                "192.0.2.52 192.0.2.53",
	"<6>Jan  5 10:00:00 192.0.2.48 kernel: eth0: Link is Up":                                                                                     "192.0.2.48 192.0.2.49",
	"<6>Jan  5 10:00:00 gw kernel: eth0: Link is Down":                                                                                           "unmatched",
	"<187>core1: %LINK-3-UPDOWN: Interface GigabitEthernet0/3, changed state to down":                                                            "unmatched",
	"<189>core1: %SYS-5-CONFIG_I: Configured from console by admin on vty0 (192.0.2.77), interface Gi0/1":                                        "ignored",
}

func TestSyslog(t *testing.T) {
	for message, want := range syslogs {
		f := unplugged()
		f.inventory.Store(newInventory(slices.Values(interfaces)))
		got := fmt.Sprint(f.hearSyslog(time.Now(), ip("198.51.100.1"), []byte(message)))
		if got == string(used) {
			got = describe(f.queue.take(time.Now(), batchSize))
		}
		if got != want {
			t.Errorf("%s:\n got %s\nwant %s", message, got, want)
		}
	}
}

func FuzzSyslog(f *testing.F) {
	for message := range syslogs {
		f.Add(message + "\n" + fmt.Sprint(len(message), " ", message))
	}
	inv := newInventory(slices.Values(interfaces))
	f.Fuzz(func(t *testing.T, stream string) {
		feeds := unplugged()
		feeds.inventory.Store(inv)
		_ = feeds.readSyslog(ip("198.51.100.1"), strings.NewReader(stream))
		for _, s := range feeds.queue.take(time.Now(), mostWaiting) {
			if !s.hop.Answers() {
				t.Errorf("got %+v", s)
			}
		}
	})
}
