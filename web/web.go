// Package web serves the web page. Its source is the TypeScript in src, and `npm run build` makes the
// bundles in assets, which are committed so that building the binary needs only Go.
package web

import (
	"crypto/sha256"
	"embed"
	"fmt"
	"net/http"
)

var (
	//go:embed index.html assets
	files embed.FS

	// Style and ReportScript are the parts of the page that a post-mortem is made of.
	//
	//go:embed assets/style.css
	Style string
	//go:embed assets/report.js
	ReportScript string
)

// policy lets the page use its own files and its own server, and nothing else.
const policy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'"

// Mount serves the page at the root of mux.
func Mount(mux *http.ServeMux) {
	mux.Handle("GET /{$}", serve("index.html"))
	for _, name := range []string{"assets/app.js", "assets/style.css", "assets/icon.svg"} {
		mux.Handle("GET /"+name, serve(name))
	}
}

func serve(name string) http.HandlerFunc {
	data, err := files.ReadFile(name)
	if err != nil {
		panic(err)
	}
	tag := fmt.Sprintf(`"%.12x"`, sha256.Sum256(data))
	return func(w http.ResponseWriter, r *http.Request) {
		h := w.Header()
		h.Set("Content-Security-Policy", policy)
		h.Set("X-Content-Type-Options", "nosniff")
		h.Set("Referrer-Policy", "no-referrer")
		// A browser asks each time whether its copy is still good, so an upgrade shows at once.
		h.Set("Cache-Control", "no-cache")
		h.Set("ETag", tag)
		http.ServeFileFS(w, r, files, name)
	}
}
