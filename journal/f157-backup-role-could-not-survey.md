# F157: an export with backup credentials failed without a coordinator

**Found by** a model-run test of operations. The export ended with `/kiroa.v1.State/Recover needs the admin credentials`.

**Cause.** A replica's evidence is one request of the method `Recover`, and access was decided by the method's path alone.

**Fix.** The role `backup` may call that method, which refuses it everything but `GetEvidence`. Its call also does not confirm a moved replica's address, as an admin's does. The role
could already read every header and block. A method of its own was rejected: an export would need both for the replicas of the previous release.

**Tests.** `backup_credentials_export_without_a_coordinator`, `backup_role_reads_the_state_but_changes_nothing`.
