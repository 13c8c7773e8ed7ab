package shard

import "testing"

func TestAMismatchThatATraceOvertookStillRaisesADoubt(t *testing.T) {
	f := newFixture(t)
	f.load("vp", "A B C x", "A B C y", "A B C z")
	for _, hops := range []string{"A B C x", "A B C y", "A B C z"} {
		f.trace(hops, 20)
	}
	f.check("x", 2, "E", 19)
	f.check("y", 2, "B", 19)
	f.check("z", 2, "E", 10)
	for dest, want := range map[string]string{"x": "true", "y": "false", "z": "false"} {
		_, doubted := f.VP("vp").Doubt(f.dest(dest))
		f.want(doubted, want)
	}
}
