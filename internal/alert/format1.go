package alert

import (
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protodesc"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/descriptorpb"
	"google.golang.org/protobuf/types/dynamicpb"

	"changewatch.dev/changewatch/api"
)

// A notice's JSON spells out empty fields, and a receiver may have had it from release 0.1.0 already.
// So one that the release left in the outbox is sent without the fields that came later.

// lastFields1 holds the highest field number in 0.1.0, for each message in a notice that has grown since.
var lastFields1 = map[string]int32{"Description": 11, "Event": 20, "Impact": 7, "Route": 8, "Tally": 7, "Window": 8}

var notice1 = sync.OnceValues(func() (protoreflect.MessageDescriptor, error) {
	notice, set := (*api.Notice)(nil).ProtoReflect().Descriptor(), &descriptorpb.FileDescriptorSet{}
	addFile1(set, notice.ParentFile())
	files, err := protodesc.NewFiles(set)
	if err != nil {
		return nil, err
	}
	found, err := files.FindDescriptorByName(notice.FullName())
	message, _ := found.(protoreflect.MessageDescriptor)
	return message, err
})

func addFile1(set *descriptorpb.FileDescriptorSet, file protoreflect.FileDescriptor) {
	if slices.ContainsFunc(set.File, func(f *descriptorpb.FileDescriptorProto) bool { return f.GetName() == file.Path() }) {
		return
	}
	then := protodesc.ToFileDescriptorProto(file)
	for _, m := range then.MessageType {
		if last, grown := lastFields1[m.GetName()]; grown {
			m.Field = slices.DeleteFunc(m.Field, func(f *descriptorpb.FieldDescriptorProto) bool { return f.GetNumber() > last })
		}
	}
	set.File = append(set.File, then)
	for i := range file.Imports().Len() {
		addFile1(set, file.Imports().Get(i))
	}
}

// AsPosted returns a waiting notice with the fields that it had when it was posted.
func (s *State) AsPosted(n *api.Notice) (proto.Message, error) {
	if !slices.ContainsFunc(s.Outbox, func(l *Letter) bool { return l.Notice.Is == n && l.Format == 0 }) {
		return n, nil
	}
	shape, err := notice1()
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
