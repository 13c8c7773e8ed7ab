# The paths at no site

## The problem, and how we knew

Sites find the paths through a few hops. In 48 of 97 misses of small drawn scenarios, most missed paths were at none.
We logged what became of each such path: every check that differed, every trace, and its fate. On drawn seeds from 63003, with 30 vantage points:

- **Most had been seen.** A roll call or a survey had found them to differ, often five times over, and nothing traced them. Or they were traced, and filed as corrections of stale imports, since no key had them.
- **Their roll calls succeeded,** with cells such as "4 of 4 moved". Those were too slight for an event, and tied to none.
- **The survey aimed badly.** Without a key it asked a route's end and its middle, and gave up after two seconds of budget.
- **Nothing followed a zone** beyond its first hop and its own origin, and no other shard heard of it.

## The design

[The planner's notes](../internal/plan/README.md#candidates) have it. One queue of ranks replaces the survey's list, its allowance of blind looks, and the follow-up of single changes.
