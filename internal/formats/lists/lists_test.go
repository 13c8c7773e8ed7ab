package lists

import (
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/seeded"
	"changewatch.dev/changewatch/internal/store/target"
)

func TestDestinationsAsPeopleSaveThem(t *testing.T) {
	const want = "[{192.0.2.1 map[customer:Acme #5 weight:2.5]} {2001:db8::1 map[weight:1]}]"
	for name, text := range map[string]string{
		"plain":       "address,customer,weight\n192.0.2.0/24,Acme #5,2.5\n2001:db8::1,,\n",
		"windows":     "\ufeffAddress,Customer,WEIGHT\r\n192.0.2.1,Acme #5,2.5\r\n2001:DB8:0::1\r\n,,\r\n",
		"old mac":     "address,customer,weight\r192.0.2.1,Acme #5,2.5\r2001:db8::/32",
		"semicolons":  "Targets, 2024;;\n;;\nCustomer;IP Address;Weight\nAcme #5;192.0.2.1;2,5\n;2001:db8::1;\n",
		"tabs":        "ip\tcustomer\tweight\n::ffff:192.0.2.1\tAcme #5\t2.5\n2001:db8::1\t\t\n",
		"quoted":      `"ip", "customer", "weight"` + "\n" + `"192.0.2.1", "Acme #5", "2.5"` + "\n" + `"2001:db8::1"`,
		"comments":    "# see 198.51.100.1\nip,customer,weight\n192.0.2.1,Acme #5,2.5 # big\n\n2001:db8::1#new, small\n",
		"joined":      "ip,customer,weight\n192.0.2.1,Old,1\n2001:db8::1\nip,customer,weight\n192.0.2.1,Acme #5,2.5\n",
		"# header":    "# Targets, by name, sorted\n#Customer,Weight,IP\nAcme #5,2.5,192.0.2.1\n,,2001:db8::1\n",
		"pasted":      "\u200baddress,customer,weight\n\u200e192.0.2.1\u00a0,Acme #5,2.5\n\ufeff2001:db8::1\n",
		"own heading": "host,customer,weight\n192.0.2.1,Acme #5,2.5\n2001:db8::1\n",
	} {
		rows, err := parseDestinations([]byte(text))
		var got []string
		for _, r := range target.Distinct(rows, &target.Warnings{}) {
			got = append(got, fmt.Sprintf("{%v %v}", r.First(), r.Labels))
		}
		if err != nil || fmt.Sprint(got) != want {
			t.Errorf("%s: %v, %v", name, got, err)
		}
	}
}

func TestExclusions(t *testing.T) {
	for text, want := range map[string]string{
		"192.0.2.77/24\n  2001:db8::1  \n::ffff:10.0.0.0/104":    "[192.0.2.0/24 2001:db8::1/128 10.0.0.0/8]",
		"; Block list\n; Expires: soon\n192.0.2.0/24 ; case 1":   "[192.0.2.0/24]",
		"Do not probe\n192.0.2.0/24   asked\n10.0.0.0/8":         "[192.0.2.0/24 10.0.0.0/8]",
		"; not 10.0.0.0/8\n0.0.0.0/0":                            "[0.0.0.0/0]",
		"note;prefix\n;10.0.0.0/8":                               "[10.0.0.0/8]",
		"# nothing yet\n":                                        "[]",
		"prefix,reason\n":                                        "[]",
		"\u200b192.0.2.0/24\n198.51.100.0/24":                    "[192.0.2.0/24 198.51.100.0/24]",
		"ticket,address,asked\n24,192.0.2.0,2024-01-05 12:30:00": "[192.0.2.0/32]",
		"address,length\n192.0.2.7,32\n192.0.2.0/24,24":          "[192.0.2.7/32 192.0.2.0/24]",
		"target,ip\nAcme,192.0.2.7\n# Old,192.0.2.8":             "[192.0.2.7/32]",
		"192.0.2.0/24 - asked on 5.1.2024":                       "[192.0.2.0/24]",
	} {
		if got, err := parseExclusions([]byte(text)); err != nil || fmt.Sprint(got) != want {
			t.Errorf("%.80q: %v, %v", text, got, err)
		}
	}
}

