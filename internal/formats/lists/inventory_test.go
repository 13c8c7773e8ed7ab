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
