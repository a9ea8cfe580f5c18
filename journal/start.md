# The start, until each shard has a leader
