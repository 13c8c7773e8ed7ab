# Requests within the limits took gigabytes of a server

**Found by.** An independent model testing the clients, and another stressing the programs.

**How it showed.** One call of 32 kB with gzip took 1.8 GB, and eight uploads of 64 MiB at once 3.5 GiB.

**Cause.** The limit of 1 MiB counted bytes on the wire, and requests were admitted by count.

**Fix.** Each call's limit holds after decompression. Requests over 4 KiB wait for room by their size before they are decoded: 64 MiB for uploads, and 8 MiB
each for calls and streams. A long one of unknown size counts as the largest.

**Test.** `TestACompressedRequestHasTheLimitOfAnyOther`, `TestRequestsAreAdmittedByTheirBytes`.

**Cost.** Large uploads take turns, and so do compressed ones of over 64 KiB. One that waits too long is refused with `resource_exhausted`.

**Attempts that failed.** None.
