//! Replicas have old disks, and a running node knows more than they do. Every test proves P3.

use std::ops::RangeInclusive;

use kiroa_types::{Block, BlockContext, NodeId};

use super::{Files, REPLICATED, name_replica};
use crate::fixture::{Fixture, assert_refused, encode_block_file, run_successfully, wait_until};

const RESTORED: NodeId = name_replica(0, 0);
const LAGGING: NodeId = name_replica(0, 1);
const MISSING: NodeId = name_replica(0, 2);
const SHARD: NodeId = NodeId::Shard(0);
const COORDINATORS: [NodeId; 2] = [NodeId::Coordinator(0), NodeId::Coordinator(1)];
const LAYOUT: &str = "--shards 1 --partitions 1 --replicas 3 --coordinators 2";
const STALE_CAUSE: &str = ", but height 8 is committed";

fn wait_for_known_height(fixture: &Fixture, node: NodeId, height: u64) {
    let name = match node {
        NodeId::Shard(_) => "announced_height",
        _ => "committed_height",
    };
    wait_until("the node knows the committed height", || {
        fixture.read_metric(node, name) == Some(height)
    });
}

/// Commits height 8, and kills every node but the one that `select_witness` returns. Only `MISSING`
/// then has the blocks above height 3. Restarts all others, and returns the witness.
fn restart_with_old_disks(select_witness: fn(&Fixture) -> NodeId) -> (Fixture, NodeId) {
    let mut fixture = Fixture::start("dense", LAYOUT);
    fixture.submit_prefix(3);
    fixture.wait_for_first_commit_records();
    let copy = fixture.stop_and_read_files(RESTORED);
    fixture.supervisor.start_node(RESTORED).unwrap();
    fixture.wait_for_promotion(RESTORED);
    fixture.supervisor.kill_node(LAGGING).unwrap();
    fixture.submit_prefix(8);
    let witness = select_witness(&fixture);
    wait_for_known_height(&fixture, witness, 8);
    let mut nodes = fixture.list_nodes();
    nodes.retain(|&node| node != witness);
    fixture.supervisor.kill_nodes(nodes.clone()).unwrap();
    fixture.stop_and_replace_files(RESTORED, &copy);
    nodes.retain(|&node| node != MISSING);
    fixture.supervisor.start_nodes(nodes).unwrap();
    fixture.wait_for_refusal("state-0-2 does not answer");
    // `kiroa recover` waits only 10 s for a load.
    for node in [RESTORED, LAGGING] {
        wait_until("the replica has loaded its disk", || {
            fixture.read_metric(node, "record_count") > Some(0)
        });
    }
    (fixture, witness)
}

fn find_standby(fixture: &Fixture) -> NodeId {
    let leader = fixture.find_active_coordinator();
    COORDINATORS.into_iter().find(|&it| it != leader).unwrap()
}

#[test]
fn election_with_an_empty_replica_stays_above_the_height_that_a_shard_or_standby_knows() {
    for select_witness in [|_: &Fixture| SHARD, find_standby] {
        let (mut fixture, _) = restart_with_old_disks(select_witness);
        fixture.restart_with_files(MISSING, &Files::new());
        fixture.wait_for_refusal(STALE_CAUSE);
        fixture.recover_cluster("--accept-data-loss");
        fixture.wait_until_healthy();
        fixture.submit_prefix(10);
    }
}

#[test]
fn child_of_an_unfinished_split_is_a_witness_for_an_export_a_recovery_and_an_election() {
    let mut fixture = Fixture::start(
        "dense",
        "--shards 1 --partitions 1 --replicas 1 --coordinators 1",
    );
    fixture.submit_prefix(3);
    let copy = fixture.stop_and_read_files(RESTORED);
    // The other child never starts.
    let child = fixture.change_cluster("split")[0];
    fixture.supervisor.start_nodes([RESTORED, child]).unwrap();
    fixture.submit_prefix(8);
    fixture.wait_for_admission(child);
    fixture.wait_for_logged_header(child, 8);
    (fixture.supervisor)
        .kill_nodes([SHARD, COORDINATORS[0], child])
        .unwrap();
    fixture.restart_with_files(RESTORED, &copy);
    fixture.supervisor.start_nodes([SHARD, child]).unwrap();
    wait_for_known_height(&fixture, child, 8);
    let cause = "state-0-1000 knows that height 8 is committed";
    let mut export = crate::fixture::create_command("snapshot export --dir");
    export.arg(&fixture.cluster.directory).arg("--file");
    assert_refused(export.arg(fixture.directory.path().join("snapshot")), cause);
    assert_refused(&mut fixture.create_command("recover --yes"), cause);
    fixture.supervisor.start_node(COORDINATORS[0]).unwrap();
    fixture.wait_for_refusal(STALE_CAUSE);
}

