//! One validator: its cluster, the peer network, the block log and Simplex.

use std::{
    num::{NonZeroU64, NonZeroUsize},
    path::Path,
    sync::Arc,
    time::Duration,
};

use anyhow::{Context as _, Result, anyhow, bail};
use commonware_broadcast::buffered;
use commonware_consensus::{
    marshal::{
        self,
        standard::{Inline, Standard},
    },
    simplex::{self, elector::RoundRobin, scheme::ed25519::Scheme},
    types::{Epoch, FixedEpocher, ViewDelta},
};
use commonware_cryptography::{
    ChaCha20Poly1305, Digested, Digestible, Sha256, Signer,
    certificate::{ConstantProvider, Verifier},
    ed25519::{PrivateKey, PublicKey},
};
use commonware_p2p::{Address, AddressableManager, authenticated::lookup};
use commonware_parallel::Sequential;
use commonware_runtime::{
    Handle, Quota, Runner as _, Supervisor as _,
    buffer::paged::CacheRef,
    tokio::{Config, Context, Runner},
};
use commonware_storage::{archive::prunable, translator::EightCap};
use commonware_stream::{cups, sake};
use commonware_utils::{NZU16, NZU32, NZU64, NZUsize, NonZeroDuration, ordered::Map};
use kiroa_client::{Client, ClientOptions};
use kiroa_mempool::MempoolOptions;
use kiroa_node::{Supervisor, SupervisorOptions};
use kiroa_sequencer::MempoolService;
use tokio::sync::mpsc;

use crate::{
    application::Executor,
    block::ConsensusBlock,
    finalizer::{FinalBlockSender, commit_blocks},
    network::{
        VALIDATOR_COUNT, derive_private_key, get_validator_directory, read_consensus_address,
    },
    payments::PaymentSource,
};

const NAMESPACE: &[u8] = b"kiroa/example/consensus";
const MAILBOX_SIZE: NonZeroUsize = NZUsize!(1024);
const BUFFER_BYTES: NonZeroUsize = NZUsize!(1 << 20);
const ITEMS_PER_SECTION: NonZeroU64 = NZU64!(256);
const VIEW_RETENTION: ViewDelta = ViewDelta::new(32);
const LEADER_TIMEOUT: Duration = Duration::from_secs(2);
const CERTIFICATION_TIMEOUT: Duration = Duration::from_secs(3);
/// The views of a leader that has been silent for this long are skipped.
const SKIP_TIMEOUT: Duration = Duration::from_secs(4);
const RETRY_DELAY: Duration = Duration::from_millis(200);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

type Handshake = cups::Cups<sake::Sake<PrivateKey>, ChaCha20Poly1305>;
type Oracle = lookup::Oracle<PublicKey>;
type Marshal = marshal::core::Mailbox<Scheme, Standard<ConsensusBlock>>;

/// Runs validator `index` until its standard input closes or a component fails.
pub(crate) fn run_validator(directory: &Path, index: u16) -> Result<()> {
    let validator_directory = get_validator_directory(directory, index);
    let client = Client::open(&validator_directory, ClientOptions::default())?;
    let options = SupervisorOptions {
        log_directory: Some(validator_directory.join("logs")),
        ..SupervisorOptions::default()
    };
    let mut supervisor = Supervisor::new(&validator_directory, options)?;
    supervisor.start_nodes(client.topology().list_nodes())?;
    let config = Config::new().with_storage_directory(validator_directory.join("consensus"));
    Runner::new(config).start(|context| async move {
        client.prepare_uploads().await?;
        let (sender, final_blocks) = mpsc::unbounded_channel();
        let version = client.get_committed_header().await?.version;
        let mempool = MempoolService::new(client.clone(), version, MempoolOptions::default());
        let payments = Arc::new(PaymentSource::new());
        let executor = Executor { index, client: client.clone(), payments: payments.clone(), mempool: mempool.clone() };
        let tasks = Engine::new(context, directory, executor)?.start(FinalBlockSender(sender)).await?;
        tokio::select! {
            result = commit_blocks(&client, &mempool, final_blocks) => result,
            result = payments.send_payments(&client, &mempool) => result,
            result = monitor_nodes(&mut supervisor) => result,
            (result, ..) = futures::future::select_all(tasks) => bail!("an engine task ended: {result:?}"),
            result = wait_for_end_of_input() => result,
        }
    })
}

