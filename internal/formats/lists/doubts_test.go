package lists

import (
	"fmt"
	"testing"
)

func TestAnExclusionsCommentMayMentionAnAddress(t *testing.T) {
	const head = "prefix,reason,date\n198.18.7.0/24,abuse,2026-01-02\n"
	for row, taken := range map[string]bool{
		"198.18.8.0/24,legal # asked by their NOC, from 198.18.8.5": true,
		"198.18.8.0,Shop # 5,255.255.255.0":                         false,
		"198.18.8.0/24,Shop # 5,198.18.9.0/24":                      false,
	} {
		if _, err := parseExclusions([]byte(head + row)); (err == nil) != taken {
			t.Errorf("%q gave %v", row, err)
		}
	}
}

func TestAHashInsideACellIsRefusedInColumnsOfSpaces(t *testing.T) {
	const head = "address     who       length\n198.18.7.7  Acme      32\n"
	for row, taken := range map[string]bool{
		"198.18.8.0  Shop # 5  24":              false,
		"198.18.8.1 Shop # Old.  Ask":           true,
		"198.18.8.1  Shop  # Old.  Ask":         true,
		"198.18.8.1  Shop # asked on 24 May":    true,
		"198.18.8.1  Shop      32  # Old.  Ask": true,
	} {
		_, err := parseExclusions([]byte(head + row))
		_, errListed := parseDestinations([]byte(head + row))
		if (err == nil) != taken || (errListed == nil) != taken {
			t.Errorf("%q gave %v and %v", row, err, errListed)
		}
	}
}

func TestABlankCellIsRefusedBesideACellOfTwoWords(t *testing.T) {
	const head = "address     router  interface  site\n"
	const full, short = "198.18.0.1  core1   et-0/0/1   fra\n", "198.18.0.2  core2              New York\n"
	for rows, taken := range map[string]bool{full + short: false, short + full: false, "10.0.0.1 r1 et1 fra\n10.0.0.2    r2 et1 fra\n": true} {
		if got, err := parseInventory([]byte(head + rows)); (err == nil) != taken {
			t.Errorf("%q gave %v, %v", rows, got, err)
		}
	}
}

func TestAFailedFormulaNamesNoRouter(t *testing.T) {
	got, err := parseInventory([]byte("address,router,interface,site\n192.0.2.1,#N/A,#REF!,#N/A\n192.0.2.2,#5,et1,ams\n"))
	if err != nil || got[0].Router+got[0].Name+got[0].Site != "" || got[1].Router != "#5" {
		t.Errorf("got %v, %v", got, err)
	}
}

func TestAFailedFormulaIsNoLabel(t *testing.T) {
	got, err := parseDestinations([]byte("address,customer,site\n192.0.2.1,#N/A,ams\n192.0.2.2,\"#N/A Corp\",#REF!\n"))
	if err != nil || fmt.Sprint(got[0].Labels, got[1].Labels) != "map[site:ams] map[customer:#N/A Corp]" {
		t.Errorf("got %v, %v", got, err)
	}
}

func TestTrafficInSeveralUnitsIsRefused(t *testing.T) {
	for unit, taken := range map[string]bool{"Gbps": false, "KBps": false, "": false, "Kbps": true, "kbps": true, "Kbps\n198.19.3.0/24,0,": true} {
		if _, err := parseTraffic([]byte("prefix,traffic,unit\n198.19.2.0/24,900,Kbps\n198.19.1.0/24,2," + unit)); (err == nil) != taken {
			t.Errorf("%s gave %v", unit, err)
		}
	}
}
