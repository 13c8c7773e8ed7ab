package lead

import (
	"net/netip"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/codec"
)

func TestAProberOnASlowLinkStartsUnderALongListOfExclusions(t *testing.T) {
	t.Run("10 Mbit", func(t *testing.T) { startOnALink(t, 10e6/8) })
	t.Run("the list outlasts a lease", func(t *testing.T) { startOnALink(t, 500e3/8) })
}

func startOnALink(t *testing.T, bytesASecond time.Duration) {
	const exclusions = 150_000
	c, p, change := newCluster(t), newCaller(1, "a"), &catalog.RuleChange{}
	for n := range exclusions {
		ip := netip.AddrFrom16([16]byte{0x3f, 0xff, 0, byte(n >> 16), byte(n >> 8), byte(n), 0, 1})
		change.Exclude = append(change.Exclude, netip.PrefixFrom(ip, 64))
	}
	c.catalog.Do(&catalog.Entry{Rules: change})
	for range 20 {
		reply := c.round(p.request(c))[0]
		data, err := codec.Marshal(reply)
		if err != nil {
			t.Fatal(err)
		}
		c.mono += time.Duration(len(data)) * time.Second / bytesASecond
		if p.accept(c, reply); p.MaySend(c.mono) && len(p.Policy().Excluded) != exclusions {
			t.Fatalf("it may send, knowing %d exclusions", len(p.Policy().Excluded))
		}
	}
	if !p.MaySend(c.mono) || len(p.orders(c)) == 0 {
		t.Error("it does not probe")
	}
}

func TestAPauseOrAnExclusionDoesNotWaitForALongList(t *testing.T) {
	c, p, change := newCluster(t), newCaller(1, "a"), &catalog.RuleChange{}
	for n := range byte(2 * fewExclusions) {
		change.Exclude = append(change.Exclude, netip.PrefixFrom(netip.AddrFrom4([4]byte{198, 19, n, 1}), 32))
	}
	c.catalog.Do(&catalog.Entry{Rules: change})
	p.orders(c)
	for i, change := range []*catalog.RuleChange{{Paused: new(true)}, {Paused: new(false)}, {Exclude: []netip.Prefix{netip.MustParsePrefix("192.0.2.0/24")}}} {
		c.catalog.Do(&catalog.Entry{Rules: change})
		if r := p.sync(c); r.Policy != nil && len(r.Policy.Excluded) > 0 || p.MaySend(c.mono) != (i == 1) || len(p.Policy().Excluded) != 2*fewExclusions {
			t.Fatalf("change %d came with the list, did not act, or lost the list", i)
		}
	}
	if p.sync(c); !p.MaySend(c.mono) || len(p.Policy().Excluded) != 2*fewExclusions+1 {
		t.Error("it does not go on under the new list")
	}
}
