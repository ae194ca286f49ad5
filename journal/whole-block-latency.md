# The latency of whole blocks with late messages

## Questions for separate machines

One machine has no links and shares its cores. In the production layout with late messages: which steps make the p50 and the p99 at
base, sustained and peak load, which threads and functions use the CPU at base load, and what do the number of slices, the
upload window and TCP's congestion control change?

Later questions: what do capacities give with IFMA, do more or fewer upload rounds or a larger window help, and what is the unpaced rate now?
