package ports_test

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/ports"
)

// addr takes a bare number for a host of 192.0.2.0/24.
func addr(text string) route.Addr {
	if _, err := strconv.Atoi(text); err == nil {
		text = "192.0.2." + text
	}
	a, _ := route.ParseAddr(text)
	return a
}

// inventory reads words such as "core=1/30".
func inventory(rows string) ports.Inventory {
	inv := ports.Inventory{Ports: map[route.Addr]ports.Port{}, Bits: map[route.Addr]int{}}
	for row := range strings.FieldsSeq(rows) {
		router, rest, _ := strings.Cut(row, "=")
		host, bits, given := strings.Cut(rest, "/")
		if inv.Ports[addr(host)] = (ports.Port{Router: router}); given {
			inv.Bits[addr(host)], _ = strconv.Atoi(bits)
		}
	}
	return inv
}

func TestThePrefixLengthOrTheNeighboursNarrowDownAFarEnd(t *testing.T) {
	for rows, want := range map[string]string{
		"a=1":         "[192.0.2.0 192.0.2.2] false",
		"a=1/30":      "[192.0.2.2] true",
		"a=1/31":      "[192.0.2.0] true",
		"a=1/32":      "[] true",
		"a=1/24":      "[] false",
		"a=1 b=0":     "[192.0.2.0] false",
		"a=1 b=2 c=3": "[192.0.2.0] false",
		"a=1 A=2":     "[192.0.2.0] false",
	} {
		if got := fmt.Sprint(inventory(rows).Across(addr("1"))); got != want {
			t.Errorf("%s: got %s, want %s", rows, got, want)
		}
	}
}

func TestAnExitIsOnTheRouterThatTheProbeCameFrom(t *testing.T) {
	inv := inventory("a=1 a=9 b=13 c=17/31")
	for _, c := range [][3]string{{"9", "2", "1"}, {"*", "2", "1"}, {"99", "2", "1"}, {"13", "2", "*"}, {"*", "18", "*"}, {"*", "16", "17"}} {
		if got, _ := inv.Exit(addr(c[0]), addr(c[1])); got != addr(c[2]) {
			t.Errorf("from %s to %s: got %v, want %s", c[0], c[1], got, c[2])
		}
	}
}

func TestOnlyTheEndsOfOneSubnetFaceEachOther(t *testing.T) {
	inv := inventory("a=130/25")
	for pair, want := range map[[2]string]bool{
		{"0", "1"}: true, {"5", "6"}: true, {"2001:db8::1", "2001:db8::2"}: true, {"130", "200"}: true,
		{"4", "7"}: false, {"3", "4"}: false, {"2001:db8::1", "2001:db8:0:1::2"}: false, {"1", "::1"}: false,
	} {
		if inv.Facing(addr(pair[0]), addr(pair[1])) != want {
			t.Errorf("%v: facing is %v", pair, !want)
		}
	}
}

func TestTheLinksBetweenTwoRouters(t *testing.T) {
	for rows, want := range map[string]string{
		"a=1 b=2 a=5 b=9":                           "[192.0.2.1 192.0.2.2]",
		"a=1/24 a=2/24 b=7/24 b=8/24":               "[192.0.2.1 192.0.2.2 192.0.2.7 192.0.2.8]",
		"a=3fff::a b=3fff::f0":                      "[3fff::a 3fff::f0]",
		"a=3fff::2 b=3fff::3 a=3fff::10 b=3fff::20": "[3fff::2 3fff::3]",
	} {
		inv, of := inventory(rows), map[string][]route.Addr{}
		for a, port := range inv.Ports {
			of[port.Router] = append(of[port.Router], a)
		}
		if got := fmt.Sprint(slices.SortedFunc(slices.Values(inv.EndsBetween(of["a"], of["b"])), route.Addr.Compare)); got != want {
			t.Errorf("%s: got %s, want %s", rows, got, want)
		}
	}
}

func TestAPortWithAnAddressIsThatAlone(t *testing.T) {
	inv := ports.Inventory{Ports: map[route.Addr]ports.Port{
		addr("1"): {Router: "br1", Name: "et1"}, addr("2"): {Router: "br1", Name: "et1.100"}, addr("3"): {Router: "br1", Name: "et2.100"},
	}}
	if got := fmt.Sprint(inv.Own("br1:et1"), inv.Own("br1:et2")); got != "[192.0.2.1] [192.0.2.3]" {
		t.Error(got)
	}
}
