package catalog

import (
	"maps"
	"net/netip"
	"slices"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/codec"
	"changewatch.dev/changewatch/internal/store/target"
)

// beginWants works out who wants the destinations that there are, from the records of the list and the syncs.
// Whatever those do not account for is a person's.
func (s *State) beginWants() {
	wants, claims := map[route.Addr]target.Wants{}, s.targets.Claims()
	listed, synced := s.listedRows(), s.syncedRows()
	for _, addr := range slices.Concat(s.edits.Common, slices.Collect(maps.Keys(claims)), slices.Collect(maps.Keys(s.labels))) {
		claim, claimed := claims[addr]
		if wants[addr] != nil || !claimed && !s.tracks(addr) {
			continue
		}
		common := s.isCommon(addr)
		w := target.Want{Where: target.Scope{All: common}, Unplaced: !common}
		if s.labelled(addr) {
			w.Labels = s.labels[addr]
		}
		if bare := w; !claimed || claim.Shared {
			// Release 0.1.0 kept no record of its list in the catalog.
			named := common && listed.rows[addr.String()]
			if bare.Vague = !claimed; named || common && !claimed && (listed.firsts[addr] || s.CommonIsOfFormat1()) {
				bare.By, bare.Recorded = target.List, named
			}
			wants[addr] = append(wants[addr], bare)
		}
		if !claimed {
			continue
		}
		row := netip.PrefixFrom(addr.IP(), int(claim.Bits))
		if w.Bits, w.Chosen = claim.Bits, !claim.Fixed; w.Chosen {
			row = row.Masked()
		}
		switch {
		case common && listed.rows[row.String()]:
			w.By = target.List
		case common && synced[row] && (claim.Shared || onlyOfSyncs(w.Labels)):
			w.By = target.Sync
		}
		wants[addr] = append(wants[addr], w)
	}
	s.wanted, s.targets = target.Saved{Wants: wants}.Open(), &target.Table{}
}

// CustomerLabel is the label by which a sync names a prefix's customer.
const CustomerLabel = "customer"

func onlyOfSyncs(labels map[string]string) bool {
	for name := range labels {
		if name != CustomerLabel && name != WeightLabel {
			return false
		}
	}
	return true
}

// members are the rows of the configured list, and the addresses that releases before format 3 made of them.
type members struct {
	rows   map[string]bool
	firsts map[route.Addr]bool
}

// listedRows reads the list's record as format 3 wrote it.
func (s *State) listedRows() members {
	var record struct {
		Members []string `cbor:"4,keyasint"`
	}
	_ = codec.Unmarshal(s.settings[ListKey], &record) // there may be none
	m := members{map[string]bool{}, map[route.Addr]bool{}}
	for _, row := range record.Members {
		m.rows[row] = true
		if prefix, err := netip.ParsePrefix(row); err == nil {
			addr, _ := s.targets.Of(target.Row{Prefix: prefix})
			m.firsts[addr] = true
		}
	}
	return m
}

// syncedRows reads the syncs' record as format 3 wrote it.
func (s *State) syncedRows() map[netip.Prefix]bool {
	var record struct {
		Entries []struct {
			Prefix netip.Prefix `cbor:"1,keyasint"`
			Target route.Addr   `cbor:"2,keyasint"`
			Trial  route.Addr   `cbor:"3,keyasint"`
		} `cbor:"1,keyasint"`
		Going []netip.Prefix `cbor:"2,keyasint"`
	}
	_ = codec.Unmarshal(s.settings[SyncKey], &record) // there may be none
	rows := map[netip.Prefix]bool{}
	for _, row := range record.Going {
		rows[row] = true
	}
	for _, e := range record.Entries {
		if rows[netip.PrefixFrom(e.Target.IP(), e.Prefix.Bits())] = true; e.Trial.Answers() {
			rows[netip.PrefixFrom(e.Trial.IP(), e.Prefix.Bits())] = true
		}
	}
	return rows
}