#[test]
fn recover_names_the_export_of_blocks_that_only_the_children_of_a_split_have() {
    let layout = "--shards 1 --partitions 1 --replicas 1 --coordinators 1";
    let mut fixture = Fixture::start("dense", layout);
    fixture.submit_prefix(3);
    fixture.wait_for_logged_header(RESTORED, 3);
    let copy = fixture.stop_and_read_files(RESTORED);
    fixture.supervisor.start_node(RESTORED).unwrap();
    fixture.submit_prefix(8);
    let children = fixture.change_cluster("split");
    // The children never run together, so they cannot take over.
    for &child in &children {
        fixture.supervisor.start_node(child).unwrap();
        fixture.wait_for_admission(child);
        wait_for_known_height(&fixture, child, 8);
        fixture.supervisor.stop_nodes([child]).unwrap();
    }
    let nodes = fixture.supervisor.list_running_nodes();
    fixture.supervisor.kill_nodes(nodes).unwrap();
    fixture.restart_with_files(RESTORED, &copy);
    fixture.supervisor.start_nodes(children.clone()).unwrap();
    wait_for_known_height(&fixture, RESTORED, 3);
    for &child in &children {
        wait_for_known_height(&fixture, child, 8);
    }
    let cause = "knows that height 8 is committed";
    let output = assert_refused(&mut fixture.create_command("recover --yes"), cause).stdout;
    let output = String::from_utf8_lossy(&output);
    assert!(output.contains("snapshot export --height 8`"), "{output}");
    let exported = crate::snapshot::ExportedFile::export_with(&fixture, "--height 8");
    assert_eq!(exported.get_height(), 8);
    exported.assert_import_continues(layout);
}

/// Two of the three disks are faulty, and no node is left that has heard of the later blocks.
#[test]
fn old_disk_beside_an_empty_replica_or_in_a_recovery_is_refused_by_a_client_with_a_height() {
    for is_recovered in [false, true] {
        let (mut fixture, _) = restart_with_old_disks(|_| SHARD);
        let nodes = fixture.supervisor.list_running_nodes();
        fixture.supervisor.kill_nodes(nodes.clone()).unwrap();
        fixture.supervisor.start_nodes(nodes).unwrap();
        fixture.wait_for_refusal("state-0-2 does not answer");
        match is_recovered {
            true => fixture.recover_cluster(""),
            false => fixture.restart_with_files(MISSING, &Files::new()),
        }
        fixture.assert_height(3);
        let mut submit = fixture.create_submit(&encode_empty_blocks(1, 4..=4));
        let cause = "the client saw height 8 committed";
        assert_refused(submit.args(["--acknowledged-height", "8"]), cause);
        fixture.assert_height(3);
    }
}

/// The current disk fails after its installation, before the old ones have copied its blocks.
#[test]
fn repeated_recovery_of_old_disks_names_the_height_that_a_shard_still_knows() {
    let (mut fixture, _) = restart_with_old_disks(|_| SHARD);
    fixture.supervisor.kill_nodes(COORDINATORS).unwrap();
    fixture.supervisor.start_node(MISSING).unwrap();
    fixture.interrupt_recovery(&[RESTORED, LAGGING, MISSING], 1);
    let replicas = [RESTORED, LAGGING, MISSING];
    fixture.supervisor.kill_nodes(replicas).unwrap();
    fixture.supervisor.start_nodes([RESTORED, LAGGING]).unwrap();
    fixture.supervisor.start_nodes(COORDINATORS).unwrap();
    let cause = "knows that height 8 is committed";
    assert_refused(&mut fixture.create_command("recover --yes"), cause);
    fixture.supervisor.start_node(MISSING).unwrap();
    fixture.recover_cluster("");
    fixture.assert_height(8);
}

