# The last sweeps of seeds

**Questions.** Which seeds of 58008000..58010000 and 58024000..58026000 run so long, and do they end? Do 100,000 new seeds keep every promise on the final code?
They take about 25 core-hours, so they ran on separate machines, in processes with a timeout.
