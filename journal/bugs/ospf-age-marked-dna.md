# OSPF dumps of FRR 9 and 10 were refused

**Found by** a tester, a model.

**How it showed.** `"146(DNA)" is not a number`, for about half of all ages.

**Cause.** From 9.0 on, FRR may print a mark straight after an age.

**Fix.** The mark and the DoNotAge bit are passed over.

**Test.** `TestRealDumpsGiveTheWaysThatTheirRoutersTook`.