// A row that was dropped in silence would be a network probed against its owner's wish.
func TestNoRowIsDroppedInSilence(t *testing.T) {
	for text, want := range map[string]string{
		"192.0.2.256\n10.0.0.1":                             `line 1: "192.0.2.256" is not`,
		"192.0.2.0/33\n10.0.0.1":                            `line 1: "192.0.2.0/33" is not`,
		"192.0.2.*\n10.0.0.1":                               `line 1: "192.0.2.*" is not`,
		"10/8\n10.0.0.1":                                    `line 1: "10/8" is not`,
		"2001:db8:::1\n10.0.0.1":                            `line 1: "2001:db8:::1" is not`,
		"example.org\n10.0.0.1":                             `line 1: "example.org" is not`,
		"192.0.2.1-192.0.2.9\n10.0.0.1":                     `line 1: "192.0.2.1-192.0.2.9" is not`,
		"192.0.2.0 255.255.255.0":                           `line 1: "255.255.255.0" is a second address`,
		"ip,mask\n192.0.2.0,255.255.255.0":                  `line 2: "255.255.255.0" is a second address`,
		"address,prefix\n192.0.2.0,24":                      `line 2: "24" may be a prefix length`,
		"prefix,address\n24,192.0.2.7":                      `line 2: "24" may be a prefix length`,
		"address,Länge\n192.0.2.7,24.0":                     `line 2: "24.0" may be a prefix length`,
		"address,note,n\n192.0.2.0,x,24":                    `line 2: "24" may be a prefix length`,
		"address,hosts\n192.0.2.0,512":                      `line 2: "512" may be a prefix length`,
		"ripencc|NL|ipv4|192.0.2.0|256|20240105":            `line 1: "256" may be a prefix length`,
		"192.0.2.100,101,102":                               `line 1: "101" may be a prefix length`,
		"192.0.2.0 /24":                                     `line 1: "/24" may be the rest of a range`,
		"10.0.0.1\n198.51.100.0 / 24":                       `line 2: "/ 24" may be the rest of a range`,
		"2001:db8:: /32":                                    `line 1: "/32" may be the rest of a range`,
		"address\n192.0.2.10 - 50":                          `line 2: "- 50" may be the rest of a range`,
		"address\n192.0.2.10 - 192.0.2.50":                  `line 2: "192.0.2.50" is a second address`,
		"address\n192.0.2.0 netmask 0xffffff00":             `line 2: "0xffffff00" is a second address`,
		"customer,ip,ipv6\nAcme,192.0.2.0/24,2001:db8::/32": `line 2: "2001:db8::/32" is a second address`,
		"ip,note\n192.0.2.0/24,and 10.1/16 too":             `line 2: "and 10.1/16 too" is a second address`,
		"ip,note\n10.0.0.1,\"a\n10.0.0.2,b\"":               `line 2: "a\n10.0.0.2,b" is a second address`,
		"•192.0.2.0/24\n10.0.0.1":                           `line 1: "•192.0.2.0/24" is not`,
		"'2001:db8::/32'\n10.0.0.1":                         `line 1: "'2001:db8::/32'" is not`,
		"192[.]0[.]2[.]1\n10.0.0.1":                         `line 1: "192[.]0[.]2[.]1" is not`,
		"192.O.2.1\n10.0.0.1":                               `line 1: "192.O.2.1" is not`,
		"192,0,2,1\n10.0.0.1":                               `line 1: "192" is not`,
		"１９２．０．２．１\n10.0.0.1":                               `line 1: "１９２．０．２．１" is not`,
		"Block 192.0.2.0/24\nip,note\n10.0.0.1,x":           "line 2: ",
		"ticket,ip\n#1042,192.0.2.0/24\n7,10.0.0.0/8":       "line 2: this may be a row or a comment",
		"ip,note\n10.0.0.1," + strings.Repeat("x", maxLine): "line 2: a line may be",
		strings.Repeat("\n", maxLines) + "10.0.0.1":         "a list may have",
		"from,to\n192.0.2.0,192.0.2.9":                      `line 2: "192.0.2.9" is a second address`,
		"192.0.2.0,24":                                      `line 1: "24" may be a prefix length`,
		"10.0.0.1\n\n# c\nten":                              `line 4: "ten" is not`,
		"10.0.0.1,\"open\n10.0.0.2,x\n":                     "line 1: extraneous or missing",
		"ip,customer\n10.0.0.1,M\xfcller\n":                 "line 2: the text is not UTF-8",
		"\nhello world":                                     "line 2: the file has text, but no IP address",
	} {
		if got, err := parseExclusions([]byte(text)); got != nil || err == nil || !strings.HasPrefix(err.Error(), want) {
			t.Errorf("%.80q: %v, %v", text, got, err)
		}
	}
}

