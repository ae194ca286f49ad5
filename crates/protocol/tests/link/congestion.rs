//! Bulk messages that exceed the rate of their link.

use std::time::Duration;

use kiroa_protocol::{BlockRun, Connection, Message, Query};
use kiroa_types::{Hash, KeyList, Run};

use crate::network::{LATENCY, NODES, Network};

/// The link carries 20 of these a second.
const MESSAGE_BYTES: usize = 62_500;

fn create_run(height: u64) -> Message {
    let run = Run {
        batch_bytes: 0,
        batch_offset: 0,
        bytes: vec![0; MESSAGE_BYTES].into(),
    };
    Message::Run(BlockRun { height, run })
}

fn create_keys(index: u8) -> Message {
    let keys = vec![Hash([index; 32]); MESSAGE_BYTES / 32];
    Message::StoreKeys(KeyList::from_keys(&keys))
}

fn send_message(network: &mut Network, message: Message) {
    network.endpoints[0].handle_request(network.now, 0, (NODES[1], message));
}

fn run_for(network: &mut Network, duration: Duration) {
    network.run_until(network.now + duration, |_| Some(LATENCY));
}

/// Returns a link of 10 Mbit/s that has carried the first 4 s of `messages`.
fn create_loaded_link(messages: impl Iterator<Item = Message>) -> Network {
    let mut network = Network::new(2);
    network.select_queue = |packet| (packet.frame.connection == Connection::Bulk).then_some(0);
    messages.for_each(|message| send_message(&mut network, message));
    run_for(&mut network, Duration::from_secs(4));
    network
}

fn count_arrivals(network: &Network, message: &Message) -> usize {
    let messages = network.endpoints[1].machine().messages.iter();
    messages.filter(|(_, it)| it == message).count()
}

#[test]
fn lower_block_waits_for_less_than_a_second_of_the_backlog() {
    let mut network = create_loaded_link((10..210).map(create_run));
    send_message(&mut network, create_run(1));
    run_for(&mut network, Duration::from_secs(1));
    assert_eq!(count_arrivals(&network, &create_run(1)), 1);
    // The small window keeps the link busy.
    run_for(&mut network, Duration::from_millis(5200));
    assert_eq!(network.endpoints[1].machine().messages.len(), 201);
}

#[test]
fn repetition_of_a_message_that_has_not_arrived_is_dropped() {
    let mut network = create_loaded_link((10..210).map(create_run));
    // The first is in flight, and the second waits in the queue.
    let messages = [92, 200].map(create_run);
    for message in &messages {
        assert_eq!(count_arrivals(&network, message), 0);
        send_message(&mut network, message.clone());
    }
    run_for(&mut network, Duration::from_secs(10));
    assert_eq!(messages.map(|it| count_arrivals(&network, &it)), [1, 1]);
}

#[test]
fn optional_messages_use_only_the_spare_rate_of_a_link() {
    let mut network = create_loaded_link((10..110).map(create_run));
    (0..200).for_each(|index| send_message(&mut network, create_keys(index)));
    run_for(&mut network, Duration::from_secs(3));
    assert_eq!(network.get_sender_metric("link_pending_bytes"), 0);
    assert_eq!(count_arrivals(&network, &create_run(109)), 1);
    send_message(&mut network, create_keys(200));
    run_for(&mut network, Duration::from_secs(1));
    let counts = [0, 200].map(|index| count_arrivals(&network, &create_keys(index)));
    assert_eq!(counts, [0, 1]);
}

#[test]
fn queries_use_only_the_spare_rate_of_a_link() {
    let create_query = |index| Message::Query {
        id: Default::default(),
        query: Query::Values {
            version: Default::default(),
            keys: KeyList::from_keys(&vec![Hash([index; 32]); MESSAGE_BYTES / 32]),
        },
    };
    let mut network = create_loaded_link((10..110).map(create_run));
    (0..200).for_each(|index| send_message(&mut network, create_query(index)));
    run_for(&mut network, Duration::from_secs(2));
    let counts = [create_run(109), create_query(199)].map(|it| count_arrivals(&network, &it));
    assert_eq!(counts, [1, 0]);
    assert_eq!(network.get_sender_metric("link_pending_bytes"), 0);
    send_message(&mut network, create_query(200));
    run_for(&mut network, Duration::from_secs(1));
    assert_eq!(count_arrivals(&network, &create_query(200)), 1);
}

/// Has node 0 send small messages at over twice the rate of the bulk connection, with copies, for 3 s.
fn send_hedged_messages(network: &mut Network) {
    (0..3).for_each(|_| network.endpoints[0].handle_packet_loss(network.now));
    for _ in 0..3000 {
        network.send_message(vec![0; 3000].into());
        run_for(network, Duration::from_millis(1));
    }
}

#[test]
fn copies_of_small_messages_take_a_small_share_of_a_slow_bulk_connection() {
    let mut network = create_loaded_link((10..110).map(create_run));
    run_for(&mut network, Duration::from_secs(2));
    assert_eq!(network.get_sender_metric("link_pending_bytes"), 0);
    send_hedged_messages(&mut network);
    // The connection carries 1,250 such messages in that time.
    let copy_count = network.get_sender_metric("link_copies");
    assert!((1..100).contains(&copy_count), "{copy_count} copies");
}

#[test]
fn copies_of_small_messages_stop_while_a_payload_is_queued_on_an_unmeasured_link() {
    let mut network = create_loaded_link(std::iter::empty());
    send_hedged_messages(&mut network);
    let initial_count = network.get_sender_metric("link_copies");
    assert_eq!(initial_count, 3000);
    send_message(&mut network, create_run(1));
    send_hedged_messages(&mut network);
    let copy_count = network.get_sender_metric("link_copies") - initial_count;
    assert!(copy_count < 600, "{copy_count} copies");
}

/// Sends a small message every 50 ms for `duration`. `get_delay` has the time since the start.
fn send_small_messages(
    network: &mut Network,
    duration: Duration,
    get_delay: impl Fn(Duration) -> Option<Duration>,
) {
    let start = network.now;
    while network.now < start + duration {
        network.send_message(vec![0].into());
        let delay = get_delay(network.now - start);
        network.run_until(network.now + Duration::from_millis(50), |_| delay);
    }
}

#[test]
fn silence_after_a_recent_queue_is_no_failure_but_after_a_pause_it_is() {
    let second = Duration::from_secs(1);
    let get_queue_delay = |_| Some(second / 2);
    let get_pause_delay = |elapsed| Some(second * 3 - elapsed);
    let cases: [(&dyn Fn(Duration) -> Option<Duration>, _, _); 3] = [
        (&get_queue_delay, 4, true),
        (&get_queue_delay, 10, false),
        (&get_pause_delay, 4, false),
    ];
    for (get_delay, prompt_seconds, is_reachable) in cases {
        let mut network = Network::new(2);
        send_small_messages(&mut network, second * 3, get_delay);
        send_small_messages(&mut network, second * prompt_seconds, |_| Some(LATENCY));
        send_small_messages(&mut network, second, |_| None);
        let last_change = network.endpoints[0].machine().reachability.last();
        assert_eq!(
            last_change.is_none_or(|it| it.1),
            is_reachable,
            "{prompt_seconds} s"
        );
    }
}
