# An inventory's `unit` column was ignored, and a port left out its sub-interfaces

**Found by.** An independent model that tested lists. The second half showed while it was being fixed.

**How it showed.** A Junos export with `interface` and `unit` loaded with every VLAN of a port under one name, so no window could name one of them.
Where the inventory did say `et-0/0/1.100`, a rule or a window on `core1:et-0/0/1` left that out.

**Cause.** Unknown columns are ignored. Only router feeds knew that a port takes its units with it.

**Fix.** A number in such a column is joined to the name. `Port.Names`, which all commands and rules use, gives a unit its port's name too.
It does so only in the form with a colon. The form that answers show also finds an address's twin in the other IP version, which must be of the same unit.

**Tests.** `TestAUnitColumnNamesTheSubInterface` and `TestAPortStandsForItsSubInterfaces`.

**Cost.** A column of rack units that is headed `unit` is taken for sub-interfaces. The port's own name still finds them.

**What failed.** At first a port always stood for its units. A second model showed that `impact` then refused a routed port with a unit on a LAN. A port with an address now keeps its meaning there (`TestAPortWithAnAddressIsThatAlone`).
