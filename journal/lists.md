# Read it rightly, or refuse it

A misread exclusion sends probes where their owner forbade them. At 78dd322 seven sample lists were misread without a word: `192.0.2.0,24`
under `address,prefix` excluded one address, a first row behind a zero-width space was dropped as a title, and a RIS dump's peer count
became its AS number.

## What was wrong with the model

The reader knew a few bad forms, and took everything else for a label or a title. Each report added a form. So the rule is turned round: text that
looks like an address, a length or a mask must be read, or the list is refused. Only a comment may hold one unread.

| Option | For | Against |
|---|---|---|
| Read more forms: netmasks, ranges, a column of lengths | fewer refusals | each is a guess. `192.0.2.0,24` is as likely a ticket number, and a range is seldom one prefix. Not built |
| Refuse every column but the first | cannot misread | customers and weights are columns, and every real list has notes. Not built |
| Refuse what may be part of a range (chosen) | a refusal names the line and costs a minute | a note that mentions an address must become a comment |

Exclusions are read more warily than destinations. An exclusion's other cells are thrown away, so a number after a bare address is refused unless
its column has a name such as `ticket`. A destination's cells are kept as labels, where they can be seen.

## How it was checked

The table of known forms passed at once. A property test then put stray characters and separators around a prefix, on any line, and required that it be
excluded or the list refused. It failed at its 28th case: in `192.0.2.0,24|` the cell `24|` was not taken for a number.
After that it passed 300,000 cases. Five clean lists were also saved again in 212 ways, as spreadsheets and editors do. None was misread. One was refused
although its content was the same: an AS number written `6.4500E+04`.

## Later finds

`Acme<tab>#<tab>198.18.1.0/24` as a first row lost its address to a comment, and the rest passed for a title. The first idea was one more case for tabs, but bars and
spaces do the same. So no comment may take a line's only address: between tabs the `#` is a cell, and otherwise the line is refused. That costs a header its right to end in a comment with an address.

Pasted traces now follow the same rule. Three ways to lose or forge a hop had one cause: an address that no time accounted for was dropped. Such a row is now refused with its line.
A test wraps every sample row at every space and requires the same trace.

275 variants of four lists, a pasted trace and an export gave no silent misreading. They did show that `64501.0`, which pandas writes for a column with a gap, was refused,
and that a terminal's colour codes hid a trace. Both are now read.

## The limit

A list could have 512 MiB, and one of 500 MB ran the command out of memory. Streaming the parser would not have helped, since a list is taken whole or not at all,
and it is the rows that take the room: 2.4 million destinations with three labels, 95 MB of text, take 1.8 GB and 11 s. So the limit is now 128 MiB, with limits on
lines and cells beside it. That is over twice a full routing table, and a file of 475 MB is refused in 0.4 s.
