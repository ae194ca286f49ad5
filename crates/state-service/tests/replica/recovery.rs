//! The installation of a new history.

use kiroa_state_service::{
    Installation, RecoveryRequest, ReplicaEvidence, ReplicaRequest, ReplicaResponse,
};
use kiroa_types::{MembershipRecord, VoterSet};

use crate::cluster::Cluster;

fn send_step(cluster: &mut Cluster, index: usize, request: RecoveryRequest) -> ReplicaEvidence {
    match cluster.send_request(index, ReplicaRequest::Recovery(request)) {
        Ok(ReplicaResponse::Evidence(evidence)) => *evidence,
        response => panic!("expected evidence, found {response:?}"),
    }
}

#[test]
fn history_is_installed_on_a_source_and_on_a_lagging_and_an_empty_replica() {
    for block_count in [5, 300] {
        let mut cluster = Cluster::create_voting(3);
        cluster.nodes[1].is_isolated = true;
        cluster.commit_blocks(block_count);
        cluster.nodes[1].is_isolated = false;
        cluster.nodes[2].disk.wipe_contents();
        cluster.restart_node(2);
        let source = send_step(&mut cluster, 0, RecoveryRequest::GetEvidence);
        let target = *source.headers.last().unwrap();
        let history_id = source.history_id.derive_child([1; 16]);
        let record = MembershipRecord::new(0, block_count, VoterSet::new(0..3));
        for index in 0..3 {
            let incarnation = cluster.nodes[index].incarnation;
            send_step(&mut cluster, index, RecoveryRequest::Detach { incarnation });
            let installation = Installation {
                incarnation,
                history_id,
                target,
                headers: vec![target.header],
                record: record.clone(),
                sources: [0].into(),
            };
            send_step(
                &mut cluster,
                index,
                RecoveryRequest::Install(installation.into()),
            );
            cluster.advance_time(2000);
        }
        for index in 0..3 {
            cluster.restart_node(index);
            let evidence = send_step(&mut cluster, index, RecoveryRequest::GetEvidence);
            assert_eq!(
                (evidence.history_id, evidence.record.as_ref()),
                (history_id, Some(&record))
            );
            assert_eq!(evidence.headers.last(), Some(&target));
            assert!(evidence.is_detached);
        }
    }
}
