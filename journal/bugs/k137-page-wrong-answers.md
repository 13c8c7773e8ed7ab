# The page gave wrong rows, counts and denials

**Found by.** An independent model testing the page against the command line.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A cleared filter still applied | only Enter was heard | an emptied box applies at once | `TestAFilterThatIsClearedNoLongerApplies`, `TestAFilterThatWasNotEnteredAppliesWithAState` |
| A vantage point named `6042` or by an address had no paths | its kind was guessed from its name | the page's links say `vp:6042`, and a typed name gets a pointer there | `TestAVantagePointLeadsToItsPathsWhateverItsName` |
| A customer outside the sample had none unreachable | `Impact.unknown` was ignored | it is shown | `TestPathsWhoseFateIsUnknownAreNotShownAsReachable` |
| `vp00 tier=gold` gave 0 paths | it was read as one label | a label with spaces that nothing has is refused | `TestTwoFiltersAtOnceAreRefused` |
| A post-mortem without scripts lacked its figures | see [k035](k035-moved-but-unreachable.md) | gone with that | `TestWithoutScriptsAPostMortemGivesItsFigures` |
| Text typed straight after Enter was lost | the box was rebuilt, and later refilled, from the address | it is left alone | `TestTypingGoesOnAfterAFilterIsEntered` |
| A filled hop hid the last change, or was named as joined | the last two rows were compared, and hops as sets | the last row with a zone is, and routes are lined up | `TestAHopThatWasFilledInIsNoChange` |
| A search denied a router while the inventory failed, cut its list at 100, or missed a long IPv6 spelling | errors were dropped, and addresses compared as text | errors are shown, and so is the cut, now at 1,000; addresses have one spelling | `TestASearchByNameSaysWhatItCouldNotFindOut`, `TestASuspectIsFoundHoweverItsAddressIsWritten` |
| An empty last page; a count that did not fit the rows; a link's states ignored | a token was taken for more rows, and the count and the rows each asked for the latest round | it looks one row ahead, names the round, and counts a lone page itself; states are a list, or refused | `TestTheLastPageOfPathsLeadsToNoEmptyOne`, `TestACountFitsItsRows`, `TestALinkGivesItsStatesOrIsRefused` |
| "Tracing…" for ever; "is offline" beside "current" | no deadline, and nothing cleared the message | 25 s; it goes when the path becomes current | `TestATraceThatIsNotAnsweredEnds`, `TestATracesFailureGoesOnceThePathIsCurrentAgain` |
| `--label` split at a semicolon | the flag library's default | turned off | `TestALabelMayHoldASemicolon` |

**Cost.** One more small call for each page of paths. Scripts that gave `--label 'a=b;c=d'` must repeat the flag.

**Attempts that failed.** None.
