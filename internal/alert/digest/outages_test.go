package digest

import "testing"

// A page that came meanwhile has told of it.
func TestTheOutageOfAPathThatJoinedItsRoundLateMayHaveBegunWithIt(t *testing.T) {
	m := move{course: []turn{{second(0), unknown}, {second(20), dark}, {second(40), rerouted}, {second(60), dark}}}
	if all := m.outages(); all[0].Earliest != second(0) || all[1].Earliest != second(60) {
		t.Errorf("its outages are %v", all)
	}
}
