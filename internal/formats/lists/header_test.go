package lists

import (
	"fmt"
	"strings"
	"testing"
)

func TestAHeaderIsNeitherShiftedNorDropped(t *testing.T) {
	for _, text := range []string{
		"IP Address  Customer\n192.0.2.2   globex\n192.0.2.1   acme\n",
		"Customer IP,Customer,,\n192.0.2.2,globex,,\n192.0.2.1,acme,,\n",
		"Host,Customer,Notes\n192.0.2.2,globex\n192.0.2.1,acme,new\n",
	} {
		got, err := parseDestinations([]byte(text))
		if err != nil || len(got) != 2 || got[0].Labels["customer"]+got[1].Labels["customer"] == "" {
			t.Errorf("%q gives %v, and %v", text, got, err)
		}
	}
	if got, err := parseDestinations([]byte("Address  Account Name  Site\n192.0.2.1  acme  fra\n")); err == nil {
		t.Errorf("a name of two words gives %v", got)
	}
	if got, err := parseInventory([]byte("IP Address  Router  Interface  Site\n192.0.2.1  core1  et-0  fra\n")); fmt.Sprint(got, err) != "[{192.0.2.1 core1 et-0 fra 0}] <nil>" {
		t.Errorf("the inventory is %v, and %v", got, err)
	}
}

func TestATitleWithCommasHidesNoLength(t *testing.T) {
	for _, rows := range []string{"203.0.113.0,24\n", "203.0.113.0,24\n198.51.100.0,25,by mail\n", "198.51.100.0,25,by mail\n"} {
		if got, err := parseExclusions([]byte("Do not probe, as of Jan 6, 2027\n" + rows)); err == nil {
			t.Errorf("a length in a column of its own gives %v", got)
		}
	}
}

func TestAHeaderIsKnownByAnyOfItsNames(t *testing.T) {
	if got, err := parseInventory([]byte("Loopback,Site,Router,Notes\n198.51.100.1,ams,core1\n")); fmt.Sprint(got, err) != "[{198.51.100.1 core1  ams 0}] <nil>" {
		t.Errorf("the inventory is %v, and %v", got, err)
	}
}

func TestAHeaderIsFoundAmongOtherLines(t *testing.T) {
	for _, text := range []string{
		"Circuit #\taddress\tcustomer\n1042\t192.0.2.1\tacme\n",
		"address\tcircuit\tcustomer\n192.0.2.1\t#\tacme\n",
		"#address\tcircuit\tcustomer\n192.0.2.1\t#\tacme\n",
		"ip,name,customer\n192.0.2.1,192.0.2.1-static.example.net.,acme\n",
		"Customer IP,Customer,Weight\nEurope,,\n192.0.2.1,acme,5\n",
		"IPAddress  Customer\n---------  --------\n192.0.2.1  acme\n",
		"Customers, January\n# address,customer\n192.0.2.1,acme\n",
		"# Customer IP,Customer\n192.0.2.1,acme\n",
		"# address,customer\n192.0.2.1,acme,\n",
		"address\t\tcustomer\n192.0.2.1\tunnamed\tacme\n",
	} {
		if got, err := parseDestinations([]byte(text)); err != nil || len(got) != 1 || got[0].Labels["customer"] != "acme" {
			t.Errorf("%q gives %v, and %v", text, got, err)
		}
	}
}

func TestColumnsThatAreLinedUpByEyeAreRefused(t *testing.T) {
	for _, row := range []string{"192.0.2.1\tacme\tfra\n", "192.0.2.1\tacme\t\tfra\n"} {
		if got, err := parseDestinations([]byte("address\t\tcustomer\tsite\n" + row)); err == nil {
			t.Errorf("%q gives %v", row, got)
		}
	}
}

func TestACommentNeitherReplacesAHeaderNorBecomesACell(t *testing.T) {
	for _, text := range []string{
		"# sorted by customer, weight\nHost,Customer\n192.0.2.1,acme\n",
		"# address,owner\nHost,Customer\n192.0.2.1,acme\n",
		"Host,Customer\n# Frankfurt, site\n192.0.2.1,acme\n",
		"Customer IP,Customer\n# old IP, do not use\n192.0.2.1,acme\n",
		"# address\tcustomer\n192.0.2.1\tacme\t#\tsince May\n",
		"address customer\n192.0.2.1 acme #\tsince May\n",
	} {
		if got, err := parseDestinations([]byte(text)); err != nil || len(got) != 1 || len(got[0].Labels) != 1 || got[0].Labels["customer"] != "acme" {
			t.Errorf("%q gives %v, and %v", text, got, err)
		}
	}
}

