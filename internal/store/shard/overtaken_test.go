package shard

import "testing"

func TestAMismatchThatATraceOvertookStillRaisesADoubt(t *testing.T) {
	f := newFixture(t)
	routes := []string{"A B C w", "A B C x", "A B C y", "A B C z"}
	f.load("vp", routes...)
	for _, hops := range routes {
		f.trace(hops, 20)
	}
	f.trace("A E C w", 19)
	f.check("x", 2, "E", 19)
	f.check("y", 2, "B", 19)
	f.check("z", 2, "E", 10)
	for dest, want := range map[string]string{"w": "true", "x": "true", "y": "false", "z": "false"} {
		_, doubted := f.VP("vp").Doubt(f.dest(dest))
		f.want(doubted, want)
	}
}

func TestAChangeThatAProbeOvertookIsNotCurrent(t *testing.T) {
	f := newFixture(t)
	f.load("vp", "A B C x", "A B C y")
	f.check("x", 2, "B", 30)
	f.check("y", 2, "B", 10)
	f.twice("A E C x", 20)
	f.twice("A E C y", 20)
	outdated := func(dest string) bool { return f.VP("vp").Doubted().Contains(uint32(f.dest(dest))) }
	f.want(outdated("x"), "true")
	f.want(outdated("y"), "false")
	f.trace("A B C x", 40)
	f.want(outdated("x"), "false")
}
