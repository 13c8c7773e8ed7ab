# An xz file that was cut after a block passed for whole

**Found by.** An independent model testing the clients.

**How it showed.** "Destinations added: 100.", the last a cut-off address.

**Cause.** The xz library takes the end of input at a block's header for the end of the stream.

**Fix.** At the end, the last bytes but for padding must be a stream's footer with its checksum.

**Test.** `TestAnXZFileIsWholeOrAnError`.

**Cost.** Nothing.

**Attempts that failed.** None is on record.
