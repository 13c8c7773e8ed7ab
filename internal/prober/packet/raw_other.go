//go:build !linux

package packet

import "errors"

// OpenRaw works on Linux only.
func OpenRaw(*Source, string) (Conn, error) {
	return nil, errors.New("probing a real network needs Linux")
}
