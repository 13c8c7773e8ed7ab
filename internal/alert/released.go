package alert

import (
	_ "embed"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protodesc"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/descriptorpb"
	"google.golang.org/protobuf/types/dynamicpb"

	"changewatch.dev/changewatch/api"
)

// A notice's JSON spells out empty fields, and a receiver may have had it from an earlier release already.
// So one that such a release left in the outbox is sent without the fields that came later.

// released2 is Notice as the release of format 2 had it: buf build --type changewatch.v1.Notice --as-file-descriptor-set.
//
//go:embed released2.binpb
var released2 []byte

//go:embed released3.binpb
var released3 []byte

//go:embed released4.binpb
var released4 []byte

// lastFields1 holds the highest field number in 0.1.0, for each message in a notice that had grown by format 2.
var lastFields1 = map[string]int32{"Description": 11, "Event": 20, "Impact": 7, "Route": 8, "Tally": 7, "Window": 8}

// releasedNotices are by Letter.Format.
var releasedNotices = map[int]func() (protoreflect.MessageDescriptor, error){
	0: releasedNotice(released2, lastFields1), 2: releasedNotice(released2, nil), 3: releasedNotice(released3, nil), 4: releasedNotice(released4, nil),
}

func releasedNotice(released []byte, lastFields map[string]int32) func() (protoreflect.MessageDescriptor, error) {
	return sync.OnceValues(func() (protoreflect.MessageDescriptor, error) {
		set := &descriptorpb.FileDescriptorSet{}
		if err := proto.Unmarshal(released, set); err != nil {
			return nil, err
		}
		for _, file := range set.File {
			for _, m := range file.MessageType {
				if last, grown := lastFields[m.GetName()]; grown {
					m.Field = slices.DeleteFunc(m.Field, func(f *descriptorpb.FieldDescriptorProto) bool { return f.GetNumber() > last })
				}
			}
		}
		files, err := protodesc.NewFiles(set)
		if err != nil {
			return nil, err
		}
		found, err := files.FindDescriptorByName(proto.MessageName(&api.Notice{}))
		message, _ := found.(protoreflect.MessageDescriptor)
		return message, err
	})
}

// AsPosted returns a waiting notice with the fields that it had when it was posted.
func (s *State) AsPosted(n *api.Notice) (proto.Message, error) {
	i := slices.IndexFunc(s.Outbox, func(l *Letter) bool { return l.Notice.Is == n && releasedNotices[l.Format] != nil })
	if i < 0 {
		return n, nil
	}
	shape, err := releasedNotices[s.Outbox[i].Format]()
	if err != nil {
		return nil, err
	}
	data, err := proto.Marshal(n)
	if err != nil {
		return nil, err
	}
	then := dynamicpb.NewMessage(shape)
	return then, proto.Unmarshal(data, then)
}
