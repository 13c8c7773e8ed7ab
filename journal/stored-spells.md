# Storing each path's outage

**The problem.** Whether a path was cut off was [worked out from its history](set-of-cut-paths.md), and cached. But a history is not only ours, and does not last. Testers, who were models, found six ways in which something other than a probe decided it:

| What decided | What users saw |
|---|---|
| The route had been imported | [No page for a small outage](bugs/imported-outage-never-pages.md) |
| A later import, good or bad | [An all-clear, or no page](bugs/import-ends-outage.md) |
| Retention | [An all-clear](bugs/retention-ends-outage.md) |
| The release under which it broke | [No page](bugs/upgrade-forgets-dark-paths.md) |
| What a server had cached | [Three servers, three lists](bugs/unreachable-differs-by-server.md) |

The rule now is that only our own probes begin or end an outage. `cutoff.Follow` is its one owner: it takes a path's spell and one trace of ours, and gives the next.

## Where a spell lives

| Option | For | Against |
|---|---|---|
| The history, read without its imports | Nothing new is stored | It cannot say that checks bore an import out, and retention still ends an outage |
| The history, with a note in the row that begins a spell | One source for the past and the present | The note goes with its row. A report would also lose a spell that began before the days that are kept |
| **A record in the shard, and a row when it ends** | No cache, and no history is read. All replicas agree | A cluster version, and an upgrade that must find the spells in force |

Only the last was built. The earlier design had rejected it because applying an entry cannot read history. The leader can, and logs what it reads.

A record has the usual route, the last one and three times. A removal pauses it, because the first trace after that cannot tell an outage from a host that never answers. It goes when the removed path's history does.

## When an import is no longer a guess

| Option | Why not |
|---|---|
| Once any check agrees with it | A stale import of a host that has gone agrees at every router. It would page |
| Once a check is answered by its last hop: one bit | By the code, about half of a path's turns aim elsewhere. At full size a turn comes every few hours, so a router's outage could go unpaged for a day |
| **As far as a check has been answered** | Chosen. A break before that hop is ours, and one beyond it is a guess |

The depth takes six bits that were spare in each path's stamp, so it needs no memory. A trace that only carries an import's last hops over does not vouch for them.

A guess is listed, marked as having no known usual route, and counts only in an event. So is a path that loops or is dark from its first trace.
One more thing makes a guess count, as it did before: triage finds that the routers which it lost had answered on other paths, and have not since. Three old tests held that, and a first version without it failed them.

A refusal that the store takes for no change, since it had been beyond the route's gap all along, begins no spell. The first version missed that, by review: any reroute of such a firewall's paths would have counted them as cut off.

## Imports that disagree

Leaving imports out of the spell is not enough. The prober compares each trace with the stored route, and the watch aims by it. So an imported refusal makes the true one no change, and an imported route that goes further makes a silent host dark.

| Option | Why not |
|---|---|
| Adopt the import, and keep our own route beside it | The watch, triage, the orders and the events would each have to know which to use |
| Adopt it, and put the route in doubt | An archive of another tool's traces would put millions of paths in doubt, and spend the budget |
| **Set it aside** | Chosen. It was already done for imports that end in stars |

So an import replaces a route whose end we have seen only if it ends the same way. The first version broke the promise that imports may come in any order, and an old test showed it: a late import was judged by nothing.
Readers now judge those, but only after a route that probes had borne out. Otherwise an archive that is imported late would lose its own outages.

## The upgrade

From version 4 each entry of the leader's carries the spells of up to 8,192 paths, from at most 64 histories, until all are done. Until it has come to a path, and before version 4, readers replay that path's history.
Reports do so for as long as rows from before are kept.

## The test

`TestImportsRetentionAndReloadsChangeNoSpell` gives two shards the same probes and removals, in 400 seeded stories of 40 steps. One also gets imports of any kind and date, keeps one day of history, and is reloaded. Their spells must be the same after each step.

## Costs

- An import that disagrees with our probes is never the path's route, even if the prober has gone for good. Removing the destination lets it in.
- Between the first server's upgrade and version 4, the rules read histories with no cache. The earlier design measured that at 26 ms for 2,500 paths.
- Checks from before version 4 are not known to have borne anything out. An imported route is a guess again until its next check.
- An outage that 0.5.0 had already lost to retention, or had called a correction of a path's first route, comes back as a guess.
