# Speed on separate machines

## First question

Why does a preloaded peak block need 55 to 60 ms from its plan to its last output on the production layout, when earlier runs needed 30, and why does its
result take 16 to 22 ms? One machine has no links, and its nodes share cores, so it cannot tell. The smallest cluster with those links is the production layout.

## Second question

What do the summaries, values and templates before the ordering, the prepared keys and the placement by stolen time gain with real links, and what
remains? Does the leader hand over in time when it is busy or its zone is lost?

## Third question

The second set of machines was too noisy to rank the placements. Does a serial executor without a batch pay, and do two batches on each of eight shards?

## Fourth question

What are the final figures of every target load against `71430b70`, and what does each change gain by itself? That takes two production layouts, so that the
runs fit into half an hour, and the 48 disks of 5 billion keys.

## Fifth question

The fourth set had no AVX-512, so signatures limited it. What are those figures on processors with IFMA, for which the goals were set?
