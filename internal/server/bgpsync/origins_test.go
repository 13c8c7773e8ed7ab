package bgpsync

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/asn"
	"changewatch.dev/changewatch/internal/server/query"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/target"
)

func (h *host) wantOrigin(tail string, want route.ASN) {
	h.t.Helper()
	if got := h.cat.Origins().Of(addr(tail)); got != want {
		h.t.Errorf("%s is in AS%d, want AS%d", tail, got, want)
	}
}

func TestAWithdrawalLeavesADestinationItsAS(t *testing.T) {
	for _, reply := range []query.Response{query.OutOfReach, query.Answers} { // it may answer only some vantage points
		h, req := newHost(t), &api.SyncDestinationsRequest{AllowShrink: true}
		h.cat.Do(&catalog.Entry{Listing: &catalog.Listing{Add: []target.Row{target.BareRow(addr("0.77"))}}})
		h.sync("0.0/16=8 0.0/24=7", req, "0.77[customer:acme] 1.1")
		h.replies[addr("0.77")] = reply
		for _, wait := range []time.Duration{0, defaultKeep - time.Second} {
			h.now = h.now.Add(wait)
			h.sync("0.0/16=8", req, "0.77[customer:acme] 1.1")
			h.wantOrigin("0.77", 7)
		}
		h.now = h.now.Add(time.Second)
		h.sync("0.0/16=8", req, "0.77")
		h.wantOrigin("0.77", 8)
	}
}

func TestAWithdrawalLeavesOneVantagePointsDestinationItsAS(t *testing.T) {
	h := newHost(t)
	h.replies[addr("0.77")] = query.OutOfReach
	h.sync("0.0/16=8 0.64/26=7", nil, "0.1")
	h.sync("0.0/16=8", &api.SyncDestinationsRequest{AllowShrink: true}, "0.1")
	h.wantOrigin("0.77", 7)
}

func TestACustomerGetsBackAtOnceWhatAnotherHadAnnounced(t *testing.T) {
	h := newHost(t)
	h.replies[addr("0.77")] = query.Ignores
	h.sync("0.0/22=7 0.64/26=2", nil, "0.1[customer:acme]")
	h.sync("0.0/22=7", &api.SyncDestinationsRequest{AllowShrink: true}, "0.1[customer:acme]")
	h.wantOrigin("0.77", 7)
}

func TestOwnSpaceLeavesTheOriginsOnlyIfASyncBroughtIt(t *testing.T) {
	for writes := range 5 {
		h, listed := newHost(t), &asn.Table{}
		req := &api.SyncDestinationsRequest{AllowShrink: true, Keep: durationpb.New(0)}
		listed.Add(netip.MustParsePrefix("198.19.2.0/25"), 8)
		h.cat.Do(&catalog.Entry{Origins: listed})
		for range 2 {
			h.sync("0.0/22=1 1.0/24=8 2.0/25=8 3.77/32=8", req, "0.1 1.1")
		}
		h.writes = writes
		_ = h.try("0.0/22=1", req)
		h.writes = -1
		h.sync("0.0/22=1", req, "0.1")
		h.wantOrigin("1.9", 1)
		h.wantOrigin("3.77", 1)
		h.wantOrigin("2.9", 8)
	}
}

func TestOwnSpaceThatIsLoadedAfterASyncStays(t *testing.T) {
	h, req := newHost(t), &api.SyncDestinationsRequest{AllowShrink: true}
	h.sync("0.0/22=1 2.0/25=8", req, "0.1")
	h.cat.Do(&catalog.Entry{Origins: h.cat.Origins()})
	_ = h.try("", req) // one that is refused has had a turn too
	for range 2 {
		h.sync("0.0/22=1", req, "0.1")
		h.wantOrigin("2.9", 8)
	}
}

