package feed

import (
	"net/netip"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/asn"
	"changewatch.dev/changewatch/internal/store/codec"
)

func TestEachRouterCountsOnceWhicheverServersItTalksTo(t *testing.T) {
	type router struct {
		servers []int
		origins []route.ASN
	}
	prefix := netip.MustParsePrefix("198.18.0.0/24")
	for name, routers := range map[string][]router{
		"most servers have another":  {{[]int{0, 1}, []route.ASN{5, 5, 5}}, {[]int{0, 2}, []route.ASN{5, 5, 5}}, {[]int{1, 2}, []route.ASN{4, 4, 4, 4}}},
		"every server has another":   {{[]int{0}, []route.ASN{5, 5}}, {[]int{1}, []route.ASN{5, 5}}, {[]int{0, 1, 2}, []route.ASN{4, 4, 4}}},
		"no server has two":          {{[]int{0}, []route.ASN{5, 5, 5}}, {[]int{1, 2}, []route.ASN{4, 4}}},
		"one server knows no rivals": {{[]int{0}, []route.ASN{4, 4}}, {[]int{1}, []route.ASN{4, 4}}, {[]int{0, 1}, []route.ASN{5, 5, 5}}, {[]int{2}, []route.ASN{5, 5}}},
	} {
		servers := []*Feeds{unplugged(), unplugged(), unplugged()}
		for i, r := range routers {
			for _, server := range r.servers {
				s := servers[server].newSession(netip.AddrFrom4([4]byte{192, 0, 2, byte(i)}))
				for n, origin := range r.origins {
					from := source{session: s, peer: peerKey{address: netip.AddrFrom4([4]byte{198, 51, 100, byte(n)})}}
					s.announced.update(time.Now(), from, []reading{{}}, asn.Ends{}, false)
					s.announced.put(view{source: from}, prefix, asn.Ends{Origin: origin}, false)
				}
			}
		}
		var tables []*asn.Table
		for _, f := range servers {
			tables = append(tables, must(f.Announced()))
		}
		all := must(Join(tables, func(disputed *asn.Table) (answers []*Rivals, err error) {
			for _, f := range servers {
				answer := new(Rivals)
				if err := codec.Unmarshal(must(codec.Marshal(must(f.Rivals(disputed)))), answer); err != nil {
					return nil, err
				}
				answers = append(answers, answer)
			}
			return answers, nil
		}))
		if got, _ := all.Get(prefix); got != 5 {
			t.Errorf("%s: got AS%d", name, got)
		}
	}
}
