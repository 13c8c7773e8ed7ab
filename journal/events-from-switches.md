# Events from switches

*This is about [the model, which was not merged](going-on.md). The code that it names is in that entry's patch.*

## The problem

The old pool made an event when it found a site, and gave paths to it. A wrong grouping was final, so two causes shared an event and closed together,
and an event on a detour closed as undone when the first was mended. Now [the model](switches.md) says where paths are, and `plan/explain` only groups its switches.

## How it was measured

An `eval` run was recorded as the Grouper sees it: changes of switches, tallies and votes. Each traced move was labelled with its true cause.
A recording replays in about 3 s, where the run took 250. [The tools](events-from-switches/tools.patch) are throwaway code, laid over the build with `go build -overlay`.

The model, the listing and the search all changed between batches, and processor time was short. So only figures from the same recordings can be compared,
the samples are small, and all are tuning seeds.

## Which switches are one event

The unit is one spell of one switch. They are sorted by size, and each joins the larger group to which it is tied best, so no small one can tie two large ones together.
A second pass compares whole groups. Only groups that share a mark with a changed switch are sorted again. The group with most overlap keeps the id,
so joining, merging and splitting are one mechanism.

| Option | Result |
|---|---|
| A kin is an event | Not built. A kin has no time of its own, and the two directions and families of one link share no hop. Kinship is one sign among others |
| A table of ties set by hand, like the old pool's ([code](events-from-switches/table-of-ties.patch)) | Of 118 occurrences, 9 lost over 0.5% of their seen paths to grouping, and 8 had over 1% of another's |
| Odds fitted by logistic regression on some 30 signs, with a bar for large parts | Kept. On held-out runs it misjudged pairs that weigh 12 to 15% of the true ones. Later, 4 and 6 of 141, but on other recordings and a better model, so the fit is not shown to beat the table |

The fit grows each group by the true labels, and takes each candidate pair every few seconds, with a ridge towards guessed values.
It gave a long time between onsets a *positive* worth, since slight switches are found late, and others are on early for a background change. That one weight is set by hand.

## What changes gained

Each row is one set of recordings, replayed before and after. A row with several changes was not taken apart.

| Change | Occurrences | Before | After |
|---|---|---|---|
| Slight parts join at worse odds; more of what comes with an undo is held back | 16 | 11 duplicates, 3 short of paths | 4 and 1 |
| Gaps of a switch that keeps some paths are overlooked, and a lesser such part does not split off as undone; the earlier fit of true switches | 76 | 3 false undos, 5 events of noise | 1 and 0 |
| Large parts that began long after stay apart; agreeing peers need more moved paths | 121 | 17 duplicates, 1 false undo, 1 event of noise | 16, 2 and 0. The new false undo had been merged into another event |
| No near end is named where a tunnel may hide it | 121, then 141 | 4 misplaced | 2 |
| A check dates nothing at a link that never answered; a tenth of a link's paths must go dark, unless they agree | A quiet run with bad noise | 4 events of noise or stale imports | 2, with no loss on 167 occurrences |
| Switches that are not attested may not outweigh the rest of their event ([code](events-from-switches/cap-on-unattested.patch)) | The same | 4 | 16, so it was taken out |
| A flap's cause stays sure while the new round fits it | 141 | 87 placed | 87, so it was taken out |

Grouping and locating took about 1.5 CPU seconds for a run of 450 s with 30 vantage points. Full size was not measured.

## Wrong answers

At that point 40 drawn runs of 30 vantage points had 15 false events, 1,036 paths falsely verified and 5 false undos.
So the recorder was given the listing and the scorer's truth, and the replay a rough copy of the ledger and the scorer. A run replays in one to six seconds.
It knows a proof's time only to the next poll, and missed some small cases of `false_verified`. All figures below are from tuning seeds.

