# Locating an event

## Results

On the tuning seeds, 68% of occurrences are placed and 2% misplaced, against 60% and 44% if the earlier causes are taken as sure.
