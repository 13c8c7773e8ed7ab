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
	{Address: "192.0.2.56", Router: "Edge2", Name: "BE7"},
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

const byUplink = "192.0.2.44 192.0.2.45"

// Each follows a header that names edge2.
var vendors = [][2]string{
	{"Bfd: %BFD-5-STATE_CHANGE: peer (vrf:default, ip:2001:db8:7::, intf:uplink, srcIp:0.0.0.0) changed state from Up to Down", byUplink + " 2001:db8:7::"},
	{"Bfd: %BFD-5-STATE_CHANGE: peer (ip:203.0.113.2, intf:et-0/0/1:2) changed state", "192.0.2.40 192.0.2.41 203.0.113.2"},
	{"Ospf: %OSPF-4-OSPF_ADJACENCY_TEARDOWN: NGB 203.0.113.2, interface 192.0.2.44 adjacency dropped", byUplink + " 203.0.113.2"},
	{"TMNX: 77 Base BGP-WARNING-bgpBackwardTransNotification-2039 [Peer 1: 203.0.113.2]: moved from higher state", "203.0.113.2"},
	{"TMNX: 78 Base BGP-MINOR-bgpEstablishedNotification-2038 [Peer 1: 203.0.113.2]", "203.0.113.2"},
	{"%%01IFNET/4/IF_STATE(l)[12]:Interface uplink has turned into DOWN state.", byUplink},
	{"%%01OSPF/3/NBR_CHG_DOWN(l)[1]:(ProcessId=1, NeighborAddress=203.0.113.2)", "203.0.113.2"},
	{"%%01OSPF/2/ospfNbrStateChange_clear(l):(NbrIpAddress=203.0.113.2, LocalIfIpAddress=192.0.2.44)", byUplink + " 203.0.113.2"},
	{"%%01ISIS/4/ADJ_CHANGE_LEVEL(l):(IsisProcessId=1, InterfaceName=uplink)", byUplink},
	{"rpd[1]: RPD_BGP_NEIGHBOR_STATE_CHANGED: BGP peer 203.0.113.2+179 (External AS 64501) changed state", "203.0.113.2"},
	{"swss#orchagent: :- updatePortOperStatus: Port uplink oper state set from up to down", byUplink},
	{"System: Interface ethernet 0/0/1:2, state down", "192.0.2.40 192.0.2.41"},
	{"bgpd[1]: neighbor 203.0.113.2:179: state change Established -> Idle", "203.0.113.2"},
	{"bird: ospf1: Neighbor 203.0.113.2 on uplink changed state from Full to Down", byUplink + " 203.0.113.2"},
	{"systemd-networkd[1]: uplink: Lost carrier", byUplink},
	{"bfdd[9]: [SW8F8-E0BQ3] state-change: [mhop:no peer:203.0.113.2 local:0.0.0.0 vrf:default ifname:uplink] up -> down reason:control-expired", byUplink + " 203.0.113.2"},
	{"bfdd[9]: state-change: [mhop:yes peer:2001:db8:7::1 vrf:default] init -> up", "2001:db8:7::1"},
	{"bfdd[9]: session-new: mhop:no peer:203.0.113.2 vrf:default ifname:uplink", "ignored"},
	{"bfdd[1]: BFDD_STATE_UP_TO_DOWN: BFD Session 203.0.113.2 (IFL 71) state Up -> Down LD/RD(16/16)", "203.0.113.2"},
	{"bfd[1]: %L2-BFD-6-SESSION_STATE_DOWN : BFD session to neighbor 203.0.113.2 on interface uplink has gone down", byUplink + " 203.0.113.2"},
	{"sr_bfd_mgr: bfd|1|1|00001|W: BFD: Session from 192.0.2.44:16385 to 203.0.113.2:16386 has transitioned to the DOWN state", byUplink + " 203.0.113.2"},
	{"swss#orchagent: :- doTask: BFD session state for default|default|203.0.113.2 changed from Up to Down", "203.0.113.2"},
	{"%%10BFD/5/BFD_CHANGE_FSM: Sess[192.0.2.44/203.0.113.2, LD/RD:513/514, SessType:Ctrl, LinkType:INET], Ver:1, Sta: UP->DOWN, Diag: 1", byUplink + " 203.0.113.2"},
	{"%%10BFD/5/BFD_CHANGE_FSM: Sess[2001:db8::4/2001:db8:7::1, LD/RD:513/514], Sta: DOWN->INIT", "2001:db8:7::1 2001:db8::4 2001:db8::5"},
	{"raslogd: [BFD-1002], 77, INFO, BFD Session DOWN for neighbor 203.0.113.2", "203.0.113.2"},
	{"sr_bfd_mgr: Session 192.0.2.44->203.0.113.2 is ADMIN_DOWN", byUplink + " 203.0.113.2"},
	{"bfdd[9]: BFD profile uplinks now applies to 203.0.113.2 on uplink", "ignored"},
	{"mgd[1]: UI_CMDLINE_READ_LINE: command 'show bfd session 203.0.113.2 | match down'", "ignored"},
	{"ifmgr[1]: %PKT_INFRA-LINK-3-UPDOWN : Interface Bundle-Ether7, changed state to Down", "192.0.2.56 192.0.2.57"},
	{"sshd[1]: Accepted publickey for admin from 203.0.113.2 port 4000 ssh2", "ignored"},
	{"mgd[1]: UI_CMDLINE_READ_LINE: command 'show interface uplink'", "ignored"},
	{"mgd[1]: UI_CMDLINE_READ_LINE: User 'noc', command 'show isis adjacency 203.0.113.2 '", "ignored"},
	{"Aaa: %ACCOUNTING-6-CMD: noc vty6 stop service=shell cmd=clear isis adjacency uplink <cr>", "ignored"},
	{"sudo: noc : TTY=pts/0 ; COMMAND=/sbin/ip link set uplink down", "ignored"},
	{"lldpd[1]: uplink is described as UPLINK-DOWNSTREAM", "ignored"},
	{"interface - - - \ufeffuplink link down", byUplink},
	{"snmpd[1]: linkDown: uplink", byUplink},
	{"%PARSER-5-CFGLOG_LOGGEDCMD: logged command:neighbor 203.0.113.2 shutdown", "ignored"},
}

