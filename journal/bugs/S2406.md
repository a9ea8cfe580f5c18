# S2406: an odd or missing date lifted the embargo

See [S2907](S2907.md), which has the same cause and fix.
