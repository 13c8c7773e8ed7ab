# "Back" needs proof

## The problem

Testers, who were models, got "every path is back" from a window in six ways while paths were dark or on a detour. In each, the count was of the paths that some list had as away, and the list was empty for another reason: its event had been untagged, lost or forgotten, there was no event, or the detour was hidden.

## The rule

A path is **back** if a later probe of ours shows that. It is **presumed back**, and called so, if enough others were traced or if the topology has its hidden link again. Anything else is **not known**, with the reason.

`recovery.judge` decides that for a round's paths. Events, post-mortems, "not back" and windows all ask it. `maintenance.survey` adds what no round of the window can show.
An outage's alert goes by the paths that are cut off, and shares only the jury that presumes.

## Options

| Question | Option | Why, or why not |
|---|---|---|
| Who speaks for an untraced path? | The other paths of its page | This was the bug: 43 or 536 paths, by the page's size |
| | A draw of 2,000 at each vantage point | 256 vantage points would read half a million paths for one description |
| | **The round's own sample** | It is the one that is traced after an undo, and that the summary rests on, so the two agree. A window reads all of a vantage point's paths anyway, and they speak for each other |
| A shard is lost | Keep witnesses for each window, as alerts do | They cover only what was found before the loss. The work may have been done while the shard was down |
| | **All of that shard's paths are not known** | Nothing says which crossed the work |
| An event expires | Keep it while a window has it | That would outlast `retain_days` by up to 38 days |
| | **Keep its size** | Four bytes and an id |
| A hidden link is drained | Store the steps that cross it | Up to 1 MiB, in a state that is written whole |
| | Compare only the number of paths that cross it | Each removed destination would look like a path that is away |
| | **That number, if a checksum of its links has changed** | A new metric that moves no path says nothing |
| A few paths take a detour, and make no event | Compare all that crossed the hop at the start with those that do now | Put off, since everyday changes take some paths off a busy router in any two hours. [It was built later](bugs/few-detours-called-back.md) |

None of the options that were left out was built. Their figures are by counting.

## What it costs

- `PathsNotBack` fires for 15 minutes after a loss or an expiry, even if the work went well.
- It also fires for a host that dies behind the window's router, or in its AS, during the work. And it fires beside the page of an unrelated incident that took paths off the window's hop. Probes cannot tell those from the work.
- A page of "not back" that has untraced paths reads their share of the round's sample too: at most about 2,000 paths.
- A shard with over 16,000 paths cut off gives only a sample of them. A few at the window's place may then be passed over, and the notice says "presumed" in place of "every path".
- A window gives the number of the paths that it presumes, and no bound.

## Tests

`TestNoStoryEndsInAnAllClearWithoutProof` plays 300 seeded stories against a stand-in for the cluster. They mix detours, refusals, hidden links, events that reach further than the work, missing traces, imports, small outages, losses and retention.
Each count must be exactly the paths that are away or unproven, so a vague answer fails too.
