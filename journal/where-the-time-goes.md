# Where the time goes

## The question

Three nodes on one machine share a disk and their processors, so they cannot show what limits a real cluster. On twelve servers of 8 cores,
which the global day must fit, at the peak of 1.5 million events a second, the spike of 4.5 million, and beyond it: are the machines computing,
on disk or waiting, which are last, and why?
