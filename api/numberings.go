package api

// AlikeHeader, on GetMembership or FollowMembership, says that the caller takes a numbering with no destinations to have those of the one before.
// It is no field of the request, which an earlier release would refuse.
const AlikeHeader = "Changewatch-Alike"

// FillNumberings gives such numberings their destinations, which they then share.
func (x *MembershipUpdate) FillNumberings() {
	all := x.GetNumberings()
	for i := 1; i < len(all); i++ {
		if len(all[i].GetDestinations()) == 0 {
			all[i].Destinations = all[i-1].GetDestinations()
		}
	}
}
