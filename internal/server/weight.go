package server

import (
	"bytes"
	"io"
	"net/http"
	"path"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"

	"changewatch.dev/changewatch/api"
)

// A request's weight is about what it takes once decoded, besides its text. An empty entry is two bytes on the wire.
const (
	objectWeight = 128
	itemWeight   = 32
	numberWeight = 8
	// maxWeight is more than the largest upload of real entries has.
	maxWeight = 10 * maxBulkRequest
)

var methods = api.File_changewatch_v1_service_proto.Services().ByName("Changewatch").Methods()

// weigh goes through a request's body without decoding it. The handler reports any damage, and more than most bytes.
func weigh(r *http.Request, body []byte, most int64) int64 {
	message := unframed(r, body)
	if plain := inflating(r, body); plain != nil {
		message, _ = io.ReadAll(io.LimitReader(plain, most))
	}
	if strings.Contains(strings.ToLower(r.Header.Get("Content-Type")), "json") {
		return int64(objectWeight*bytes.Count(message, []byte("{")) + itemWeight*bytes.Count(message, []byte(",")))
	}
	return weighFields(methods.ByName(protoreflect.Name(path.Base(r.URL.Path))).Input().Fields(), message)
}

func weighFields(fields protoreflect.FieldDescriptors, data []byte) (weight int64) {
	for len(data) > 0 {
		number, kind, length := protowire.ConsumeField(data)
		if length < 0 {
			break
		}
		_, _, tag := protowire.ConsumeTag(data)
		value, field := data[tag:length], fields.ByNumber(number)
		switch data = data[length:]; {
		case field == nil:
		case field.Message() != nil && kind == protowire.BytesType:
			inner, _ := protowire.ConsumeBytes(value)
			weight += objectWeight + weighFields(field.Message().Fields(), inner)
		case field.IsPacked():
			weight += numberWeight * int64(len(value))
		case field.IsList():
			weight += itemWeight
		}
	}
	return weight
}
