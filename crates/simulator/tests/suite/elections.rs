//! Elections whose adoption is slow or cannot end. Every run checks P1 to P5.

use kiroa_protocol::JobClass;
use kiroa_simulator::{DiskOutcome, Fault, FaultKind, FrameAction, FrameFilter, NodeSet};

use crate::support::{
    assert_run_passes, assert_scenario_passes, build_scenario, build_topology, millis, name_replica,
};

const CRASH: FaultKind = FaultKind::Crash(DiskOutcome::Intact);

fn delay_links(milliseconds: u64) -> FaultKind {
    FaultKind::affect_links(
        NodeSet::All,
        FrameFilter::All,
        FrameAction::Delay(millis(milliseconds)),
    )
}

/// The first partition needs a replica whose round trip outlasts a lease. A replica of the second
/// partition promises every epoch after its adoption has begun.
#[test]
fn slow_adoption_ends_although_a_replica_always_promises_late() {
    let (distant, start, lasting) = (name_replica(0, 0), millis(1500), Fault::WHOLE_PHASE);
    let faults = vec![
        Fault::new(millis(0), lasting, distant, delay_links(170)),
        Fault::new(millis(0), lasting, name_replica(1, 0), delay_links(400)),
        Fault::new(start, lasting, name_replica(0, 1), CRASH),
        Fault::new(start, lasting, NodeSet::ActiveCoordinator, CRASH),
    ];
    let mut scenario = build_scenario(build_topology(2, 2, 2, 3), millis(1600), faults);
    scenario.phases[1].required_block_count = 4;
    scenario.options.replica.storage.min_checkpoint_log_bytes = u64::MAX / 2;
    scenario.options.replica.catch_up_reply_bytes = 2 << 20;
    assert_scenario_passes(scenario, &["check.progress_under_faults"]);
}

/// One replica alone has logged the end of the prefix. Its disk hangs at each step of the election.
#[test]
fn election_leaves_out_the_only_holder_of_the_prefix_if_its_disk_hangs() {
    let (holder, lasting) = (name_replica(0, 0), Fault::WHOLE_PHASE);
    let others = NodeSet::List(vec![name_replica(0, 1), name_replica(0, 2)]);
    let drop_outputs = FaultKind::affect_links(
        NodeSet::Shards,
        FrameFilter::Kind("output"),
        FrameAction::Drop,
    );
    let stall_jobs = |class| FaultKind::StallJobs(Some(class));
    for hang_time in (400..1200).step_by(40).map(millis) {
        let faults = vec![
            Fault::new(millis(0), millis(210), others.clone(), drop_outputs.clone()),
            Fault::new(millis(200), lasting, NodeSet::ActiveCoordinator, CRASH),
            Fault::new(
                millis(200),
                millis(1300),
                NodeSet::Coordinators,
                delay_links(20),
            ),
            Fault::new(
                millis(200),
                lasting,
                holder,
                stall_jobs(JobClass::Background),
            ),
            Fault::new(hang_time, lasting, holder, stall_jobs(JobClass::Log)),
        ];
        let mut scenario = build_scenario(build_topology(2, 2, 1, 3), millis(1500), faults);
        scenario.phases[1].required_block_count = 4;
        assert_run_passes(&scenario);
    }
}
