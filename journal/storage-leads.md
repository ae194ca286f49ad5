# Leads in storage

A model-run review listed these as possible bugs. They were settled by reading the code.

| lead | result |
|---|---|
| A replica that becomes empty after a failed replacement keeps its admission height. | Safe. Every installed state calls `forget_admission`, and an empty replica does not vote. |
| A lagging peer refuses a header repair; a transient read error stays reported. | [Fixed](f19-recent-headers-beside-old-damage.md). |
| The export reads one coordinator's height. | It reads [every node's](n-export-ignores-height-of-shards.md). |
| An export from nodes of 0.1.0 fails with a decoding error. | The error [names that cause](k24-export-of-old-blocks.md). |
| A repair loses old receipts. | [Fixed](k25-repair-drops-retained-blocks.md) if a peer has them; otherwise no file does. |
| A transfer restarts for long with a very short retention. | It must, if the source drops a block between two requests. The receiver fetches blocks before segments, so the default of 1,024 blocks needs a pause of that length. |
| The feed has gaps after a rolling restart that enables it. | Only among blocks from before the last restart: a replica logs a fetched record in its peer's encoding. The stream fails there and skips nothing. |
| A voter keeps losing ground, or a slow disk never catches up. | [Fixed](n-replay-slower-than-commits.md): a replay synced too often. It still suspends checkpoints, which only leaves it the disk. |