func TestBadDestinations(t *testing.T) {
	for text, want := range map[string]string{
		"ip;weight\n10.0.0.1;1,250":                           "two ways",
		"ip;weight\n10.0.0.1;1.250":                           "two ways",
		"ip,weight\nrouter1,2\n10.0.0.1,3":                    `line 2: "router1" is not`,
		"ip,weight\n10.0.0.1,NaN":                             "not a plain number",
		"ip,weight\n10.0.0.1,-1":                              "not a plain number",
		"0.0.0.0/0":                                           "can be traced to",
		"address,prefix\n192.0.2.0,24":                        "may be a prefix length",
		"customer,ip,ipv6\nAcme,192.0.2.1,2001:db8::1":        "is a second address",
		"ip,customer,weight\n192.0.2.1,Acme,2,5":              "more cells than the header",
		"ip,Customer,customer\n192.0.2.1,a,b":                 "two columns are headed",
		"ip,customer\n192.0.2.1," + strings.Repeat("x", 2000): "bytes long",
		"ff02::1": "can be traced to",
	} {
		if _, err := parseDestinations([]byte(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: %v", text, err)
		}
	}
}

func TestInventory(t *testing.T) {
	for text, length := range map[string]int{
		"192.0.2.1,core1.example.net,et-0/0/1,Paris Nord":                                                                               0,
		"#address,site,router,interface\n192.0.2.1/30,Paris Nord,core1.example.net,et-0/0/1":                                            30,
		"ip,netmask,router,port,site\n192.0.2.1,255.255.255.254,core1.example.net,et-0/0/1,Paris Nord":                                  31,
		"ip,Prefix Length,router,port,site\n192.0.2.1,29.0,core1.example.net,et-0/0/1,Paris Nord":                                       29,
		"Site;Device;Interface;IP\nParis Nord;core1.example.net;et-0/0/1;192.0.2.1/31\nParis Nord;core1.example.net;et-0/0/1;192.0.2.1": 31,
	} {
		want := []Interface{{addr("192.0.2.1"), "core1.example.net", "et-0/0/1", "Paris Nord", length}}
		if got, err := parseInventory([]byte(text)); !slices.Equal(got, want) {
			t.Errorf("%q: %v, %v", text, got, err)
		}
	}
	for text, want := range map[string]string{
		"192.0.2.1,a\n192.0.2.1,b":                "line 2: 192.0.2.1 is already listed",
		"192.0.2.1,31,core1":                      `line 1: "31" may be a prefix length`,
		"192.0.2.1 core1 et1 Paris Nord":          "line 1: cannot tell which column",
		"ip,router,ipv6\n192.0.2.1,a,2001:db8::1": `line 2: "2001:db8::1" is a second address`,
		"ip,owner\n192.0.2.1,a":                   "line 2: cannot tell which column",
	} {
		if _, err := parseInventory([]byte(text)); err == nil || !strings.HasPrefix(err.Error(), want) {
			t.Errorf("%q: %v", text, err)
		}
	}
}

// maxmindDatabase gives 128.0.0.0/1 to AS 64500: one node, a separator, one record, and the metadata.
const maxmindDatabase = "\x00\x00\x01\x00\x00\x11" + "\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00" +
	"\xe1\x58autonomous_system_number\xc2\xfb\xf4" + maxmindMarker +
	"\xe4\x4anode_count\xc1\x01\x4brecord_size\xa1\x18\x4aip_version\xa1\x04\x5bbinary_format_major_version\xa1\x02"

func TestOrigins(t *testing.T) {
	for name, text := range map[string]string{
		"CAIDA":       "192.0.0.0\t16\t1\n192.0.2.0\t24\t64500_64501\n",
		"CAIDA set":   "192.0.2.0\t24\t64500,64501\n",
		"pyasn":       "; IP-ASN32-DAT file\n; \n192.0.2.0/24\t64500\n192.0.0.0/16\t1\n",
		"AS first":    "% a comment\n64500\t192.0.2.0/24\n",
		"RIS, headed": "origin\tprefix\tpeers\n64500\t192.0.2.0/24\t350\n",
		"unannounced": "network,asn,as_name\n10.0.0.0/8,,\n10.0.0.0/9,NA,\n192.0.2.0/24,64500.0,Acme\n",
		"length last": "address,asn,length\n192.0.2.0,64500,24\n",
		"spaces":      "192.0.2.0/24   AS64500\n",
		"MaxMind CSV": "network,autonomous_system_number,autonomous_system_organization\n192.0.2.0/24,64500,\"Acme, Inc.\"\n",
		"MaxMind":     maxmindDatabase,
	} {
		table, err := parseOrigins([]byte(text))
		if err != nil || table.Of(addr("192.0.2.1")) != 64500 || table.Of(addr("10.0.0.1")) != 0 {
			t.Errorf("%s: AS %d, %v", name, table.Of(addr("192.0.2.1")), err)
		}
	}
	for _, text := range []string{"", "192.0.2.0/24\t4294967296", "192.0.2.0/24", "network,geoname_id\n192.0.2.0/24,7", maxmindMarker,
		"network,asn\n192.0.2.0/24,\"64,500\"", "192.0.2.0\t33\t64500", "64500\t192.0.2.0/24\t350",
		"192.0.2.0/24 3356 64500", "prefix,peers\n192.0.2.0/24,350", "address,asn\n192.0.2.0,24", "192.0.2.0\t192.0.2.255\t64500"} {
		if _, err := parseOrigins([]byte(text)); err == nil {
			t.Errorf("%q was accepted", text)
		}
	}
}

func addr(s string) route.Addr { return route.AddrOf(netip.MustParseAddr(s)) }

func TestRealRoutingTable(t *testing.T) {
	table, err := Origins("../../../../shared/data/topologies/prefix-to-as-20151101.dat.gz")
	if errors.Is(err, fs.ErrNotExist) {
		t.Skip("the third-party sample data is not here")
	}
	if err != nil || table.Len() != 633831 || table.Of(addr("8.8.8.8")) != 15169 {
		t.Errorf("%d prefixes, error %v", table.Len(), err)
	}
}

func TestErrorsNameTheFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "list.txt")
	if err := os.WriteFile(path, []byte("10.0.0.1\n10.0.0\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := Destinations(path); err == nil || !strings.HasPrefix(err.Error(), path+": line 2: ") {
		t.Error(err)
	}
}

