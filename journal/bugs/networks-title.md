# The list of networks refused ordinary input

**Found by.** An independent model, testing the running server.

**How it showed.** A title, a header in a comment, or `192.0.2.10/30` cost the file.

**Cause.** Its rows are keyed by AS, so it does not go through `eachRow`.

**Fix.** It takes all three. It still has its own loop over the shared sheet.

**Test.** `TestNetworksAreReadAsPeopleSaveThem`.

**Cost.** None is known.