#[test]
fn empty_replica_and_recover_wait_for_a_silent_shard_unless_the_loss_is_accepted() {
    for is_loss_accepted in [false, true] {
        let (mut fixture, _) = restart_with_old_disks(|_| SHARD);
        fixture.supervisor.pause_node(SHARD).unwrap();
        let cause = "nothing was changed: shard-0 is not known to be stopped";
        assert_refused(&mut fixture.create_command("recover --yes"), cause);
        fixture.restart_with_files(MISSING, &Files::new());
        fixture.wait_for_refusal("shard-0 may know later blocks");
        assert_refused(&mut fixture.create_command("recover --yes"), cause);
        if is_loss_accepted {
            fixture.recover_cluster("--accept-data-loss");
            fixture.wait_for_admission(MISSING);
        } else {
            fixture.supervisor.resume_node(SHARD).unwrap();
            fixture.wait_for_refusal(STALE_CAUSE);
            let cause = "knows that height 8 is committed";
            assert_refused(&mut fixture.create_command("recover --yes"), cause);
        }
    }
}

#[test]
fn empty_replica_completes_a_quorum_while_a_shard_and_a_coordinator_are_stopped() {
    let mut fixture = Fixture::start("dense", LAYOUT);
    fixture.submit_prefix(3);
    fixture.wait_for_first_commit_records();
    fixture.supervisor.kill_nodes(fixture.list_nodes()).unwrap();
    fixture.restart_with_files(MISSING, &Files::new());
    let nodes = [RESTORED, LAGGING, COORDINATORS[1]];
    fixture.supervisor.start_nodes(nodes).unwrap();
    fixture.wait_for_admission(MISSING);
}

#[test]
fn election_after_one_of_two_replicas_copied_an_old_disk_stays_above_the_height_of_a_shard() {
    let mut fixture = Fixture::start("dense", "--shards 1 --partitions 1 --replicas 2");
    fixture.submit_prefix(3);
    let copy = fixture.stop_and_read_files(RESTORED);
    fixture.supervisor.start_node(RESTORED).unwrap();
    fixture.submit_prefix(8);
    wait_for_known_height(&fixture, SHARD, 8);
    let nodes = vec![COORDINATORS[0], RESTORED, LAGGING];
    fixture.supervisor.kill_nodes(nodes.clone()).unwrap();
    fixture.stop_and_replace_files(RESTORED, &copy);
    fixture.stop_and_replace_files(LAGGING, &Files::new());
    // After the second start, only the disk shows that it is a copy.
    for _ in 0..2 {
        fixture.supervisor.start_nodes(nodes.clone()).unwrap();
        fixture.wait_for_refusal(STALE_CAUSE);
        fixture.supervisor.kill_nodes(nodes.clone()).unwrap();
    }
}

#[test]
fn recover_names_the_height_that_any_node_knows_and_changes_nothing() {
    for select_witness in [|_: &Fixture| SHARD, find_standby] {
        let (mut fixture, witness) = restart_with_old_disks(select_witness);
        let cause = format!("nothing was changed: {witness} knows that height 8 is committed");
        assert_refused(&mut fixture.create_command("recover --yes"), &cause);
        fixture.supervisor.start_node(MISSING).unwrap();
        fixture.wait_until_healthy();
        fixture.assert_height(8);
    }
}

/// Returns a file of empty blocks at `heights`. Each `chain_id` gives other blocks.
fn encode_empty_blocks(chain_id: u8, heights: RangeInclusive<u64>) -> Vec<u8> {
    let blocks = Vec::from_iter(heights.map(|height| {
        let context = BlockContext {
            height,
            fee_recipient: [chain_id; 32],
        };
        Block::from_batches(context, &[] as &[&[u8]]).unwrap()
    }));
    encode_block_file(&blocks)
}

fn submit_empty_blocks(fixture: &Fixture, chain_id: u8, heights: RangeInclusive<u64>) {
    run_successfully(&mut fixture.create_submit(&encode_empty_blocks(chain_id, heights)));
}

