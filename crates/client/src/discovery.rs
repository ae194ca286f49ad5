//! Learning of coordinators that the client's directory lacks (journal/coordinator-discovery.md).

use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    time::Duration,
};

use futures::future::join_all;
use kiroa_api::proto::{self, diagnostics_client::DiagnosticsClient};
use kiroa_config::NodeAddress;
use kiroa_protocol::api::ClusterStatus;
use kiroa_types::NodeId;
use rand::seq::SliceRandom;
use tokio::time::sleep;

use crate::{Client, ClientError, client::Connection, directory::Coordinators, nodes::call_node};

/// The time before each round of questions. A takeover by a known standby ends sooner.
const ROUND_INTERVAL: Duration = Duration::from_secs(1);
/// The number of nodes that one round asks.
const ROUND_NODE_COUNT: usize = 4;

fn parse_coordinators(list: proto::CoordinatorList) -> Option<Coordinators> {
    let parse_entry = |entry: proto::CoordinatorAddress| {
        let address = NodeAddress {
            host: entry.host,
            port: entry.port.try_into().ok()?,
        };
        Some((entry.index.try_into().ok()?, address))
    };
    let addresses: Option<BTreeMap<_, _>> =
        list.coordinators.into_iter().map(parse_entry).collect();
    Some(Coordinators {
        revision: list.revision,
        addresses: addresses.filter(|addresses| !addresses.is_empty())?,
    })
}

impl Client {
    /// Lists the nodes of the directory, and the coordinators that this client has learned of.
    fn list_known_nodes(&self) -> Vec<NodeId> {
        let coordinators = self
            .list_coordinators()
            .into_iter()
            .map(NodeId::Coordinator);
        let nodes = coordinators.chain(self.get_config().list_nodes());
        Vec::from_iter(BTreeSet::from_iter(nodes))
    }

    async fn fetch_coordinators(&self, node: NodeId) -> Option<()> {
        let mut service =
            DiagnosticsClient::new(self.connect_node(node, Connection::Control).ok()?);
        let call = service.list_coordinators(proto::ListCoordinatorsRequest {});
        let list = call_node(node, ROUND_INTERVAL, call).await.ok()?;
        self.shared
            .directory
            .update_coordinators(parse_coordinators(list)?);
        Some(())
    }

    /// Like [`Self::get_status`], but if no coordinator is active, it asks every node for its
    /// coordinators, and repeats the call if those differ.
    pub async fn discover_status(&self) -> Result<(u16, ClusterStatus), ClientError> {
        let previous = self.shared.directory.get_revision();
        let answer = self.get_status().await;
        if answer.as_ref().is_ok_and(|(_, status)| status.is_active) {
            return answer;
        }
        let nodes = self.list_known_nodes().into_iter();
        join_all(nodes.map(|node| self.fetch_coordinators(node))).await;
        let current = self.shared.directory.get_revision();
        match current.coordinators.addresses == previous.coordinators.addresses {
            true => answer,
            false => self.get_status().await,
        }
    }

    /// Asks random nodes for their coordinators, in each round for which `is_leader_lost`.
    pub(crate) async fn discover_coordinators(
        &self,
        is_leader_lost: impl Fn() -> bool,
    ) -> Infallible {
        loop {
            sleep(ROUND_INTERVAL).await;
            if is_leader_lost() {
                let mut nodes = self.list_known_nodes();
                nodes.shuffle(&mut rand::rng());
                nodes.truncate(ROUND_NODE_COUNT);
                join_all(nodes.into_iter().map(|node| self.fetch_coordinators(node))).await;
            }
        }
    }
}
