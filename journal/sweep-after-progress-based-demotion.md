# Seeds after the demotion by progress

**Question.** Demotions by progress, the turns of queries, the restored versions and the new link priorities change most runs of the simulator. Do 50,000 new seeds keep every promise?
A defect shows about once in 5,000 seeds, and 50,000 take 6 core-hours, so the sweep runs on separate machines.
