# A network of one address cost a table of origins

**Found by.** An independent model, testing the running server.

**How it showed.** IPinfo's layout was refused.

**Cause.** The next cell was always taken for a length.

**Fix.** Under a header with no lengths, it is one address, unless a bare number follows it. Taking that too was tried, but `address,asn` over `192.0.2.0,24` must stay refused.

**Test.** `TestAnOriginMayBeForOneAddress`.

**Cost.** None is known.
