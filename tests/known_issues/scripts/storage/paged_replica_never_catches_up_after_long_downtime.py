"""As restarted_paged_replica_never_catches_up, but the replica is down for 30 s. It then lags by more than four
times the blocks whose buckets fit an eighth of its pool."""

from local_cluster import run_scenario
from restarted_paged_replica_never_catches_up import run

run_scenario(lambda cluster: run(cluster, downtime_s=30))
