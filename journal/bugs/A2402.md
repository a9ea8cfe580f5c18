# A2402: a cell had two readings

See [A2400](A2400.md), which has the same cause and fix.
