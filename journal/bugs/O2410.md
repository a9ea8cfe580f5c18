# O2410: a printed list was misread

See [A2407](A2407.md).
