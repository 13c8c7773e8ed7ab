package belief

import "changewatch.dev/changewatch/internal/store/routeset"

// classNumber is an index of a word's classes. Zero is that of all which it has not met.
type classNumber uint32

// numbers holds them by destination. Most events meet a handful. A large one asks in the order of the destinations, which suits an array.
type numbers struct {
	few  map[routeset.Dest]classNumber
	many []classNumber
}

const fewClasses = 2048

func (ns *numbers) of(d routeset.Dest) classNumber {
	if int(d) < len(ns.many) {
		return ns.many[d]
	}
	return ns.few[d]
}

func (ns *numbers) set(d routeset.Dest, n classNumber) {
	if ns.many == nil && len(ns.few) < fewClasses {
		if ns.few == nil {
			ns.few = map[routeset.Dest]classNumber{}
		}
		ns.few[d] = n
		return
	}
	ns.put(d, n)
	for d, n := range ns.few {
		ns.put(d, n)
	}
	ns.few = nil
}

func (ns *numbers) put(d routeset.Dest, n classNumber) {
	ns.many = append(ns.many, make([]classNumber, max(int(d)+1-len(ns.many), 0))...)
	ns.many[d] = n
}
