# A sync from BMP lost prefixes and made others up

**Found by.** An independent model, testing the running server.

**How it showed.** With FRR's defaults, 3 of 7 prefixes were tracked, and one that nobody had announced.

**Cause.** ADD-PATH counted as agreed whatever its direction and family, and the reading with ids was taken whenever it looked plausible.

**Fix.** Hints and syncs share `peering.read`. The OPENs say whether ids were agreed, and a message that parses in only one way shows whether they come. Until then both readings are kept, and a sync is refused. Going by the OPENs alone was rejected, since FRR 8 sends no ids even where they were agreed. With a real FRR fed by BIRD, all 46 prefixes and origins were right by BMP and by either router's dump: with no ADD-PATH, with it offered, with it agreed, and with 2-byte AS numbers. A first version hinted at the default route from a reading in doubt, which `TestBMP` caught.

**Test.** `TestASyncReadsRoutesAsTheirSessionWritesThem`.

**Cost.** A damaged message bars syncs from BMP until its peer or router connects again. Each message is parsed both ways, and the time was not measured.
