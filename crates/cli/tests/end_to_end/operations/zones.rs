//! The loss and replacement of a host in a cluster with zones.

use std::{fs::OpenOptions, io::Write};

use super::deployment::Deployment;
use crate::fixture::wait_until;

fn wait_for_critical_zones(deployment: &Deployment, expected: &[&str]) {
    wait_until(&format!("the critical zones are {expected:?}"), || {
        let status = deployment.fixture.poll_status();
        let failures = status["single_points_of_failure"].as_array();
        status["is_ready"] == true
            && (failures.unwrap().iter())
                .filter_map(|failure| failure["name"].as_str()?.strip_prefix("zone "))
                .eq(expected.iter().copied())
    });
}

#[test]
fn lost_host_is_replaced_by_one_command_and_status_names_the_risk_meanwhile() {
    let mut deployment = Deployment::start();
    let hosts = [1, 2, 3, 4].map(|index| deployment.format_host(index));
    let path = deployment.fixture.cluster.directory.join("cluster.toml");
    let mut file = OpenOptions::new().append(true).open(path).unwrap();
    writeln!(file, "[zones]").unwrap();
    for (host, zone) in hosts.iter().zip(["a", "b", "c"]) {
        writeln!(file, "{host:?} = {zone:?}").unwrap();
    }
    deployment.run_command("cluster update");
    deployment.publish_revision();
    wait_for_critical_zones(&deployment, &[]);

    deployment.destroy_host(1);
    wait_for_critical_zones(&deployment, &["b", "c"]);
    let names = deployment.run_command(&format!("cluster replace-host {} {}", hosts[0], hosts[3]));
    assert!(
        names.starts_with("coordinator-0 coordinator-0\n") && names.ends_with(" state-0-3"),
        "{names}"
    );
    deployment.install_host(4);
    deployment.publish_revision();
    deployment.publish_revision();
    wait_for_critical_zones(&deployment, &[]);
    assert!(
        deployment
            .run_command("status")
            .contains("none would stop commits")
    );

    deployment.destroy_host(2);
    deployment.wait_for_commits();
    deployment.verify_results();
}
