# What belongs in the manual

**Problem.** At `3eb25180` the README and `docs/` had 33,700 words by `wc -w`. Each fix had added its exception, and each shortening had made the sentences denser.
A model that read it as a newcomer could not act on parts of `events.md`, and the README's known issues were a table in no order, with words that only the tests use.

**Decision.** A page gives one real output, then the rule, then the exceptions that change what a user does or believes. A threshold that only explains how the code gets there is kept beside that code.
What the program says of itself gets a pointer: flags, metrics, the fields of a call, an export's columns, and the wording of refusals.

| Moved | To | Words |
|---|---|---|
| Every score but the main ones | `internal/lab/score/README.md` | 1,150 |
| The keys of a scenario | `scenarios/README.md` | 1,050 |
| The exact rules of outages, windows and delivery | `internal/alert/README.md` | 600 |
| How the simulated network works, and its figures beside real ones | `internal/lab/network/README.md` | 500 |
| How rations, silent hosts and resets are told apart | `internal/prober/README.md` | 350 |

That left 24,800 words: about 3,650 were moved, and 5,250 cut. Much of what left `events.md` and `planner.md` was already in the notes of the planner and the store.
The known issues grew by 350, since each now has a sentence in the README and a section that can be read alone.

**Not done.** The aim was 22,000. The rest is mostly limits, procedures, and the tables that tests require of every setting and call. Going further meant dropping limits or packing sentences again.