/// Gives up heights 4 to `last_height + 1`, which only `MISSING` and a paused standby know, in a later
/// epoch than the remaining disks. Commits other blocks up to height 6, and returns that standby.
fn give_up_blocks(last_height: u64) -> (Fixture, NodeId) {
    let mut fixture = Fixture::start("dense", LAYOUT);
    fixture.submit_prefix(3);
    let copies = [RESTORED, LAGGING].map(|node| (node, fixture.stop_and_read_files(node)));
    fixture.supervisor.start_nodes([RESTORED, LAGGING]).unwrap();
    for _ in 0..3 {
        fixture.supervisor.kill_nodes(COORDINATORS).unwrap();
        fixture.supervisor.start_nodes(COORDINATORS).unwrap();
        fixture.wait_until_healthy();
    }
    submit_empty_blocks(&fixture, 1, 4..=last_height);
    wait_for_known_height(&fixture, MISSING, last_height);
    // The header of `last_height` reaches the disk with the next block at the latest.
    submit_empty_blocks(&fixture, 1, last_height + 1..=last_height + 1);
    wait_for_known_height(&fixture, MISSING, last_height + 1);
    let standby = find_standby(&fixture);
    wait_for_known_height(&fixture, standby, last_height + 1);
    fixture.supervisor.pause_node(standby).unwrap();
    let mut nodes = fixture.list_nodes();
    nodes.retain(|&node| node != standby);
    fixture.supervisor.kill_nodes(nodes.clone()).unwrap();
    for (node, copy) in &copies {
        fixture.stop_and_replace_files(*node, copy);
    }
    nodes.retain(|&node| node != MISSING);
    fixture.supervisor.start_nodes(nodes).unwrap();
    fixture.recover_cluster("--accept-data-loss");
    fixture.submit_prefix(3);
    submit_empty_blocks(&fixture, 2, 4..=6);
    (fixture, standby)
}

#[test]
fn replica_with_given_up_blocks_exits_and_the_recovered_cluster_continues() {
    // Height 300 is further away than the headers that a node keeps in memory.
    for (last_height, new_height, is_cluster_restarted) in [
        (4, 6, true),
        (4, 300, false),
        (300, 6, false),
        (300, 6, true),
    ] {
        let (mut fixture, standby) = give_up_blocks(last_height);
        submit_empty_blocks(&fixture, 2, 4..=new_height);
        fixture.supervisor.kill_node(standby).unwrap();
        let mut nodes = Vec::new();
        if is_cluster_restarted {
            nodes.extend(fixture.supervisor.list_running_nodes());
            fixture.supervisor.kill_nodes(nodes.clone()).unwrap();
        }
        fixture.supervisor.start_nodes([MISSING, standby]).unwrap();
        fixture.supervisor.start_nodes(nodes).unwrap();
        fixture.wait_for_history_refusal(MISSING);
        submit_empty_blocks(&fixture, 2, new_height..=new_height + 1);
        wait_for_known_height(&fixture, standby, new_height + 1);
    }
}

#[test]
fn replica_with_given_up_blocks_of_earlier_recoveries_exits_and_the_cluster_continues() {
    for (recovery_count, is_cluster_restarted) in [(1, false), (1, true), (3, false)] {
        let mut fixture = Fixture::start("dense", LAYOUT);
        fixture.submit_prefix(3);
        for node in [RESTORED, LAGGING, MISSING] {
            fixture.wait_for_logged_header(node, 3);
        }
        let mut copies = Vec::new();
        for _ in 0..recovery_count {
            fixture.recover_without_replica(LAGGING);
            fixture.restart_with_files(LAGGING, &Files::new());
            fixture.wait_until_healthy();
        }
        for node in [RESTORED, LAGGING] {
            copies.push((node, fixture.stop_and_read_files(node)));
        }
        fixture.supervisor.start_nodes([RESTORED, LAGGING]).unwrap();
        fixture.submit_prefix(8);
        fixture.wait_for_logged_header(MISSING, 8);
        fixture.supervisor.kill_nodes(fixture.list_nodes()).unwrap();
        for (node, copy) in &copies {
            fixture.stop_and_replace_files(*node, copy);
        }
        fixture.recover_without_replica(MISSING);
        submit_empty_blocks(&fixture, 2, 4..=4);
        let mut nodes = vec![MISSING];
        if is_cluster_restarted {
            nodes = fixture.list_nodes();
            fixture.supervisor.kill_nodes(nodes.clone()).unwrap();
        }
        fixture.supervisor.start_nodes(nodes).unwrap();
        fixture.wait_for_history_refusal(MISSING);
        submit_empty_blocks(&fixture, 2, 4..=5);
        assert_eq!(fixture.get_status()["committed_height"], 5);
    }
}

#[test]
fn coordinator_that_knows_given_up_blocks_follows_the_recovered_cluster() {
    let (mut fixture, standby) = give_up_blocks(20);
    let leader = fixture.find_active_coordinator();
    fixture.supervisor.resume_node(standby).unwrap();
    wait_for_known_height(&fixture, standby, 6);
    submit_empty_blocks(&fixture, 2, 4..=7);
    fixture.supervisor.kill_node(leader).unwrap();
    submit_empty_blocks(&fixture, 2, 4..=8);
}

