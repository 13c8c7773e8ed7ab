package lists

import (
	"cmp"
	"errors"
	"fmt"
	"strings"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route/asn"
	"changewatch.dev/changewatch/internal/store/catalog"
)

// Traffic reads a table of prefixes or addresses, each with an amount.
func Traffic(path string) ([]*api.Traffic, error) { return load(path, parseTraffic) }

func parseTraffic(data []byte) (all []*api.Traffic, err error) {
	var unit *string
	err = eachRow(data, func(r row) error {
		prefix, err := parsePrefix(r.cell(r.key))
		if err != nil {
			return err
		}
		column := r.column("traffic", "weight", "bytes", "octets", "bps", "mbps", "gbps")
		if column < 0 && len(r.cells) == 2 {
			column = 1 - r.key
		}
		if r.cell(column) == "" {
			return errors.New(`cannot tell its amount: give each row a number, in a column headed "traffic"`)
		}
		if err := r.lengthUnread(column); err != nil {
			return err
		}
		text, err := r.weight(column)
		amount, _ := catalog.ParseWeight(text)
		if own := r.cell(r.column("unit", "units", r.name(column)+"_unit")); amount > 0 {
			if unit = cmp.Or(unit, &own); !sameUnit(own, *unit) {
				return fmt.Errorf("its amount is in %.80q, and an earlier row's in %.80q: give all in one unit", own, *unit)
			}
		}
		all = append(all, &api.Traffic{Prefix: asn.Canonical(prefix).String(), Amount: amount})
		return cmp.Or(err, r.secondAddress(isPrefix), r.aligned())
	})
	if err == nil && len(all) == 0 {
		err = errors.New("the file gives no prefix any traffic")
	}
	return whole(all, err)
}

// sameUnit heeds case only where it tells bytes from bits.
func sameUnit(a, b string) bool {
	return strings.EqualFold(a, b) && strings.Contains(a, "B") == strings.Contains(b, "B")
}
