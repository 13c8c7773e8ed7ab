# K83: cancelling a window, or removing a server, could not be repeated

- **Found by** an independent model that checked a record of clients' calls under faults.
- **How it showed.** After a lost answer, a second `EndWindow` gave `not_found`, and a second `RemoveServer` gave `failed_precondition`.
- **Cause.** Both left no trace, so a repeat looked like a misspelt name.
- **Fix.** The names of the last 1,000 cancelled windows and the last 64 servers that left are kept. A name that was never there is still refused.
- **Test.** `TestCancellingAWindowAndRemovingAServerMayBeRepeated`.
- **Cost.** A new field in the state of alerts, and one in the roster.
- **Failed attempts.** None.
