// Package report writes an event's post-mortem page: one file that loads nothing and asks no server.
//
// It draws with the web page's own code, so the two cannot drift apart. Where scripts do not run, it reads as text.
package report

import (
	"crypto/sha256"
	_ "embed"
	"encoding/base64"
	"fmt"
	"html/template"
	"strings"

	"google.golang.org/protobuf/proto"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/cli/show"
	"changewatch.dev/changewatch/web"
)

//go:embed page.html
var source string

var page = template.Must(template.New("report").Parse(source))

// Page returns the HTML.
func Page(counts *api.GetEventResponse, description *api.Description) (string, error) {
	data, err := proto.Marshal(description)
	if err != nil {
		return "", err
	}
	var text, out strings.Builder
	show.Event(&text, counts)
	err = page.Execute(&out, map[string]any{
		"ID":     description.GetEvent().GetId(),
		"Policy": fmt.Sprintf("default-src 'none'; script-src %s; style-src %s; base-uri 'none'; form-action 'none'", hash(web.ReportScript), hash(web.Style)),
		"Style":  template.CSS(web.Style),
		"Script": template.JS(web.ReportScript),
		"Data":   base64.RawURLEncoding.EncodeToString(data),
		"Text":   text.String(),
	})
	return out.String(), err
}

// hash names a script or a style sheet in a content security policy.
func hash(text string) string {
	sum := sha256.Sum256([]byte(text))
	return "'sha256-" + base64.StdEncoding.EncodeToString(sum[:]) + "'"
}