func init() {
	for _, c := range vendors {
		syslogs["<165>Jan  5 10:00:00 edge2 "+c[0]] = c[1]
	}
	syslogs["<6>Jan  5 10:00:00 gw.fra.example.net kernel: eth0: Link is Down"] = "192.0.2.52 192.0.2.53"
	syslogs["<6>1 2027-01-05T10:00:00Z relay rsyslogd 1 - - <6>Jan  5 10:00:00 2027 edge2-re0 kernel: uplink: Link is Down"] = byUplink
}

func TestAMessageEndsInAnyTrailer(t *testing.T) {
	for _, trailer := range []string{"\n", "\r\n", "\x00", "\n\x00"} {
		if _, message, _ := splitSyslog([]byte("<6>news"+trailer), false); strings.TrimSpace(string(message)) != "<6>news" {
			t.Errorf("%q gives %q", trailer, message)
		}
	}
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

func TestARoutersFloodMutesNoOtherBehindItsRelay(t *testing.T) {
	f, now, relay := unplugged(), time.Now(), ip("198.51.100.77")
	f.inventory.Store(newInventory(slices.Values(interfaces)))
	last := used
	for n := range 2 * mostPerSpeaker {
		last = f.hearSyslog(now, relay, fmt.Appendf(nil, "<6>edge2 bgpd: neighbor 10.0.%d.%d down", n>>8, n&255))
	}
	if other := f.hearSyslog(now, relay, []byte("<6>gw.fra kernel: eth0: Link is Down")); last != flooded || other != used {
		t.Errorf("the flood is %s, and the other router's news %s", last, other)
	}
}
