# `paths --unreachable` listed 64 of 2,000 refused paths

**Found by.** An independent model testing the clients and connectors.

**How it showed.** With `--event` it listed all 2,000. Without, the count stayed at 64, and nothing said that it was short.

**Cause.** With no event it went by stored routes. Only a sample of a large event is traced, so the rest keep their old ones.

**Fix.** The flag, and `ListPathsRequest.unreachable`, are refused without an event. The manual showed them only with one.

**Test.** `TestPathsCanBeSiftedForTheUnreachable`.

**Cost.** No one call lists every unreachable path. Release 0.1.0 had none either.

**Attempts that failed.** Adding the open events' new routes was considered and not built: it would still leave out, with no word, the untraced paths of events that have closed.
