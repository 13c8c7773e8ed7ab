# An upload of empty entries took gigabytes

**Found by.** A model reading the fix that admits requests by their bytes.

**How it showed.** An import of 64 MiB of empty records took a server to 4.0 GiB for 11 s, and was then refused.

**Cause.** Room was counted in bytes on the wire, where an entry may be two. Decoded, it is over a hundred.

**Fix.** An upload is weighed by its entries before it is decoded. Uploads share 640 MiB of that, and a heavier one is refused. The same import now takes 0.23 GiB and 1 s,
and the heaviest that is let in 0.7 GiB.

**Test.** `TestAnUploadOfTooManyEntriesIsNotDecoded`, `TestUploadsAreAdmittedByTheirWeight`, `TestTheLargestUploadOfRealRecordsIsNotTooHeavy`.

**Cost.** One more copy of each upload and one more pass over it. A compressed one is inflated once more. Over 5 million entries must go in parts.

**Attempts that failed.** None.