| What went wrong | Why | Change |
|---|---|---|
| Causes that were 87 s apart shared an event | A new cause begins as a slight switch. It joined as one, and what had been shown was then allowed to stand | A late switch waits, a large late one never joins, and an id stays with what it was shown for |
| Proofs from before the cause | A link had lost a few paths long before, or a part split off with its old proofs | Where links keep some paths, proofs count from the showing. Older ones pass only to an event that plainly began later |
| False events | Small duplicates beside an undo, silence that wavers, and switches that swell for two seconds | Those wait, and a switch infers only what its samples vouch for |
| Wrong paths late in an event | A switch that is off goes on listing paths, and no probe puts it right | It adds none |
| False undos | A reply after silences reads as a return, and so does one that came round a hole | No heavy switch may still be found away, and a hole needs a trace through it |
| 29 false events in one quiet run | A split and a merge alternated every second | What has split off is never merged back |
| On real routers, a second failure got no event | The first had dropped packets for a second, which made suspects of the links beyond. A move onto one then passed for a return | So brief a spell excuses only the routes that were traced in it |
| Two old events merged | One switch was redated for a moment | An onset that was shown gets no earlier, and old events must seem one for 7 s |

Each row below is one set of recordings, replayed before and after. No row was taken apart.

| Change | Runs | Before | After |
|---|---|---|---|
| A switch that is off adds no paths | 11 | 32 of 72 reached | 33 |
| Late switches wait and may not open meanwhile; an undo needs quiet | 11 | 32 reached, 5 false events | 34, 2 |
| Wavering, guessed and unsettled switches wait | 23 | 102 of 166 reached, 7 false events, 7 false undos, 71 duplicates | 102, 3, 4, 49 |
| Silence holds an event open; a shard holds back its own swelling | 23 | as above | 103, 1, 2, 43 |
| Fewer proofs are passed on; paths that double a report wait; each heavy switch is judged | 39 | 178 of 284, 4 false events, 7 false undos, 5 rounds with false proofs | 180, 1, 2, 0 |
| Ties fitted to 46 runs, and blended with the last fit | 17 | Grouping spoils 20 of 122; 1 false event | 16; 4 |
| The odds of causes fitted again | 39 | 195 placed | 193, though held-out loss fell by a sixth |
| A sure cause explains 60% of the moves, not 75% | 23 | 119 placed, 5 misplaced | 125, 5 |
| It needs a chance of 0.7, not 0.8. We took 0.75 | 23 | 119, 5 | 126, 5 |

Rules that gave 3 wrong answers on the 23 runs they were made on gave 13 on the next 16. Expect the same of the last rows.

These gained one occurrence of 72 or none: keeping a report for 10 s, keeping it while its chance is over 0.45, and a trial of 12 s.
So most lapses are not flicker. The model is wrong for longer than a ledger can wait.
A first try, which gave every late switch an event of its own, raised duplicates from 90 to 146 and false undos from 7 to 12, since a small duplicate is what closes wrongly.

## What is left

- **One switch that serves two causes** joins them, and no grouping can help that. Two black holes in one AS, ten seconds apart, are one event too.
- **False events.** A quiet run with bad noise still replays with two, and runs with a fifth of the imports stale show about two events of stale imports each.
- **False undos** remain where a detour is silent and the old hop is short of replies, and where two causes share an event.
- **Causes.** Many that are not placed are guessed rightly, but are not sure.
- One run had four revised answers, whose cause we did not find.

## What failed, and wrong guesses

- **"A switch comes on when its cause does."** A few stale or background paths turn a busy link's switch on, and minutes later an event moves thousands by it. The onset is now the first move that is like the bulk. One switch that serves two large causes still joins them.
- **Splitting whenever the odds say so.** Young switches change their size a hundredfold, and their blame passes from link to link. Each split is an id that may prove false. A part now has to seem another's for 7 s, and slight ones never leave.
- **"Off means back."** A switch also goes off when another takes its blame, when it has moved fewer paths than it seemed to, or when routers find a way round a hole. So an undo needs paths seen back, and a switch that another has taken over undoes nothing.
- **Eight imports that agree are beyond chance.** With a fifth of the imports stale, three runs showed 25 false events. Stale imports gather on spare links, and empty them. Asking whether other paths to the same origins left too brought four runs to 5.
- **Fitted odds alone, to tell a true switch.** They grew with the count of traces, so any patch of stale imports passed in the end. They now only veto, and something must also show what stale imports cannot.
- **Polling those other paths once.** The poll came before most shards had seen a path leave, and one event of 18,000 paths waited 151 s. It is repeated as they leave.
- **Waiting by the clock before showing.** After an election an outage that was over got shown. The wait is now for a path seen away that long after the onset.
