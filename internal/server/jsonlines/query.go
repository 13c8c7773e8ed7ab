package jsonlines

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strings"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// requestOf returns the JSON of a request, given a URL's query that names its fields, as in filter.labels.customer=acme.
func requestOf(req protoreflect.MessageType, query string) ([]byte, error) {
	values, err := url.ParseQuery(query)
	if err != nil {
		return nil, err
	}
	all := req.New().Interface()
	for _, name := range slices.Sorted(maps.Keys(values)) {
		one := req.New().Interface()
		object, err := objectOf(req.Descriptor(), name, values[name])
		if err == nil {
			data, _ := json.Marshal(object) // it holds only maps, lists and text
			if protojson.Unmarshal(data, one) != nil {
				err = errors.New("it cannot have that value")
			}
		}
		if err != nil {
			return nil, fmt.Errorf("%.80q is not understood: %w", name+"="+values.Get(name), err)
		}
		proto.Merge(all, one)
	}
	return protojson.Marshal(all)
}

// objectOf returns the JSON object that sets one field of a message.
func objectOf(message protoreflect.MessageDescriptor, path string, texts []string) (map[string]any, error) {
	name, rest, nested := strings.Cut(path, ".")
	field := message.Fields().ByName(protoreflect.Name(name))
	switch {
	case field == nil:
		return nil, fmt.Errorf("%s has no field %.40q", message.Name(), name)
	case nested && !field.IsMap() && !field.IsList() && field.Message() != nil:
		inner, err := objectOf(field.Message(), rest, texts)
		return map[string]any{name: inner}, err
	case nested != field.IsMap():
		return nil, errors.New("a label is given as in filter.labels.customer=acme, and no other value has parts")
	case len(texts) > 1 && !field.IsList():
		return nil, errors.New("it is given twice")
	case slices.Contains(texts, "") && name != "cursor" && name != "page_token": // an empty filter would match everything
		return nil, errors.New("give it a value, or leave it out")
	case field.IsMap():
		return map[string]any{name: map[string]string{rest: texts[0]}}, nil
	case field.IsList():
		return map[string]any{name: texts}, nil
	case field.Kind() == protoreflect.BoolKind && (texts[0] == "true" || texts[0] == "false"):
		return map[string]any{name: texts[0] == "true"}, nil
	}
	return map[string]any{name: texts[0]}, nil
}
