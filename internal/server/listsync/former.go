package listsync

import (
	"slices"

	"changewatch.dev/changewatch/internal/formats/lists"
)

// sentByFirstRelease reports whether release 0.1.0 last sent this very file, though it read other labels from it.
func (l *List) sentByFirstRelease(last seen) (bool, error) {
	if l.Kind != "destinations" || last.Digest == l.digest || len(last.Members) == 0 || !slices.Equal(union(last.Members), l.members) {
		return false, nil
	}
	readings, err := lists.FormerDestinations(l.path)
	return slices.ContainsFunc(readings, func(list []lists.Destination) bool {
		sent, err := digestOf(adding(list))
		return err == nil && sent == last.Digest
	}), err
}
