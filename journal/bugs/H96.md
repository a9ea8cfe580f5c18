# H96: `plan` ran out of heap

Each thread kept an estimator for every region and every set of caps. With `examples/tidewell.toml` that filled 12 GB. Keys are now taken region by region, and only that region's estimator is kept.

In one run afterwards, `plan --shape tidewell` took 2.6 CPU-minutes in a heap of 3 GB. The run with the example's settings was not repeated, and no test bounds the heap.
