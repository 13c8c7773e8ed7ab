package lists

import "testing"

func TestAnInterfaceIsNamedAsSNMPExportsHaveIt(t *testing.T) {
	for _, table := range []string{
		"address,router,ifDescr\n192.0.2.1,br1,et1\n",
		"address,router,Port Name\n192.0.2.1,br1,et1\n",
		"address,router,ifDescr,ifName\n192.0.2.1,br1,Ethernet1,et1\n",
	} {
		if got, err := parseInventory([]byte(table)); err != nil || got[0].Name != "et1" {
			t.Errorf("%q gave %v, %v", table, got, err)
		}
	}
}

func TestAUnitColumnNamesTheSubInterface(t *testing.T) {
	for row, want := range map[string]string{"et1,100": "et1.100", "et1,0": "et1.0", "et1.100,100": "et1.100", "et1,": "et1", "et1,Sales": "et1", ",100": ""} {
		if got, err := parseInventory([]byte("address,router,interface,Unit\n192.0.2.1,br1," + row)); err != nil || got[0].Name != want {
			t.Errorf("%q gave %v, %v", row, got, err)
		}
	}
}

func TestAnInventorysColumnsAreFoundUnderTheirUsualNames(t *testing.T) {
	for table, want := range map[string]string{
		"address,Local Device,Remote Interface,Local Interface,Site Code\n192.0.2.1,br1,et9,et1,ams": "br1 et1 ams",
		"address,router,Remote Interface,Peer Site\n192.0.2.1,br1,et9,fra":                           "br1  ",
		"address,router,Port Number,slot,unit\n192.0.2.1,br1,3,2,100":                                "br1 2/3.100 ",
		"address,router,FPC,PIC,port\n192.0.2.1,br1,1,2,3":                                           "br1 1/2/3 ",
		"address,router,slot,port\n192.0.2.1,br1,2,2/3":                                              "br1 2/3 ",
		"address,router,slot,port\n192.0.2.1,br1,2,BE7":                                              "br1 BE7 ",
		"address,router,slot,port\n192.0.2.1,br1,,3":                                                 "br1 3 ",
	} {
		if got, err := parseInventory([]byte(table)); err != nil || got[0].Router+" "+got[0].Name+" "+got[0].Site != want {
			t.Errorf("%q gave %v, %v", table, got, err)
		}
	}
}

func TestAnAddressThatEveryPortMayHaveCostsNoInventory(t *testing.T) {
	got, err := parseInventory([]byte("address,router,interface\nfe80::1/64,a,et1\n192.0.2.1,a,et1\nfe80::1/64,b,et1\nfe80::2,b,et2\nfe80::2,b,et2\nfe80::1,a,et1\n"))
	if err != nil || len(got) != 2 || got[0].Addr.String() != "192.0.2.1" || got[1].Addr.String() != "fe80::2" {
		t.Errorf("got %v, %v", got, err)
	}
}
