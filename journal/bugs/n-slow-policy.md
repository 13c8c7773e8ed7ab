# Exclusions that took over 6 s to download never arrived

**Found by.** A model reading the fix for long lists of exclusions.

**How it showed.** With 150,000 exclusions and a link of 1 Mbit/s, a prober began the download again and again, and sent no probe.

**Cause.** A prober gave each call 6 s in all.

**Fix.** The 6 s start again with each piece of the reply. One that outlasts the lease still delivers its policy, and the next call renews the lease. The protocol is the same.

**Test.** `TestAProberWaitsForAReplyWhileItIsComing`, `TestAProberOnASlowLinkStartsUnderALongListOfExclusions`.

**Cost.** Such a prober is idle for most of each download, and any change of its policy sends the whole list.

**Attempts that failed.** Counting each read as progress: a read of a chunked body returns only once its buffer is full, so reads are kept to 4 KiB.
