package server

import "net/http"

// withGrownStack grows a call's stack while it is shallow. In HTTP/2 each call has a new goroutine,
// and growing that sixty frames down took a sixth of the time of a read.
func withGrownStack(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		growStack(0)
		next.ServeHTTP(w, r)
	})
}

//go:noinline
func growStack(i int) byte {
	var frame [17 << 10]byte
	return frame[i]
}
