# On a slow link, uploads failed with a key, and exports failed with more servers

**Found by.** A tester, a model, who shaped loopback to 2 Mbit/s.

**How it showed.** With a cluster key, `import` and `origins` ended with "http2: client connection lost". `export history` ended with "no server answered within 10s" if three servers were listed, and worked with one.

**Cause.** Both took slow progress for silence.
A server acknowledges only whole HTTP/2 frames, and the client's were up to 512 KiB. After a second without one it sent a ping, which waited behind the upload until the connection was given up.
And a read was sent to the next server after 500 ms even while its answer was arriving, so three copies shared the link.

**Fix.** Calls over TLS are sent in frames of 16 KiB, those between servers too. Longer waits for pings would have slowed every failover. A read is not sent again while some of its answer has come in the last 500 ms.

**Cost.** If the slow link is one server's, a read that trickles from it for over 10 s now fails, where another server used to answer. That server is then asked last.
Raft's own streams have their own transport, and were not changed or tried. At 1 Mbit/s a page of an export still takes over 10 s.

**Tests.** `TestAnUploadOverTLSOutlastsASlowLink`, `TestAnAnswerThatIsArrivingIsNotAskedForAgain` and `TestAServerWhoseAnswerTookTooLongIsAskedLast`.
