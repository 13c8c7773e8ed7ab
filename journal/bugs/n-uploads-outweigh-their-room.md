# Uploads took more memory than the room that they were given

**Found by.** An independent model testing the clients.

**How it showed.** One gRPC import of 57 MiB took a lone server 3.3 GiB. Eight lists of labelled destinations took 1.8 GiB, and 2,000 stalled calls 0.3. Eight million exclusions that were no prefixes held their room for over a minute.

**Cause.** Only a body's first message was measured, and the handler decodes a second before it refuses it. One header could hide another's compression. A map weighed a third of what it takes.
Bodies were copied as they grew, and inflated whole to be weighed. Each waiting request held 64 KiB that nothing counted. Each bad exclusion was looked up in the inventory.

**Fix.** A body ends at its first message. Objects weigh what their types take. A body is kept in pieces and weighed as a stream. What is read to learn a size has room of its own, 8 MiB for each kind of call.
Exclusions have 256 MiB once decoded, and their names are looked up once each, up to the first that is unknown. The first three cases now take nothing, 0.15 and 0.13 GiB. The heaviest uploads that are let in took 1.1.

**Test.** `TestNoMessageReachesTheHandlerUnmeasured`, `TestAnUploadWeighsAtLeastWhatItTakesOnceDecoded`, `TestRequestsThatWaitForRoomHoldFewBytes`, `TestNamesDoNotMultiplyAListOfExclusions`.

**Cost.** One upload holds about a million labelled destinations, down from over two. The command line sends 20,000 at a time.

**Attempts that failed.** None.
