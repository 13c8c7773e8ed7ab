// Package lists reads the tables that operators keep: destinations, exclusions, an inventory, and prefix-to-AS tables.
// Each function takes a path, or "-" for standard input, and accepts the whole file or none of it.
//
// Whatever looks like an address, a length or a mask is either read or refused. Only a comment may hold one unread.
package lists

import (
	"errors"
	"fmt"
	"io"

	"changewatch.dev/changewatch/internal/formats/input"
)

// The limits are over twice a full routing table, and keep a reader within about 2 GiB of memory.
const (
	maxBytes = 128 << 20
	maxLines = 3_000_000
	maxCells = 10_000_000
	// maxLine bounds the time that a pattern may take, and the cells of one row.
	maxLine = 64 << 10
)

// load parses the decompressed content of a file, and puts the file's name on any error.
func load[T any](path string, parse func([]byte) (T, error)) (result T, err error) {
	file, name, err := input.Open(path)
	if err != nil {
		return result, err
	}
	defer func() {
		_ = file.Close()
		if err != nil {
			err = fmt.Errorf("%s: %w", name, err)
		}
	}()
	plain, err := input.Decompress(file)
	if err != nil {
		return result, err
	}
	data, err := io.ReadAll(io.LimitReader(plain, maxBytes+1))
	if err != nil {
		return result, err
	}
	if len(data) > maxBytes {
		return result, fmt.Errorf("a list may be at most %d MiB", maxBytes>>20)
	}
	if len(data) == 0 {
		return result, errors.New("the file is empty: if the list is meant to be, put a # comment in it")
	}
	return parse(data)
}

func whole[T any](rows []T, err error) ([]T, error) {
	if err != nil {
		return nil, err
	}
	return rows, nil
}
