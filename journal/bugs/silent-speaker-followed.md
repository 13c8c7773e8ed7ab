# A silent BGP-LS speaker was followed for 47 s

**Found by** a tester, a model.

**How it showed.** A failure that the second speaker reported in that time was never an event.

**Cause.** A session offered its frozen table until its hold time ended, and the 15 s of silence were counted from its last offer.

**Fix.** An offer says how long its speaker has been silent, and the topology is dated by that. The second now takes over after 15 to 20 s. The dead session of a speaker that has restarted can no longer undo the new one's table.

**Test.** `TestAnOfferSaysHowLongItsSpeakerHasBeenSilent`, `TestAFrozenSessionsOffersKeepNoOtherOut`.
