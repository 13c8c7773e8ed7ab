package bgpsync

import (
	"context"
	"errors"
	"net/netip"
	"slices"
	"testing"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route/asn"
)

func TestRowsForAWidePrefixAreSummedAndWorkEndsWithItsCaller(t *testing.T) {
	table := &asn.Table{}
	for n := range byte(250) {
		table.Add(netip.PrefixFrom(netip.AddrFrom4([4]byte{198, 19, n, 0}), 24), 1)
	}
	const rows = 1000
	req := &api.SyncDestinationsRequest{DryRun: true, Traffic: slices.Repeat([]*api.Traffic{{Prefix: "128.0.0.0/1", Amount: 1}}, rows)}
	req.Traffic = append(req.Traffic, &api.Traffic{Prefix: "0.0.0.0/0", Amount: 1e6}) // which is nobody's
	p, err := newPlan(t.Context(), cluster{origins: &asn.Table{}}, table, req)
	if err != nil {
		t.Fatal(err)
	}
	if n := testing.AllocsPerRun(1, func() { err = p.weigh() }); err != nil || n > 5*rows || p.traffic[netip.MustParsePrefix("198.19.0.0/24")] != 4 {
		t.Errorf("%v allocations, or a wrong share: %v", n, err)
	}
	ctx, leave := context.WithCancel(t.Context())
	leave()
	if _, err := Run(ctx, newHost(t), table, req); !errors.Is(err, context.Canceled) {
		t.Error("with no caller, it ended with", err)
	}
}
