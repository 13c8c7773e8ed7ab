package wire

import (
	"time"

	"changewatch.dev/changewatch/api"
)

const (
	// siftedAtOnce is how many paths are looked through in one read, for a smaller page of which few pass.
	siftedAtOnce = 1000
	// fillFor is how long such a page is worked on before it is sent short.
	fillFor = time.Second
)

// FillPage makes a page from a listing that reads so many paths and then sifts them.
// A caller that wants 25 would otherwise have to make a call for every 25 that do not pass.
func FillPage(size uint32, token string, read func(size uint32, token string) (*api.ListPathsResponse, error)) (*api.ListPathsResponse, error) {
	began := time.Now()
	page, err := read(size, token)
	if err != nil || size == 0 || size >= siftedAtOnce {
		return page, err
	}
	for len(page.Paths) < int(size) && page.NextPageToken != "" && time.Since(began) < fillFor {
		more, err := read(siftedAtOnce, page.NextPageToken)
		if err != nil {
			return nil, err
		}
		AppendPage(page, more)
		page.NextPageToken = more.GetNextPageToken()
	}
	if len(page.Paths) > int(size) {
		SetNextPage(page, PlaceOf(page.Paths[size]).Token())
		page.Paths = page.Paths[:size]
		TrimHopTable(page)
	}
	return page, nil
}

// AppendPage joins two compact pages.
func AppendPage(to, part *api.ListPathsResponse) {
	if offset := uint32(len(to.HopTable)); offset > 0 {
		for _, p := range part.GetPaths() {
			for _, r := range [...]*api.Route{p.GetOldRoute(), p.GetNewRoute(), p.GetRoute()} {
				shift(r.GetHopRefs(), offset)
				for _, c := range r.GetChoices() {
					shift(c.GetOtherRefs(), offset)
				}
			}
		}
	}
	to.Paths, to.HopTable = append(to.Paths, part.GetPaths()...), append(to.HopTable, part.GetHopTable()...)
}

func shift(refs []uint32, offset uint32) {
	for i := range refs {
		refs[i] += offset
	}
}
