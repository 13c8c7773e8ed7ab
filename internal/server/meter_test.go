package server_test

import (
	"testing"

	"changewatch.dev/changewatch/internal/quality"
	"changewatch.dev/changewatch/internal/server"
	"changewatch.dev/changewatch/internal/server/link"
	"changewatch.dev/changewatch/internal/server/servertest"
)

func TestAPeerCanReadAShardsMeter(t *testing.T) {
	t.Parallel()
	c, peer := servertest.Start(t, 1, server.Config{}), link.New(nil, nil)
	c.Probe("ams")
	defer peer.CloseIdleConnections()
	const read link.Method[quality.Question, quality.Report] = server.PeerPath + "ReadMeter"
	servertest.Await(t, "a report", func() bool {
		_, err := read.Call(t.Context(), peer, c.Addresses[0], &quality.Question{Minute: 1})
		return err == nil
	})
}
