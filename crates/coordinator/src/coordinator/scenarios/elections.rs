//! Elections on disks that may be old. Every test proves P3.

use super::*;

#[test]
fn election_needs_a_quorum_of_the_latest_reported_record() {
    // Replica 2 was demoted. Replica 1 has that record, or was restored to an earlier disk.
    for (replicas, is_elected) in [("-vv", false), ("-uv", false), ("vu-", true), ("uu-", true)] {
        let mut fixture = Fixture::new(replicas);
        let holder = u16::from(replicas == "-vv");
        for partition in 0..2 {
            if let Some(status) = fixture.statuses.get_mut(&get_node(partition, holder)) {
                let record = status.record.as_mut().unwrap();
                record.set.voters.remove(&2);
                (record.sequence, record.learners) = (2, [2].into());
            }
        }
        fixture.run_milliseconds(3000);
        assert_eq!(fixture.is_active(), is_elected, "{replicas}");
    }
}

#[test]
fn restored_sole_voter_does_not_elect_alone_after_an_increase_of_the_tolerance() {
    // `min_tolerance` is 0 until the increase is complete. If the other replicas are empty, it has not
    // reached the records.
    for (replicas, min_tolerance, is_elected) in [
        ("u--", 0, false),
        ("u--", 1, false),
        ("uee", 0, true),
        ("uee", 1, false),
    ] {
        let mut fixture = Fixture::new(replicas);
        fixture.update_replica(0, |status| {
            status.record.as_mut().unwrap().set = VoterSet::new([0]);
            status.min_tolerance = min_tolerance;
        });
        fixture.run_milliseconds(3000);
        assert_eq!(
            fixture.is_active(),
            is_elected,
            "{replicas} {min_tolerance}"
        );
    }
}

/// Replica 1 could have lost its promise with its disk before replica 0 gave one.
#[test]
fn promise_counts_only_if_it_is_repeated_after_the_last_one_of_the_quorum() {
    let mut fixture = Fixture::new("vv-");
    fixture.run_milliseconds(1);
    assert!((fixture.statuses.values()).all(|it| it.promised_epoch > EPOCH));
    fixture.disconnected = [1].into();
    fixture.run_milliseconds(1000);
    assert_eq!(fixture.records.len(), 1);
    fixture.disconnected.clear();
    fixture.run_milliseconds(1000);
    assert!(fixture.is_active());
}

#[test]
fn election_that_drops_a_logged_block_keeps_the_voters() {
    let mut fixture = Fixture::new("vvv");
    for index in 0..3 {
        let status = fixture.statuses.get_mut(&get_node(0, index)).unwrap();
        status.versions.push(create_report(&[1]));
    }
    fixture.run_milliseconds(1000);
    let first_record = &fixture.records[1];
    assert_eq!(first_record.required_height, 0);
    assert_eq!(first_record.set, VoterSet::new(0..3));
}

#[test]
fn election_admits_an_empty_voter_but_refuses_more_than_the_tolerance() {
    for (replicas, verified_count) in [("ue", 4), ("uue", 6), ("uee", 0), ("uuu-", 6)] {
        let mut fixture = Fixture::new(replicas);
        fixture.run_milliseconds(1000);
        assert_eq!(fixture.count_verified(), verified_count, "{replicas}");
    }
}

#[test]
fn logged_block_is_adopted_only_if_it_is_the_one_that_a_shard_knows() {
    for is_rival in [false, true] {
        let (mut fixture, mut report) = (Fixture::new("uue"), create_report(&[1]));
        if is_rival {
            report.session.block_hash = kiroa_types::Hash::digest(b"rival");
        }
        (0..2)
            .for_each(|index| fixture.update_replica(index, |it| it.versions.push(report.clone())));
        fixture.announce_first_block(SHARD, EPOCH);
        fixture.run_milliseconds(1000);
        assert_eq!(fixture.count_verified() == 0, is_rival);
        let refusal = fixture.coordinator.election.get_refusal();
        assert_eq!(
            matches!(refusal, Some(ApiError::Divergence { height: 1, .. })),
            is_rival
        );
    }
}