func TestAHeldPrefixIsKeptOnceAndTakesNoTraffic(t *testing.T) {
	h, req := newHost(t), &api.SyncDestinationsRequest{AllowShrink: true}
	h.replies[addr("2.9")] = query.Ignores
	h.sync("0.0/22=1 2.0/24=2", req, "0.1 2.1")
	h.sync("0.0/22=1", req, "0.1 2.1")
	h.now = h.now.Add(defaultKeep)
	h.sync("0.0/22=1", req, "0.1")
	h.wantOrigin("2.9", 1)

	req.MaxPrefixes = 1
	h.sync("0.0/22=1 2.0/24=2", req, "0.1")
	req.Traffic = []*api.Traffic{{Prefix: "198.19.2.0/24", Amount: 9}}
	h.sync("0.0/22=1", req, "0.1[weight:9]")
	h.wantOrigin("2.9", 2)
}

func TestOwnSpaceComesBackAtOnceFromAnotherNetwork(t *testing.T) {
	for _, owner := range []route.ASN{7, 8} {
		for _, part := range []string{"2.0/24", "2.64/26"} { // the sync tracks only the first itself
			h, req := newHost(t), &api.SyncDestinationsRequest{AllowShrink: true}
			h.replies[addr("2.77")] = query.Ignores
			for _, hijack := range []string{" " + part + "=2", "", ""} {
				if err := h.try(fmt.Sprintf("0.0/22=%d%s", owner, hijack), req); err != nil {
					t.Fatal(err)
				}
			}
			h.wantOrigin("2.77", owner)
		}
	}
}

func TestAnEndedBlackHoleRouteLeavesNoOrigin(t *testing.T) {
	h := newHost(t)
	h.replies[addr("0.77")] = query.OutOfReach
	h.sync("0.0/24=2 0.77/32=8", nil, "0.1")
	h.sync("0.0/24=2", &api.SyncDestinationsRequest{AllowShrink: true}, "0.1")
	h.wantOrigin("0.77", 2)
}

func TestAStrangerDoesNotTakeOwnSpaceThatWasLoaded(t *testing.T) {
	h, listed := newHost(t), &asn.Table{}
	req := &api.SyncDestinationsRequest{AllowShrink: true, Keep: durationpb.New(0)}
	listed.Add(netip.MustParsePrefix("198.19.2.0/24"), 8)
	h.cat.Do(&catalog.Entry{Origins: listed})
	h.sync("0.0/24=1 2.0/24=2", req, "0.1 2.1")
	h.wantOrigin("2.9", 8)
	h.sync("0.0/24=1", req, "0.1")
	h.wantOrigin("2.9", 8)
	h.sync("0.0/24=1 2.0/24=7", req, "0.1 2.1[customer:acme]")
	h.wantOrigin("2.9", 7)
}

func (h *host) syncAll(req *api.SyncDestinationsRequest, tables ...string) {
	h.t.Helper()
	for _, table := range tables {
		if err := h.try(table, req); err != nil {
			h.t.Fatal(err)
		}
	}
}

func TestAnEndedLeakInheritsNothing(t *testing.T) {
	h := newHost(t)
	h.syncAll(&api.SyncDestinationsRequest{AllowShrink: true}, "9.0/24=1 2.0/24=2 0.0/22=7", "9.0/24=1 2.0/24=2", "9.0/24=1")
	h.wantOrigin("2.9", 2)
}

func TestALeakInsideLoadedSpaceLeavesNoOrigin(t *testing.T) {
	h, listed := newHost(t), &asn.Table{}
	req := &api.SyncDestinationsRequest{AllowShrink: true, Keep: durationpb.New(0)}
	listed.Add(netip.MustParsePrefix("198.19.0.0/22"), 8)
	h.cat.Do(&catalog.Entry{Origins: listed})
	h.syncAll(req, "9.0/24=1 2.0/24=2", "9.0/24=1")
	h.wantOrigin("2.9", 8)
	h.syncAll(req, "9.0/24=1 2.0/24=2 0.0/22=8") // the table would take it back
	h.wantOrigin("2.9", 2)
}
