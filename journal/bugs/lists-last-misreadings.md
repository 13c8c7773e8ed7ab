# Five more misreadings of lists

**Found by.** An independent model that tested the clients. The tests are in `lists/doubts_test.go`, and each failed before its fix.

| How it showed | Cause | Fix |
|---|---|---|
| An exclusion with the comment `# asked by NOC, from 198.18.8.5` stopped the server. 0.3.0 took it | The check for a `#` inside a cell took any address in it for a second one | Only a cell that begins with an address, or may be a length, counts |
| In columns of spaces, `Shop # 5  24` made a /32 of a /24 | That check was left out for spaces | It takes two spaces for a gap, in a short row of aligned columns |
| A blank cell beside `New York` was filled by `New` | Words were counted, and not cells | Cells are counted, if the table's full row has wide gaps |
| Every router named `#N/A` was one router | Only addresses and numbers were checked | It counts as no name |
| 900 Kbps displaced 2 Gbps | A column of units was passed over | Units that differ are refused |

**Weighed.** A label `#N/A` stays text, as in 0.3.0. Refusing it would stop an upgraded server over a list that it had always read as written. The manual had said that any such cell is refused, and was corrected.

**What failed.** A second model showed that the rule for spaces refused a plain comment with two spaces in it, and so stopped a server. It now needs a header, and a mark that is one space from its word. `Mbps` and `mbps` were refused as two units.

**Since then.** A label `#N/A` counts as empty, as a name does. It stops no server, and those rows are no longer one customer.
