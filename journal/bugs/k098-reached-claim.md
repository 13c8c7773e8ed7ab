# K98: JSON lines were believed when they claimed `reached`

- **Found by** an independent model testing the clients.
- **Showed as** a converter's route that ended at a router, served as `reached`.
- **Cause:** nothing compared the last hop with the destination. That alone cannot tell, since a destination may answer from another address.
- **Fix:** an export marks that case as `alias`, and an unmarked claim becomes a `gap`. Release 0.1.0 had no such mark, so the lines of our own flow
  and of events are still believed. So are the API and the bulk format, which carry what a reader of files has already judged.
- **Tests:** `TestAClaimOfReachedNeedsTheDestinationOrAnAlias`.
- **Cost:** one more optional field in JSON lines.
- **Failed attempts:** none.