#[test]
fn recover_gives_up_the_blocks_of_a_running_leader_only_with_its_flag() {
    let (fixture, _) = restart_with_old_disks(Fixture::find_active_coordinator);
    assert_refused(
        &mut fixture.create_command("recover --yes"),
        "height 8 is committed",
    );
    fixture.recover_cluster("--accept-data-loss");
    fixture.submit_prefix(3);
    submit_empty_blocks(&fixture, 2, 4..=5);
}

#[test]
fn status_fails_while_every_replica_is_below_the_leaders_height() {
    let (mut fixture, _) = restart_with_old_disks(Fixture::find_active_coordinator);
    fixture.restart_with_files(MISSING, &Files::new());
    fixture.wait_for_refusal("height 8 is committed");
}

#[test]
fn recover_reports_denied_calls_instead_of_unreachable_replicas() {
    let fixture = Fixture::start("dense", REPLICATED);
    fixture.remove_admin_key();
    let output = assert_refused(&mut fixture.create_command("recover"), "admin credentials");
    assert!(output.stdout.is_empty());
}

#[test]
fn running_shard_follows_a_cluster_that_was_restored_from_old_copies() {
    for election_count in [1, 3] {
        let mut fixture = Fixture::start(
            "dense",
            "--shards 1 --partitions 1 --replicas 1 --coordinators 1",
        );
        let nodes = [COORDINATORS[0], RESTORED];
        fixture.submit_prefix(3);
        let copy = fixture.stop_and_read_files(RESTORED);
        for _ in 0..election_count {
            fixture.supervisor.kill_nodes(nodes).unwrap();
            fixture.supervisor.start_nodes(nodes).unwrap();
            fixture.wait_until_healthy();
        }
        fixture.submit_prefix(8);
        wait_for_known_height(&fixture, SHARD, 8);
        fixture.supervisor.kill_nodes(nodes).unwrap();
        fixture.stop_and_replace_files(RESTORED, &copy);
        fixture.supervisor.start_nodes(nodes).unwrap();
        fixture.wait_for_refusal(STALE_CAUSE);
        fixture.recover_cluster("--accept-data-loss");
        fixture.submit_prefix(10);
    }
}

/// The copy has every block, so no recovery restarts the shard, which has followed later epochs.
#[test]
fn running_shard_follows_a_restored_cluster_that_lost_only_epochs() {
    for election_count in [1, 3] {
        let mut fixture = Fixture::start(
            "dense",
            "--shards 1 --partitions 1 --replicas 1 --coordinators 1",
        );
        let nodes = [COORDINATORS[0], RESTORED];
        fixture.submit_prefix(3);
        let copy = fixture.stop_and_read_files(RESTORED);
        for _ in 0..election_count {
            fixture.supervisor.kill_nodes(nodes).unwrap();
            fixture.supervisor.start_nodes(nodes).unwrap();
            fixture.wait_until_healthy();
        }
        fixture.supervisor.kill_nodes(nodes).unwrap();
        fixture.stop_and_replace_files(RESTORED, &copy);
        fixture.supervisor.start_nodes(nodes).unwrap();
        fixture.submit_prefix(10);
        fixture.supervisor.check_running().unwrap();
    }
}

#[test]
fn running_shard_follows_two_replicas_that_were_both_restored() {
    let mut fixture = Fixture::start(
        "dense",
        "--shards 1 --partitions 1 --replicas 2 --coordinators 1",
    );
    let nodes = [COORDINATORS[0], RESTORED, LAGGING];
    fixture.submit_prefix(3);
    let copies = [RESTORED, LAGGING].map(|node| (node, fixture.stop_and_read_files(node)));
    fixture.supervisor.start_nodes([RESTORED, LAGGING]).unwrap();
    fixture.submit_prefix(8);
    wait_for_known_height(&fixture, SHARD, 8);
    fixture.supervisor.kill_nodes(nodes).unwrap();
    for (node, copy) in &copies {
        fixture.stop_and_replace_files(*node, copy);
    }
    fixture.supervisor.start_nodes(nodes).unwrap();
    fixture.wait_for_refusal(STALE_CAUSE);
    fixture.recover_cluster("--accept-data-loss");
    fixture.submit_prefix(10);
}