func TestAHashBeforeTheAddressDropsNoRow(t *testing.T) {
	for _, header := range []string{"", "#customer\tticket\tprefix\n", "customer\tticket\tprefix\n", "Do not probe\n"} {
		for _, cells := range []string{"Acme\t#", "Acme #5\t#", "Acme\tticket #", "Acme\t # "} {
			text := header + cells + "\t192.0.2.0/24\nGlobex\tx\t198.51.100.0/24\n"
			if got, err := parseExclusions([]byte(text)); len(got) != 2 {
				t.Errorf("%q gives %v, and %v", text, got, err)
			}
		}
	}
	for _, first := range []string{"Acme | # | 192.0.2.0/24", "Ticket # 5,192.0.2.0/24", "Acme # 2001:db8::/32"} {
		if got, err := parseExclusions([]byte(first + "\n198.51.100.0/24\n")); !strings.HasPrefix(fmt.Sprint(err), "line 1: this may be a row") {
			t.Errorf("%q gives %v, and %v", first, got, err)
		}
	}
}

func TestAColumnOfLengthsIsReadOrRefused(t *testing.T) {
	for _, name := range []string{"ipv4_prefixlen", "cidr", "prefix", "prefix_len"} {
		if got, err := parseInventory([]byte("hostname,ipv4_address," + name + "\ncore1,192.0.2.1,30\n")); err != nil || got[0].PrefixLength != 30 {
			t.Errorf("%s gives %v, and %v", name, got, err)
		}
	}
	if got, err := parseInventory([]byte("router,address,bits\ncore1,192.0.2.1,30\n")); err == nil {
		t.Errorf("what may be a length gives %v", got)
	}
	if got, err := parseTraffic([]byte("DST_NET,DST_MASK,PACKETS,BYTES\n198.18.0.0,16,1,900\n")); err == nil {
		t.Errorf("the traffic is %v", got)
	}
	if _, err := parseTraffic([]byte("198.18.0.1,16\n")); err != nil {
		t.Error(err)
	}
}

func TestAnOriginMayBeForOneAddress(t *testing.T) {
	got, err := parseOrigins([]byte("network,country,asn\n198.51.100.0/24,France,AS1\n203.0.113.1,France,AS2\n"))
	if got.Len() != 2 {
		t.Error(got.Len(), err)
	}
}

func TestAFailedFormulaIsNoComment(t *testing.T) {
	_, errExclusions := parseExclusions([]byte("prefix,note\n#N/A,abuse desk\n192.0.2.0/24,asked\n"))
	_, errDestinations := parseDestinations([]byte("192.0.2.1\n#REF!\n"))
	_, errNetworks := parseNetworks([]byte("1,own\n#DIV/0!,peer\n"))
	for i, err := range []error{errExclusions, errDestinations, errNetworks} {
		if err == nil || !strings.HasPrefix(err.Error(), `line 2: "#`) {
			t.Errorf("list %d: got %v", i, err)
		}
	}
}

func TestOnlyAColumnThatMayBeAPrefixLengthIsRefusedAsOne(t *testing.T) {
	ports, err := parseInventory([]byte("address,router,length_km,subnet_id,netmask,prefix_length\n192.0.2.1,a,24,7,,\n192.0.2.5,a,1,1,255.255.255.252,\n2001:db8::1,a,1,1,,127\n"))
	if err != nil || ports[0].PrefixLength != 0 || ports[1].PrefixLength != 30 || ports[2].PrefixLength != 127 {
		t.Errorf("the inventory is %v, %v", ports, err)
	}
	for text, refused := range map[string]bool{
		"address,bits\n192.0.2.1,24\n":                      false,
		"address,avg_packet_length,bytes\n192.0.2.1,28,9\n": false,
		"network,plen,bytes\n198.19.0.0,16,9\n":             true,
		"dst_net,dst_mask,bytes\n198.19.0.0,16,9\n":         true,
	} {
		if _, err := parseTraffic([]byte(text)); (err != nil) != refused {
			t.Errorf("%q: got %v", text, err)
		}
	}
}

func TestAnIPv4AddressWithAnIPv6LengthIsNoDestination(t *testing.T) {
	if _, err := parseDestinations([]byte("::ffff:192.0.2.1/64\n")); err == nil || !strings.Contains(err.Error(), "line 1") {
		t.Errorf("got %v", err)
	}
}

func TestAMappedAddressWithAnIPv4LengthIsNoExclusion(t *testing.T) {
	if _, err := parseExclusions([]byte("::ffff:198.18.0.0/24\n")); err == nil || !strings.Contains(err.Error(), "line 1") {
		t.Errorf("got %v", err)
	}
}
