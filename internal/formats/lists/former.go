package lists

import (
	"errors"

	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/target"
)

// FormerDestinations returns the readings that release 0.1.0 may have had of a list. It left out a weight of 1,
// and it took some headers for titles or comments.
func FormerDestinations(path string) ([][]target.Row, error) {
	return load(path, func(data []byte) ([][]target.Row, error) {
		headed, errHeaded := destinationsBy(data, func(r row) (target.Row, error) {
			d, err := r.destination()
			if d.Labels[catalog.WeightLabel] == "1" {
				delete(d.Labels, catalog.WeightLabel)
			}
			return d, err
		})
		numbered, errNumbered := destinationsBy(data, func(r row) (target.Row, error) {
			d, err := r.destination()
			r.header = nil
			d.Labels, _ = r.labels() // they are only compared
			return d, err
		})
		return [][]target.Row{headed, numbered}, errors.Join(errHeaded, errNumbered)
	})
}
