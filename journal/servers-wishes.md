# Settings that every server has, and the cluster has one of

`budget` and `retain_days` are flags of each server. The budget was read by whichever server led a shard, and retention was
written by whichever led the catalog. So a restart or an election changed them without a word to probers, or deleted history.

Now each server logs its own figures in the catalog, as the setting `wish/NAME`. The catalog's leader puts in force the lowest budget
and the longest retention among the members, and cuts retention only once every member has spoken. The budget is part of the rules,
so a change raises their version and reaches running probers.

Letting the catalog's leader commit its own flags was the simpler way. It was not taken: with 90 days at one server and 7 at another,
an election would still delete 83 days, and a server that never led would never be heard.

`hop_cap`, `strategy` and `seed` stay with each shard's leader. They are in force once every server has been restarted, and nothing stores them.
