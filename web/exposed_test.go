package web_test

import (
	"testing"

	"changewatch.dev/changewatch/internal/server"
	"changewatch.dev/changewatch/internal/server/servertest"
)

func TestAPathOnAnotherBranchIsShownAsExposed(t *testing.T) {
	needChromium(t)
	c := servertest.Start(t, 1, server.Config{})
	c.Balanced = true
	network := c.Probe("ams", "fra")
	b := newBrowser(t, "http://"+c.Addresses[0]+"/#/events")
	network.WestDown.Store(true)
	b.see("Event 1")
	b.visit("#/event/1", "200 paths exposed", servertest.Dest(1))
	b.visit("#/search?q="+servertest.Dest(1), "Exposed.", "Exposed to event 1")
}
