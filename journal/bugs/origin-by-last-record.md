# A prefix got the origin of its last MRT record, or of its first BMP message

**Found by.** An independent model that tried to break the fixes of tables and lists.

**How it showed.** Real BIRD and FRR split a prefix over records. It got the origin of 1 route in 4, and lost its customer.

**Cause.** The vote was held within one record. BMP had no vote.

**Fix.** The vote goes on while the prefix does, and BMP uses the same function. Traffic for the default route also counts as for no prefix, where all shared it.

**Test.** `TestEveryTableCountsWithItsCommonestOrigins`, `TestAPrefixIsAnnouncedWhileAnyTableHasIt`.

**Cost.** A sync by BMP looks up each prefix that has several origins in every table.

**Attempts that failed.** None.
