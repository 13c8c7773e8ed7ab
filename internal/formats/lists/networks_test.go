package lists

import (
	"fmt"
	"strings"
	"testing"

	"changewatch.dev/changewatch/api"
)

func TestNetworksAreReadAsPeopleSaveThem(t *testing.T) {
	const both = "1 own  []; 2 transit Acme [192.0.2.1 2001:db8::1]; "
	for text, want := range map[string]string{
		"1,own\n2,transit,Acme,192.0.2.1 2001:db8::1\n": both,
		"\ufeffName;Role;AS Number;Address\r\n;Own;AS1;\r\n# two ports\r\nAcme;Upstream;AS2;192.0.2.1\r\n;transit;2;2001:db8::1": both,
		"Our neighbours,,\n,,\nasn,relation,AS name,address\n1,own\n2,transit,Acme,192.0.2.1/30 2001:db8::1/127\n":               both,
		"# relation,asn,address,name\nown,1\ntransit,2,192.0.2.1 2001:db8::1,Acme\n":                                             both,
		"Our neighbours\n": "line 1: the file has text",
		"1.0,own\n2.0,transit,Acme,192.0.2.1 2001:db8::1\n":                                                         both,
		"# asn,relation,name (optional),address (optional)\n1,own\n#3,peer\n2,transit,Acme,192.0.2.1 2001:db8::1\n": both,
		"# Format: asn,relation,name,address\n1,own\n2,transit,Acme,192.0.2.1 2001:db8::1\n":                        both,
		"ticket,asn,relation\n#1042,3,peer\n7,1,own\n":                                                              "line 2: this may be a row or a comment",
		"AS 64505,client,Acme\n1,own\n":                                                                             "line 1",
		"# id,relation,asn,name,address\n7,own,1\n8,transit,2,Acme,192.0.2.1 2001:db8::1\n":                         both,
		"x1,own\n2,peer\n":          "is not an AS number",
		"2,peer,x,192.0.2.0/30\n":   "is not an IP address",
		"1 own\n2 friend\n":         `line 2: the relation "friend"`,
		"1,own\n1,peer\n":           "line 2: AS1 is already listed",
		"1,own\n2,peer,192.0.2.1\n": "line 2: 192.0.2.1 is not in the column",
		"1,own\n2,peer,x,192.0.2\n": "line 2",
		"1,own\n4294967296,peer\n":  "is not an AS number",
	} {
		networks, err := parseNetworks([]byte(text))
		got := ""
		for _, n := range networks {
			got += fmt.Sprintf("%d %s %s %v; ", n.GetAsn(), api.Name(n.GetRelation()), n.GetName(), n.GetAddresses())
		}
		if got != want && !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%q: got %q, %v; want %q", text, got, err, want)
		}
	}
}

func FuzzNetworks(f *testing.F) {
	f.Add([]byte("asn,relation,name,address\n1,own\n2,peer,x,192.0.2.1\n"))
	f.Fuzz(func(t *testing.T, data []byte) {
		if networks, err := parseNetworks(data); err != nil && networks != nil {
			t.Error("a part of a bad table was taken")
		}
	})
}
