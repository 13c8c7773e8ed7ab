package limit

import (
	"bufio"
	"encoding/binary"
	"net/http"
	"path"
	"reflect"
	"strings"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"changewatch.dev/changewatch/api"
)

// A request's weight is about what it takes once decoded, besides its text. An empty entry is two bytes on the wire.
const (
	// objectWeight is the least that an object counts. A map has room for eight entries from its first.
	objectWeight = 128
	mapWeight    = 384
	itemWeight   = 32
	numberWeight = 8
	// maxWeight is more than the largest upload of real entries has, and brakesWeight than the longest list of prefixes.
	maxWeight    = 10 * MaxBulkRequest
	brakesWeight = 4 * MaxBulkRequest
)

var methods = api.File_changewatch_v1_service_proto.Services().ByName("Changewatch").Methods()

// weigh goes through a request's body without decoding or copying it. The handler reports any damage, and more than most bytes.
func weigh(r *http.Request, body pieces, most int64) int64 {
	message := &scale{Reader: bufio.NewReader(messageIn(r, body, most))}
	if strings.Contains(strings.ToLower(r.Header.Get("Content-Type")), "json") {
		return message.weighJSON()
	}
	return message.weighFields(methods.ByName(protoreflect.Name(path.Base(r.URL.Path))).Input().Fields(), most)
}

// scale reads a message, and knows how far it has come.
type scale struct {
	*bufio.Reader
	at     int64
	failed bool
}

func (s *scale) ReadByte() (byte, error) {
	s.at++
	return s.Reader.ReadByte()
}

func (s *scale) number() uint64 {
	n, err := binary.ReadUvarint(s)
	s.failed = s.failed || err != nil
	return n
}

func (s *scale) skip(n int64) {
	_, err := s.Discard(int(n))
	s.at, s.failed = s.at+n, s.failed || err != nil
}

// weighJSON cannot tell an object that is a field's value from a map.
func (s *scale) weighJSON() (weight int64) {
	var last byte
	for quoted := false; ; {
		b, err := s.ReadByte()
		switch {
		case err != nil:
			return weight
		case quoted && b == '\\':
			s.skip(1)
		case b == '"':
			quoted = !quoted
		case quoted || b <= ' ':
			continue
		case b == '{' && last == ':':
			weight += mapWeight
		case b == '{':
			weight += objectWeight
		case b == ',' || b == ':':
			weight += itemWeight
		}
		last = b
	}
}

func (s *scale) weighFields(fields protoreflect.FieldDescriptors, end int64) (weight int64) {
	hasMap := false
	for s.at < end && !s.failed {
		number, kind := protowire.DecodeTag(s.number())
		var length int64
		switch kind { // a group's fields are weighed as if they stood outside it
		case protowire.VarintType:
			s.number()
		case protowire.Fixed32Type:
			length = 4
		case protowire.Fixed64Type:
			length = 8
		case protowire.BytesType:
			length = int64(min(s.number(), uint64(max(end-s.at, 0))))
		}
		switch field := fields.ByNumber(number); {
		case field == nil || s.failed:
		case field.IsMap() && !hasMap:
			weight, hasMap = weight+mapWeight, true
		case field.IsMap():
			weight += 2 * itemWeight
		case field.Message() != nil && kind == protowire.BytesType:
			weight += weightOf(field.Message()) + s.weighFields(field.Message().Fields(), s.at+length)
			continue
		case field.IsPacked():
			weight += numberWeight * max(length, 1)
		case field.IsList():
			weight += itemWeight
		}
		s.skip(length)
	}
	return weight
}

var weights sync.Map

// weightOf returns that of an empty message.
func weightOf(message protoreflect.MessageDescriptor) int64 {
	weight, known := weights.Load(message)
	if !known {
		kind, _ := protoregistry.GlobalTypes.FindMessageByName(message.FullName()) // the API's own are all there
		weight = max(objectWeight, int64(reflect.TypeOf(kind.Zero().Interface()).Elem().Size())+itemWeight)
		weights.Store(message, weight)
	}
	return weight.(int64)
}
