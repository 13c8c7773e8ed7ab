# Lists lost cells, or took the wrong column, in silence

**Found by.** An independent model, testing the running server.

**How it showed.** In a table of origins, `max_length` or `path_length` became the prefix's length, `Studio, 54` made AS54, and the last of two origins won. `Shop # 5,100` lost its weight. A network lost its name under `company`. Traffic ignored `bgp_prefix_length`.

**Cause.** Origins had a rule of their own for lengths, which took the last column with such a word, and did not check a row's width. Comments were cut before the table's width was known. The lists of headings were short.

**Fix.** Origins and the check for unread lengths share `describesAddress`. Two such columns that differ are refused, and so is a table with only a doubtful one. A comment is refused if the table has room for its cells. More headings name a network; one that is still unknown is passed over.

A second model found that `Studio, 54` still made AS54 when the last column was empty, since an empty surplus cell passes for a closing separator. Such a row is now refused if the cell where the AS number would have slipped to holds one, even where the row only has a closing separator and a number there. Weights and traffic share that check. A row that also leaves out its last cell has as many cells as its header, and so is a valid row with another meaning: nothing can tell.

A third found that a blank cell in columns of spaces moved the next one under its name, which gave `customer=900`. A short row is now refused if it is blank under a whole cell of the first full row, and goes on after it. It also found that the refusal of comments kept an upgraded server from starting, on exclusions whose notes nobody reads. Both doubts now go with the row, and each kind of list heeds them only if it reads those cells. The first version counted a quoted name as two cells, and guessed from the header when an exclusion could lose its range. A fourth model broke both. An exclusion is now also read with its comment as cells, and must pass both ways. Of `asn` and `origin_asn`, the second is now the origin.

**Test.** Those in `lists/columns_test.go`.

**Cost.** Some files that were read rightly are now refused: origins with an unquoted comma or space in a last column, and a short row whose comment has a separator.
