//! The evidence on which a standby replaces a leader.

use super::*;

#[test]
fn pause_raises_the_reported_latency_for_one_interval_whenever_an_extra_round_follows() {
    for extra_round_ms in [5, 20, 35] {
        let mut fixture = start_leader("vvv");
        fixture.run_milliseconds(500);
        let resumed_at = fixture.coordinator.now + Duration::from_millis(190);
        fixture.send_input(resumed_at, Input::Timeout);
        let extra_round_at = resumed_at + Duration::from_millis(extra_round_ms);
        (fixture.coordinator.heartbeats).schedule_round(extra_round_at);
        while !fixture.statuses[&get_node(0, 0)].leader_latency.is_zero() {
            fixture.run_milliseconds(1);
        }
        assert_eq!(
            fixture.coordinator.now - resumed_at,
            TIMING.heartbeat_interval
        );
    }
}