func FuzzLists(f *testing.F) {
	for _, seed := range []string{"ip;weight;router\n10.0.0.0/8;2,5;a # b", "; x\n10.0.0.0\t8\t1_2", "::1 \"a b\""} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _ = parseInventory(data)
		_, _ = parseOrigins(data)
		entries, _ := parseExclusions(data)
		for _, e := range entries {
			if !e.IsValid() || e != e.Masked() {
				t.Fatalf("invalid exclusion %v", e)
			}
		}
		dests, _ := parseDestinations(data)
		for _, d := range dests {
			if !d.First().Answers() {
				t.Fatalf("invalid destination %v", d)
			}
		}
	})
}

// Whatever is put around a prefix, on whichever line, it is excluded or the list is refused.
func TestNoDressHidesAPrefix(t *testing.T) {
	seeded.Check(t, func(t *rapid.T) {
		prefix := rapid.SampledFrom([]string{"192.0.2.0/24", "2001:db8::/32", "192.0.2.7/32"}).Draw(t, "prefix")
		stray := rapid.StringOfN(rapid.RuneFrom([]rune(" \t,|\"'-*•xé(\u200b\u00a0")), 0, 3, -1)
		written := strings.Replace(prefix, "/", rapid.SampledFrom([]string{"/", " /", "/ ", ",", "\t", " ", ";"}).Draw(t, "slash"), 1)
		lines := []string{rapid.SampledFrom([]string{"", "address", "note,ip", "ip,note", "A title"}).Draw(t, "head"), "10.0.0.0/8"}
		lines = slices.Insert(lines, rapid.IntRange(0, 2).Draw(t, "line"), stray.Draw(t, "before")+written+stray.Draw(t, "after"))
		got, err := parseExclusions([]byte(strings.Join(lines, "\n")))
		if err == nil && !slices.Contains(got, netip.MustParsePrefix(prefix)) {
			t.Fatalf("%q gave %v", lines, got)
		}
	})
}

func TestEveryOriginOfAPrefixIsKept(t *testing.T) {
	table, err := parseOrigins([]byte("192.0.2.0\t24\t64530_64540,64520\n192.0.2.0\t24\t64550\n"))
	if got := fmt.Sprint(table.Of(addr("192.0.2.1")), table.Further(netip.MustParsePrefix("192.0.2.0/24"))); err != nil || got != "64530 [64520 64540 64550]" {
		t.Error(got, err)
	}
}
