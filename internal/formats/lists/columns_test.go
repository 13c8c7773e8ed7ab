package lists

import (
	"fmt"
	"maps"
	"strings"
	"testing"
)

func TestOriginsTakeOnlyThePrefixsOwnLengthAndItsFirstOrigin(t *testing.T) {
	const right = "map[198.18.0.0/16:64501]"
	for text, want := range map[string]string{
		"network,length,max_length,asn\n198.18.0.0,16,24,64501":            right,
		"network,max_prefix_length,prefix_len,asn\n198.18.0.0,24,16,64501": right,
		"network,prefix_len,asn,path_length\n198.18.0.0,16,64501,3":        right,
		"block,asn,block_length\n198.18.0.0,64501,16":                      right,
		"network,ipv4_mask,ipv6_mask,asn\n198.18.0.0,16,,64501":            right,
		"prefix,asn\n198.18.0.0/16,64501\n198.18.0.0/16,64502":             right,
		"network,src_mask,dst_mask,asn\n198.18.0.0,16,24,64501":            "line 2: both",
		"network,asn,path_length\n198.18.0.0,64501,3":                      "line 2: cannot tell",
		"network,peers,asn\n198.18.0.0,3,64501":                            "line 2: cannot tell",
		"prefix,name,asn\n198.18.0.0/16,Studio, 54,64501":                  "line 2: the row has more cells",
		"prefix,name,asn,note\n198.18.0.0/16,Studio, 54,64501,":            "line 2: the row has more cells",
		"prefix,name,asn,a,b\n198.18.0.0/16,Studio, 54, Inc,64501,,":       "line 2: the row has more cells",
		"prefix,name,asn,note\n198.18.0.0/16,Bank, NA,64501,":              "line 2: the row has more cells",
		"prefix,name,asn,note\n198.18.0.0/16,\"Studio, 54\",64501,":        right,
		"prefix,name,asn,note\n198.18.0.0/16,Studio,64501,new,":            right,
		"prefix,asn,origin_asn\n198.18.0.0/16,64499,64501":                 right,
		"prefix,name,asn,peers\n198.18.0.0/16,Studio,64501,3":              right,
		"prefix,asn,max_length\n198.18.0.0/16,64501,24,":                   right,
	} {
		table, err := parseOrigins([]byte(text))
		if got := fmt.Sprint(maps.Collect(table.All()), err); !strings.Contains(got, want) {
			t.Errorf("%q: got %s, want %s", text, got, want)
		}
	}
}

func TestACommentTakesNoCellsWithIt(t *testing.T) {
	for text, refused := range map[string]bool{
		"address,customer,weight\n198.18.9.1,Shop # 5,100":       true,
		"address;customer;weight\n198.18.9.1;Shop # 5;100":       true,
		"address\tcustomer\tweight\n198.18.9.1\tShop # 5\t100":   true,
		"address,customer,site\n198.18.9.1,Shop # 5,\"Rome, I\"": true,
		"address,shop # in town,weight\n198.18.9.1,5,100":        true,
		"198.18.9.1,Shop # 5,ams\n198.18.9.2,Acme,fra":           true,
		"address,customer,weight\n198.18.9.1,Shop,1 # new, big":  false,
		"address,customer,weight\n198.18.9.1 # new, big":         false,
		"address,customer,weight\n198.18.9.1,Shop # new":         false,
	} {
		if _, err := parseDestinations([]byte(text)); (err != nil) != refused {
			t.Errorf("%q: %v", text, err)
		}
	}
}

func TestTrafficPassesOverNoColumnOfLengths(t *testing.T) {
	for _, header := range []string{"bgp_prefix,bgp_prefix_length", "block,block_len", "prefix,announced_prefix_len"} {
		if got, err := parseTraffic([]byte(header + ",bytes\n198.19.0.0,16,5")); !strings.Contains(fmt.Sprint(err), "prefix length") {
			t.Errorf("%s: got %v and %v", header, got, err)
		}
	}
}

func TestANameThatFellApartGivesNoWeight(t *testing.T) {
	for row, refused := range map[string]bool{"Studio, 54,100,": true, `"Studio, 54",100,`: false, "Studio,100,new,": false, "Studio,100,,": false} {
		text := []byte("prefix,name,weight,note\n198.18.9.0/24," + row)
		_, errList := parseDestinations(text)
		if _, errTraffic := parseTraffic(text); (errList != nil) != refused || (errTraffic != nil) != refused {
			t.Errorf("%s: as destinations %v, as traffic %v", row, errList, errTraffic)
		}
	}
}

func TestABlankCellAmongSpacesMovesNoOther(t *testing.T) {
	const head = "address      customer  weight\n198.18.0.1   Zürich    5\n"
	for row, refused := range map[string]bool{
		"198.19.0.1             900": true, `198.19.0.1   ""        900`: false, "198.19.0.1   Acme": false, "198.19.0.1 Acme": false, "2001:db8:1:2::1    Acme": false,
		`198.19.0.1   "A B C"   900`: false, `198.19.0.1             "9 0"`: true, "198.19.0.1   \"A Corp\"  9\n198.19.0.2   B         9": false,
	} {
		if _, err := parseDestinations([]byte(head + row)); (err != nil) != refused {
			t.Errorf("%s: %v", row, err)
		}
		if _, err := parseExclusions([]byte("198.18.0.1   legal  old\n198.19.0.1          new")); err != nil {
			t.Error("a note's column does not matter:", err)
		}
	}
}

func TestACommentWithACommaIsRefusedOnlyWhereACellMayBeLost(t *testing.T) {
	for text, refused := range map[string]bool{
		"198.18.7.0/24,abuse,old\n198.18.8.0/24,legal # asked for, ticket 5": false,
		"from,note,to\n198.19.10.0,Shop # 5,198.19.10.255":                   true,
		"198.19.7.7,abuse,\n198.19.8.0,Shop # 5,24":                          true,
		"address,who,length\n198.18.8.0,Shop # 5,24":                         true,
	} {
		if _, err := parseExclusions([]byte(text)); (err != nil) != refused {
			t.Errorf("%q: %v", text, err)
		}
	}
	if _, err := parseDestinations([]byte("Shops, banks, and others\naddress,customer\n198.18.9.1,Shop # new, big")); err != nil {
		t.Error(err)
	}
}

func TestANetworksNameIsReadUnderItsUsualHeadings(t *testing.T) {
	for _, name := range []string{"company", "Organisation", "Customer Name", "org_name", "ASName", "descr"} {
		got, err := parseNetworks([]byte("asn,relation,router_name," + name + "\n64505,customer,br1,Acme"))
		if err != nil || got[0].GetName() != "Acme" {
			t.Errorf("%s: got %v and %v", name, got, err)
		}
	}
}
