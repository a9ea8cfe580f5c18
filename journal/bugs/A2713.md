# A2713: an evening start cut the points to the floor

See [O2101](O2101.md), which has the same cause and fix.
