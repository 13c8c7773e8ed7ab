# A disk that had seen only a founding founded a second cluster

- **Found by:** the simulation, on seed 4876 of `plain`.
- **How it showed:** Two of three founders had no data, and `peers` that left out the third, which was cut off. They founded another cluster.
- **Cause:** A disk with no election on it is taken for empty, and its list of the founders was thrown away with the rest.
- **Fix:** That list becomes the server's note, so it asks them all first.
- **Test:** `TestADiskThatHasSeenOnlyAFoundingAsksAllTheFounders`.
