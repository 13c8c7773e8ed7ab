# Whether a fault is at a place

## The problem

Windows, rules, the search by AS, the page's search, `impact` and `quality` each had a test of their own. Each knew some of a link's far end, its other IP version and the table of networks, and testers found what each lacked.

## The choice

What an operator names is an `alert.Area`, and a cause is a list of `alert.Place`. `Area.Has` alone compares the two. `faultIn` asks it of a cause and its suspects, for rules, searches, `impact`, `report` and `quality`. The page has no test of its own, and asks with `ListEventsRequest.hop`.
Windows ask `Area.Has` of the same places, and also of the hops that sampled paths left, since they must decide on a guess.

## A window and a guess

Two links in a row that carry the same paths give the same traces, whichever fails. So one of two errors must be made.
To size them, the scorer was patched to print the cause at each poll. These are 49 failures of a link with 1,500 paths, on seeds from 7001, with 12 vantage points, 5,000 destinations and 50 probes a second.

| Seconds after it was shown | The right link | Guessed wrong, the right one a suspect | Guessed wrong, no suspect | Surely wrong |
|---|---|---|---|---|
| 10 | 43 | 5 | 1 | 0 |
| 20, 30 and 70 | 43 | 4 | 1 | 1 |

| Option | What it costs |
|---|---|
| Cover any suspect, as before | A fault beside the window's link pages nobody until the window ends |
| Wait until the cause is sure | Nothing is gained: no wrong guess was put right, and 13 were never sure |
| Cover only the best guess | Up to 5 of 49 planned works page |
| **That, or a suspect that a router spoke of** | The same without feeds. With them, only work that no router logs, such as a change of metric |
| Probe the two ports | Not built. A drained port, and one whose session has failed, both still answer |

A missed page was ranked worse than a needless one that names the window. Against that: during a window, the work is far likelier than a fault next to it, so most pages of this kind will be needless.

## A guess on the detour, or against a router's word

A detour that is shorter than what paths left is often the guess. It then favours none of the links left, so a window needs all that are suspects, or a router's word. An event names five suspects at most, so a full list clears no link.
A router that speaks of another link that the same paths left outweighs a guess at the window's. Words about the detour do not, since the work itself sends routes there.

**Cost.** Without feeds, work on one of several links in a row now pages whenever the guess is on the detour. So does work that no router logs, if the next link was spoken of in the two minutes before. Neither rate was measured.

**Left.** With no router's word, a fault that is guessed to be on the window's link is covered. Its traces are those of the work itself, so paging for it would page for all work on such links.
That was tried: a window covered no guess while another suspect link had been left by the same paths. On FRR, with syslog and BMP, draining the window's own core link by its metric then paged, which it otherwise does not. So it was not kept.

## Every candidate, or a page

That was taken up again, since a fault that hides behind a window is a missed page, and the page that replaces it can say just what is known: "At A or B. Planned work W is at A."
A candidate is a suspect that three in four of the paths which left the guess left too. So a twin in the other direction or IP version is none, and nor is a suspect on the detour. The way back from settled work is exempt, since all its candidates are on the work's own detour.

**Cost.** In the table above, 13 of 49 links were never sure. Without a router's word, work on up to that share now pages, where up to 5 did. That bound was not measured again.
On FRR, with syslog and BMP, one run each: a peering that went down in its window was covered, and so was a core link that was drained by its metric. One that went down beside a window paged.
A peering that was drained by preference, which no router logs, now pages in its own window, since the link after it carries the same paths. With the peer's AS named too, it was covered.
