# Probing through overload

One `changewatch import` could hide an event, and twelve servers that were short of cores fell into elections that lasted as long as the load.
[`overload/`](overload/) has the scripts. [Operations](../docs/operations.md#under-too-much-load) says what a server now does.
