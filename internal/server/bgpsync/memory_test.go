package bgpsync

import (
	"net/netip"
	"runtime"
	"testing"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route/asn"
)

func TestTheLargestSyncKeepsToTheMemoryForUploads(t *testing.T) {
	const part, allowed = 20, 1536 << 20
	live := func() uint64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return stats.HeapAlloc
	}
	before, table, req := live(), &asn.Table{}, &api.SyncDestinationsRequest{}
	for i := range largestCap / part {
		prefix := netip.PrefixFrom(netip.AddrFrom4([4]byte{byte(20 + i>>16), byte(i >> 8), byte(i)}), 24)
		table.Add(prefix, 64500)
		req.Traffic = append(req.Traffic, &api.Traffic{Prefix: prefix.String(), Amount: float64(i)})
		req.Routes = append(req.Routes, &api.Origin{Prefix: prefix.String(), Asn: 64500})
	}
	p, err := newPlan(t.Context(), cluster{origins: &asn.Table{}}, table, req)
	if err != nil {
		t.Fatal(err)
	}
	if need := (live() - before) * part; need > allowed {
		t.Errorf("its plan alone would take %d MiB", need>>20)
	}
	runtime.KeepAlive(table)
	steps := p.steps()
	if need := (live() - before) * part; need > allowed/3 {
		t.Errorf("it would hold %d MiB while it is carried out", need>>20)
	}
	runtime.KeepAlive(steps)
}
