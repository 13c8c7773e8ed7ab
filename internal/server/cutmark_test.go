package server

import "testing"

func TestATokenMayHoldTheSignOfItsMark(t *testing.T) {
	if token, mark := cutMark("head~backlog~cluster"); token != "head~backlog" || mark != "cluster" {
		t.Errorf("got %q and %q", token, mark)
	}
}
