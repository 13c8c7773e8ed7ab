#!/bin/bash
# Prints a drawn scenario that is cut down to a small cold start: ./cold.sh BINARY SEED, for a seed of the 30-vantage-point shape.
"$1" draw "$2" | sed -E 's/routers: 24000/routers: 3000/; s/destinations: 30000/destinations: 1500/; s/^start:.*/start: {routes: none}/' |
	perl -pe 's/size: (\d+)/"size: " . int($1 \/ 20 + 50)/e'
