//go:build !linux

package wanted

import "net"

// stateOf knows nothing here, which leaves it to the request's context.
func stateOf(*net.TCPConn) (arrived uint64, open bool) { return 0, true }
