# A whole day, and runs on many machines
