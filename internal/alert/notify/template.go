package notify

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"text/template"

	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/timestamppb"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/server/wire"
)

func asJSON(v any) (string, error) {
	text, err := json.Marshal(v)
	return string(text), err
}

// replace takes its text last, as a pipeline gives it.
func replace(old, by, text string) string { return strings.ReplaceAll(text, old, by) }

// loadTemplate tries a template on every kind of notice, so that a mistake shows before it costs a page.
func loadTemplate(path string) (*template.Template, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	t, err := template.New(path).Option("missingkey=error").Funcs(template.FuncMap{"json": asJSON, "replace": replace}).Parse(strings.TrimPrefix(string(text), "\ufeff"))
	for kind := api.NoticeKind(1); err == nil && api.Name(kind) != ""; kind++ {
		const awkward = "\"a\"\\\n"
		n := &api.Notice{Kind: kind, At: timestamppb.Now(), Summary: awkward}
		switch kind {
		case api.NoticeKind_NOTICE_KIND_WINDOW_ENDED, api.NoticeKind_NOTICE_KIND_PATHS_BACK:
			n.Window = &api.Window{Name: awkward, Start: n.At, End: n.At, Aftermath: &api.Aftermath{At: n.At}}
		case api.NoticeKind_NOTICE_KIND_DEGRADED, api.NoticeKind_NOTICE_KIND_DEGRADATION_ENDED:
			latest := &api.Quality{Minute: n.At, Name: awkward, Link: &api.Cause{}}
			n.Degradation = &api.Degradation{Summary: awkward, Latest: latest, BeganAt: n.At, Rules: []string{awkward}, AlertedAt: n.At}
			if kind == api.NoticeKind_NOTICE_KIND_DEGRADATION_ENDED {
				n.Degradation.EndedAt = n.At
			}
		case api.NoticeKind_NOTICE_KIND_MISSED:
			n.Missed = &api.Missed{First: n.At, Last: n.At}
		default:
			d := &api.Description{AsOf: n.At, All: &api.Impact{}, Event: &api.Event{FirstSeen: n.At, BeganAt: n.At, OpenedAt: n.At, Tally: &api.Tally{}, Effect: &api.Effect{}}}
			n.Alert = &api.Alert{Rules: []string{awkward}, OpenedAt: n.At, Summary: awkward, Details: awkward, Description: d}
			if kind == api.NoticeKind_NOTICE_KIND_CLOSED {
				n.Alert.ClosedAt = n.At
			}
		}
		if err = try(t, n); err != nil {
			err = fmt.Errorf("for a notice of the kind %s: %w", api.Name(kind), err)
		}
	}
	return t, err
}

// try renders a bare notice, and then a full one, since what a template does in a range or a with shows only on that.
func try(t *template.Template, n *api.Notice) error {
	const depth = 6
	for range 2 {
		sample, _ := wire.JSON.Marshal(n) // valid text always encodes
		if _, err := render(t, sample); err != nil {
			return err
		}
		n.ProtoReflect().Range(func(f protoreflect.FieldDescriptor, v protoreflect.Value) bool {
			if f.Message() != nil {
				fill(v.Message(), depth)
			}
			return true
		})
	}
	return nil
}

// fill sets every field that may be unset, and puts two items in every list.
func fill(m protoreflect.Message, depth int) {
	for i, fields := 0, m.Descriptor().Fields(); i < fields.Len() && depth > 0; i++ {
		switch f := fields.Get(i); {
		case f.IsMap():
		case f.IsList():
			for list := m.Mutable(f).List(); list.Len() < 2; {
				item := list.NewElement()
				if f.Message() != nil {
					fill(item.Message(), depth-1)
				}
				list.Append(item)
			}
		case f.Message() != nil:
			fill(m.Mutable(f).Message(), depth-1)
		case f.HasPresence() && !m.Has(f):
			m.Set(f, m.NewField(f))
		}
	}
}

// render makes a body out of a notice's JSON. An empty one says that the receiver has no use for the notice.
func render(t *template.Template, notice []byte) ([]byte, error) {
	fields := map[string]any{"alert": nil, "window": nil, "missed": nil, "degradation": nil}
	decoder := json.NewDecoder(bytes.NewReader(notice))
	decoder.UseNumber()
	var out bytes.Buffer
	if err := cmp.Or(decoder.Decode(&fields), t.Execute(&out, fields)); err != nil {
		return nil, err
	}
	body := bytes.TrimSpace(out.Bytes())
	if len(body) > 0 && !json.Valid(body) {
		return nil, fmt.Errorf("%s does not make JSON: pass each text through json, as in {{json .summary}}", t.Name())
	}
	return body, nil
}
