# F126: a restarted paged replica falls ever further behind

**Open.** Found by a model-run test of storage. These options come from reading the code; none was built.

**Cause.** Three voters each read a third of a block's buckets and share them, so they sustain more than one disk reads. A fetched block comes without buckets, and a paged store hashes every block.
A lagging replica therefore reads alone for the blocks that it has missed, and still reads its share of the current ones.

| option | obstacle |
|---|---|
| Peers send the buckets with the records | They have evicted and changed them, so they would read each again and undo its changes. |
| Peers send their logged bucket hashes | Only a load can apply hashes without the buckets (`LoadingTable`), and a live store would need the same path. It is the most promising one. |
| Copy a state instead | The replica lags again by the time of the copy and its load. |
