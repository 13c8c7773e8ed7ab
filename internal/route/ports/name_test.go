package ports

import (
	"fmt"
	"strings"
	"testing"

	"changewatch.dev/changewatch/internal/route"
)

func TestAPortIsKnownInEveryMakersSpelling(t *testing.T) {
	// The names of one row are one port, and those of different rows are not.
	rows := []string{
		"Bundle-Ether7,BE7,bundle-e 7", "Bundle-POS7,BP7", "Port-channel7,Po7,PortChannel7", "Ethernet7,Et7,eth 7", "Eth-Trunk7",
		"GigabitEthernet7,Gi7,GE7,GigE7", "TenGigabitEthernet7,TenGigE7,Te7,Ten-GigabitEthernet7,XGE7,10GE7",
		"TwentyFiveGigE7,TwentyFiveGigabitEthernet7,Twe7,TF7,WGE7", "TwoHundredGigE7,TH7", "FortyGigE7,Fo7,FortyGigabitEthernet7",
		"FourHundredGigE7,FH7,Fou7", "HundredGigE7,Hu7,HGE7,100GE7", "Route-Aggregation7,RAGG7", "tunnel-te7,tt7", "tunnel-ip7,ti7",
		"Vlan-interface7,Vlanif7,Vl7", "Loopback7,Lo7", "xe-7", "BE70", "uplink",
	}
	for i, row := range rows {
		for j, other := range rows {
			for listed := range strings.SplitSeq(row, ",") {
				for said := range strings.SplitSeq(other, ",") {
					if (Port{Router: "br1", Name: listed}).Called("br1:"+said) != (i == j) {
						t.Errorf("%s is called %s: %t", listed, said, i != j)
					}
				}
			}
		}
	}
}

func TestANameMeansThePortThatItFitsBest(t *testing.T) {
	inv := Inventory{Ports: map[route.Addr]Port{}}
	for i, name := range []string{"BE7", "BE7.100", "BE8.100", "wan1", "wa1"} {
		addr, _ := route.ParseAddr(fmt.Sprint("192.0.2.", i))
		inv.Ports[addr] = Port{Router: "br1", Name: name}
	}
	for name, want := range map[string]string{
		"br1:Bundle-Ether7": "[192.0.2.0]", "br1 Bundle-Ether7.100": "[192.0.2.1]", "br1:Bundle-Ether8": "[192.0.2.2]",
		"br1:wa1": "[192.0.2.4]", "br1:Bundle-Ether7.200": "[]", "br11:BE7": "[]",
	} {
		if got := fmt.Sprint(inv.Own(name)); got != want {
			t.Errorf("%s is %s, want %s", name, got, want)
		}
	}
}
