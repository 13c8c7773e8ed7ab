package catalog

import (
	"bytes"
	"encoding/binary"

	"changewatch.dev/changewatch/internal/store/kv"
)

// sheetsKept is a week of minutes.
const sheetsKept = 7 * 24 * 60

// Sheet is one minute's figures of delay and loss. It goes straight to rows, one for each page.
type Sheet struct {
	Minute uint32   `cbor:"1,keyasint"`
	Pages  [][]byte `cbor:"2,keyasint"`
}

func pageKey(page int, minute uint32) []byte {
	return binary.BigEndian.AppendUint32([]byte{'q', byte(page)}, minute)
}

func (s *Sheet) write(rows kv.Writer) {
	for page, data := range s.Pages {
		if rows.Set(pageKey(page, s.Minute), data); s.Minute%60 == 0 && s.Minute > sheetsKept {
			rows.DeleteRange(pageKey(page, 0), pageKey(page, s.Minute-sheetsKept))
		}
	}
}

// SheetPages returns one page of each sheet from the first minute to the last.
func (s *State) SheetPages(page int, first, last uint32) (pages [][]byte, err error) {
	err = s.rows.Scan(pageKey(page, first), pageKey(page, last+1), func(_, data []byte) bool {
		pages = append(pages, bytes.Clone(data))
		return true
	})
	return pages, err
}