async fn monitor_nodes(supervisor: &mut Supervisor) -> Result<()> {
    loop {
        supervisor.check_running()?;
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Uses its own thread, because the runtime's shutdown would wait for a blocking read.
async fn wait_for_end_of_input() -> Result<()> {
    let (sender, receiver) = tokio::sync::oneshot::channel();
    std::thread::spawn(|| sender.send(std::io::copy(&mut std::io::stdin(), &mut std::io::sink())));
    Ok(receiver.await?.map(drop)?)
}

/// What the engine's components share.
struct Engine {
    context: Context,
    executor: Executor,
    public_key: PublicKey,
    scheme: Scheme,
    network: lookup::Network<Context, Handshake>,
    oracle: Oracle,
    page_cache: CacheRef,
    genesis: Digested<ConsensusBlock>,
    /// One endless epoch, because the validator set never changes.
    epocher: FixedEpocher,
}

impl Engine {
    fn new(context: Context, directory: &Path, executor: Executor) -> Result<Self> {
        let private_key = derive_private_key(executor.index);
        let read_peer = |index| {
            let address = Address::from(read_consensus_address(directory, index)?);
            Ok((derive_private_key(index).public_key(), address))
        };
        let peers = (0..VALIDATOR_COUNT)
            .map(read_peer)
            .collect::<Result<Vec<_>>>()?;
        let peers =
            Map::try_from(peers).map_err(|cause| anyhow!("invalid validator set: {cause}"))?;
        let scheme = Scheme::signer(NAMESPACE, peers.keys().clone(), private_key.clone())
            .context("the validator's key is not in the validator set")?;
        let authentication = sake::Sake {
            signer: private_key.clone(),
            synchrony_bound: Duration::from_secs(5),
            max_handshake_age: Duration::from_secs(10),
            version: sake::Version::V1,
        };
        let max_message_bytes = marshal::max_payload_size::<Standard<ConsensusBlock>, Scheme>(
            VALIDATOR_COUNT.into(),
            &(),
        );
        let config = lookup::Config::local(
            Handshake::new(authentication, cups::Version::V1),
            &[NAMESPACE, b"/p2p"].concat(),
            read_consensus_address(directory, executor.index)?,
            usize::from(VALIDATOR_COUNT).try_into()?,
            max_message_bytes.try_into()?,
            MAILBOX_SIZE,
        );
        let (network, mut oracle) = lookup::Network::new(context.child("network"), config);
        oracle.track(0, peers);
        let genesis = ConsensusBlock::from_genesis(executor.client.cluster().config.base);
        Ok(Self {
            context,
            executor,
            public_key: private_key.public_key(),
            scheme,
            network,
            oracle,
            page_cache: CacheRef::new(NZU16!(4084), NZUsize!(1024)),
            genesis: genesis.into_digested(),
            epocher: FixedEpocher::new(NonZeroU64::MAX),
        })
    }

    async fn start(mut self, reporter: FinalBlockSender) -> Result<Vec<Handle<()>>> {
        let (marshal, mut tasks) = self.start_marshal(reporter).await?;
        tasks.push(self.start_simplex(marshal));
        tasks.push(self.network.start());
        Ok(tasks)
    }

    fn configure_archive<C>(&self, name: &str, codec_config: C) -> prunable::Config<EightCap, C> {
        prunable::Config {
            translator: EightCap,
            metadata_partition: format!("{name}-metadata"),
            key_partition: format!("{name}-keys"),
            key_page_cache: self.page_cache.clone(),
            value_partition: format!("{name}-values"),
            compression: None,
            codec_config,
            items_per_section: ITEMS_PER_SECTION,
            key_write_buffer: BUFFER_BYTES,
            value_write_buffer: BUFFER_BYTES,
            replay_buffer: BUFFER_BYTES,
        }
    }

    /// Marshal broadcasts proposals, keeps the block log, and fetches missed blocks from peers.
    async fn start_marshal(
        &mut self,
        reporter: FinalBlockSender,
    ) -> Result<(Marshal, Vec<Handle<()>>)> {
        let config =
            self.configure_archive("certificates", Scheme::certificate_codec_config_unbounded());
        let certificates =
            prunable::Archive::init(self.context.child("certificates"), config).await?;
        let config = self.configure_archive("blocks", ());
        let blocks = prunable::Archive::init(self.context.child("blocks"), config).await?;
        let config = marshal::Config {
            provider: ConstantProvider::new(self.scheme.clone()),
            epocher: self.epocher.clone(),
            start: marshal::Start::Genesis(self.genesis.clone()),
            partition_prefix: "marshal".into(),
            mailbox_size: MAILBOX_SIZE,
            view_retention: VIEW_RETENTION,
            prunable_items_per_section: ITEMS_PER_SECTION,
            page_cache: self.page_cache.clone(),
            replay_buffer: BUFFER_BYTES,
            key_write_buffer: BUFFER_BYTES,
            value_write_buffer: BUFFER_BYTES,
            block_codec_config: (),
            max_repair: NZUsize!(32),
            max_pending_acks: NZUsize!(16),
            strategy: Sequential,
        };
        let (actor, marshal, _) =
            marshal::core::Actor::init(self.context.child("marshal"), certificates, blocks, config)
                .await;
        let config = buffered::Config {
            public_key: self.public_key.clone(),
            mailbox_size: MAILBOX_SIZE,
            deque_size: 16,
            priority: false,
            codec_config: (),
            peer_provider: self.oracle.clone(),
            strategy: Sequential,
        };
        let (broadcast, buffer) = buffered::Engine::new(self.context.child("broadcast"), config);
        let config = marshal::resolver::p2p::Config {
            public_key: self.public_key.clone(),
            peer_provider: self.oracle.clone(),
            blocker: self.oracle.clone(),
            mailbox_size: MAILBOX_SIZE,
            fetch_timeout: NonZeroDuration::new_panic(LEADER_TIMEOUT),
            fetch_retry_delay: RETRY_DELAY,
            priority_requests: false,
            priority_responses: false,
        };
        let [proposals, backfill] =
            [0, 1].map(|channel| self.network.register(channel, create_quota()));
        let resolver =
            marshal::resolver::p2p::init(self.context.child("backfill"), config, backfill);
        Ok((
            marshal,
            vec![
                broadcast.start(proposals),
                actor.start(reporter, buffer, resolver),
            ],
        ))
    }

    fn start_simplex(&mut self, marshal: Marshal) -> Handle<()> {
        let context = self.context.child("application");
        let application = Inline::new(
            context,
            self.executor.clone(),
            marshal,
            self.epocher.clone(),
        );
        let config = simplex::Config {
            scheme: self.scheme.clone(),
            elector: RoundRobin::<Sha256>::default(),
            blocker: self.oracle.clone(),
            automaton: application.clone(),
            relay: application.clone(),
            reporter: application,
            track_historical_votes: false,
            strategy: Sequential,
            partition: "simplex".into(),
            mailbox_size: MAILBOX_SIZE,
            epoch: Epoch::zero(),
            floor: simplex::Floor::Genesis(self.genesis.digest()),
            replay_buffer: BUFFER_BYTES,
            write_buffer: BUFFER_BYTES,
            page_cache: self.page_cache.clone(),
            leader_timeout: LEADER_TIMEOUT,
            certification_timeout: CERTIFICATION_TIMEOUT,
            timeout_retry: LEADER_TIMEOUT,
            view_retention: VIEW_RETENTION,
            skip: simplex::SkipPolicy::Enabled {
                timeout: SKIP_TIMEOUT,
                budget: simplex::SkipBudget::Participants,
            },
            fetch_timeout: NonZeroDuration::new_panic(LEADER_TIMEOUT),
            fetch_retry_delay: RETRY_DELAY,
            forward: simplex::ForwardPolicy::Disabled,
        };
        let [votes, certificates, backfill] =
            [2, 3, 4].map(|channel| self.network.register(channel, create_quota()));
        simplex::Engine::new(self.context.child("simplex"), config).start(
            votes,
            certificates,
            backfill,
        )
    }
}

/// Returns the message rate that each peer may use on one channel.
fn create_quota() -> Quota {
    Quota::per_second(NZU32!(128))
}