#[test]
fn version_that_any_node_knows_binds_every_quorum() {
    let version = create_session().derive_version();
    let sources: [&dyn Fn(&mut Fixture); 5] = [
        &|fixture| fixture.announce_first_block(SHARD, EPOCH),
        &|fixture| fixture.announce_first_block(STANDBY, EPOCH),
        &|fixture| fixture.witnesses.get_mut(&STANDBY).unwrap().stored_commit = Some(version),
        &|fixture| fixture.coordinator.election.record_stored_commit(version),
        &|fixture| fixture.update_replica(2, |it| it.announced_version = Some((EPOCH, version))),
    ];
    for add_evidence in sources {
        for (replicas, log_epoch) in [("vvv", EPOCH), ("uuu", EPOCH), ("uuu", 0), ("uue", EPOCH)] {
            let mut fixture = Fixture::new(replicas);
            for record in fixture.statuses.values_mut().flat_map(|it| &mut it.record) {
                *record = create_record(log_epoch);
            }
            add_evidence(&mut fixture);
            fixture.assert_stale_refusal();
        }
    }
}

#[test]
fn version_that_a_shard_knew_binds_the_election_after_an_interrupted_adoption() {
    let mut fixture = Fixture::new("uuu");
    fixture.update_replica(0, |it| it.versions.push(create_report(&[1])));
    fixture.announce_first_block(SHARD, EPOCH);
    fixture.run_milliseconds(200);
    assert!(fixture.coordinator.election.is_leading());
    fixture.witnesses.insert(SHARD, Witness::default());
    fixture.start_replicas("u..");
    fixture.assert_stale_refusal();
    fixture.update_replica(0, |it| it.versions.push(create_report(&[1])));
    fixture.run_milliseconds(200);
    assert!(fixture.coordinator.election.is_leading());
}

#[test]
fn watermark_of_a_copy_binds_restarted_replicas_until_they_hold_it() {
    let mut fixture = Fixture::new("uuu");
    let header = Header {
        version: create_session().derive_version(),
        block_hash: create_session().block_hash,
        ..create_genesis()
    };
    fixture.update_replica(0, |it| (it.record, it.headers) = (None, vec![header]));
    fixture.assert_stale_refusal();
    (1..3).for_each(|index| {
        fixture.update_replica(index, |it| it.versions.push(create_report(&[1])))
    });
    fixture.run_milliseconds(200);
    assert!(fixture.is_active());
    assert_eq!(fixture.coordinator.get_committed_height(), 1);
}

#[test]
fn restarted_replicas_wait_2_seconds_for_a_node_and_its_late_answer_ends_the_epoch() {
    for (node, silent_milliseconds) in [
        (STANDBY, 1900),
        (STANDBY, 2200),
        (SHARD, 1900),
        (SHARD, 2200),
    ] {
        let mut fixture = Fixture::new("uuu");
        fixture.witnesses.remove(&node);
        fixture.run_milliseconds(silent_milliseconds);
        assert_eq!(fixture.is_active(), silent_milliseconds > 2000);
        fixture.announce_first_block(node, EPOCH);
        fixture.assert_stale_refusal();
    }
}

#[test]
fn leader_of_voters_elects_above_the_epoch_that_a_late_shard_follows() {
    for (epoch, revision) in [(9 * EPOCH, 0), (2 * EPOCH, u64::MAX)] {
        let mut fixture = Fixture::new("vvv");
        fixture.witnesses.clear();
        fixture.run_milliseconds(5000);
        assert_eq!(fixture.coordinator.election.epoch(), 2 * EPOCH);
        let witness = Witness {
            epoch,
            revision,
            ..Witness::default()
        };
        fixture.witnesses.insert(SHARD, witness);
        fixture.run_milliseconds(1000);
        assert!(fixture.is_active());
        assert_eq!(fixture.coordinator.election.epoch(), epoch + EPOCH);
    }
}

#[test]
fn slow_adoption_excludes_its_only_source_only_beside_a_verified_quorum() {
    for (replicas, start_height) in [("vvv", 0), ("vvu", 1)] {
        let mut fixture = Fixture::new(replicas);
        fixture.update_replica(0, |it| it.versions.push(create_report(&[1])));
        fixture.run_milliseconds(10_000);
        let start = fixture.coordinator.election.get_start().unwrap();
        assert_eq!(start.height, start_height);
    }
}

#[test]
fn crash_loop_of_one_replica_does_not_prolong_the_wait_for_a_silent_shard() {
    let mut fixture = Fixture::new("uuuu");
    fixture.witnesses.remove(&SHARD);
    for restart_count in 0..5 {
        assert!(!fixture.is_active(), "after {restart_count} restarts");
        // The new process reads the promise from its disk.
        let epoch = fixture.statuses[&get_node(0, 3)].promised_epoch;
        fixture.start_replicas("...u");
        fixture.update_replica(3, |it| {
            (it.promised_epoch, it.promise_incarnation) = (epoch, None)
        });
        fixture.run_milliseconds(450);
    }
    assert!(fixture.is_active());
}
