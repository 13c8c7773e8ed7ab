package lists

import (
	"errors"

	"changewatch.dev/changewatch/internal/store/catalog"
)

// FormerDestinations returns the readings that release 0.1.0 may have had of a list. It left out a weight of 1,
// and it took some headers for titles or comments.
func FormerDestinations(path string) ([][]Destination, error) {
	return load(path, func(data []byte) ([][]Destination, error) {
		headed, errHeaded := destinationsBy(data, func(r row) (Destination, error) {
			d, err := r.destination()
			if d.Labels[catalog.WeightLabel] == "1" {
				delete(d.Labels, catalog.WeightLabel)
			}
			return d, err
		})
		numbered, errNumbered := destinationsBy(data, func(r row) (Destination, error) {
			d, err := r.destination()
			r.header = nil
			d.Labels, _ = r.labels() // they are only compared
			return d, err
		})
		return [][]Destination{headed, numbered}, errors.Join(errHeaded, errNumbered)
	})
}
