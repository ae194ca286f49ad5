//! One module for each subcommand, each with `Arguments` and `run`.

mod admin;
mod agreement;
mod backup;
mod bench;
mod chaos;
mod check;
mod cluster;
mod credentials;
mod demo;
mod devnet;
mod exchange;
mod feed;
mod gateway;
mod generate;
mod get;
mod hold;
mod init;
mod join;
mod key;
mod node;
mod pack;
mod pay;
mod receipts;
mod recover;
mod reference;
mod replay;
mod restore;
mod sequencer;
mod sign;
mod signing;
mod simulate;
mod snapshot;
mod status;
mod submit;
mod targets;
mod top;
mod trace;
mod transaction;
mod up;
mod verify;

/// The subcommands. The documentation of each `Arguments` is its help text.
#[derive(Debug, clap::Subcommand)]
pub(crate) enum Command {
    Demo(demo::Arguments),
    Devnet(devnet::Arguments),
    Init(init::Arguments),
    Up(up::Arguments),
    Node(node::Arguments),
    Cluster(cluster::Arguments),
    Credentials(credentials::Arguments),
    Status(status::Arguments),
    Recover(recover::Arguments),
    Submit(submit::Arguments),
    Replay(replay::Arguments),
    Get(get::Arguments),
    Receipts(receipts::Arguments),
    Key(key::Arguments),
    Pay(pay::Arguments),
    Exchange(exchange::Arguments),
    Hold(hold::Arguments),
    Admin(admin::Arguments),
    Sign(sign::Arguments),
    Transaction(transaction::Arguments),
    Verify(verify::Arguments),
    Sequencer(sequencer::Arguments),
    Gateway(gateway::Arguments),
    Check(check::Arguments),
    Pack(pack::Arguments),
    Backup(backup::Arguments),
    Restore(restore::Arguments),
    Join(join::Arguments),
    Snapshot(snapshot::Arguments),
    Top(top::Arguments),
    Trace(trace::Arguments),
    Targets(targets::Arguments),
    Generate(generate::Arguments),
    Feed(feed::Arguments),
    Agreement(agreement::Arguments),
    Reference(reference::Arguments),
    Bench(bench::Arguments),
    Chaos(chaos::Arguments),
    Simulate(simulate::Arguments),
}

impl Command {
    /// Returns the log level without `KIROA_LOG`. Simulated nodes log every injected fault.
    pub(crate) fn get_default_log_level(&self) -> &'static str {
        match self {
            Self::Simulate(_) => "off",
            Self::Gateway(_) => "info,fjall=warn,lsm_tree=warn",
            _ => "info",
        }
    }

    /// Returns whether a cluster depends on this process.
    pub(crate) fn is_server(&self) -> bool {
        matches!(
            self,
            Self::Node(_) | Self::Up(_) | Self::Devnet(_) | Self::Gateway(_) | Self::Sequencer(_)
        )
    }

    /// Returns the node that this process runs.
    pub(crate) fn get_node(&self) -> Option<kiroa_types::NodeId> {
        match self {
            Self::Node(arguments) => Some(arguments.name),
            _ => None,
        }
    }

    /// Runs the command. One that needs tokio marks its `run` with `#[tokio::main]`.
    pub(crate) fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Demo(arguments) => demo::run(arguments),
            Self::Devnet(arguments) => devnet::run(arguments),
            Self::Gateway(arguments) => gateway::run(arguments),
            Self::Sequencer(arguments) => sequencer::run(arguments),
            Self::Transaction(arguments) => transaction::run(arguments),
            Self::Init(arguments) => init::run(arguments),
            Self::Up(arguments) => up::run(arguments),
            Self::Node(arguments) => node::run(arguments),
            Self::Cluster(arguments) => cluster::run(arguments),
            Self::Credentials(arguments) => credentials::run(arguments),
            Self::Status(arguments) => status::run(arguments),
            Self::Recover(arguments) => recover::run(arguments),
            Self::Submit(arguments) => submit::run(arguments),
            Self::Replay(arguments) => replay::run(arguments),
            Self::Get(arguments) => get::run(arguments),
            Self::Receipts(arguments) => receipts::run(arguments),
            Self::Key(arguments) => key::run(arguments),
            Self::Admin(arguments) => admin::run(arguments),
            Self::Sign(arguments) => sign::run(arguments),
            Self::Verify(arguments) => verify::run(arguments),
            Self::Exchange(arguments) => exchange::run(arguments),
            Self::Hold(arguments) => hold::run(arguments),
            Self::Pay(arguments) => pay::run(arguments),
            Self::Check(arguments) => check::run(arguments),
            Self::Pack(arguments) => pack::run(arguments),
            Self::Backup(arguments) => backup::run(arguments),
            Self::Restore(arguments) => restore::run(arguments),
            Self::Join(arguments) => join::run(arguments),
            Self::Snapshot(arguments) => snapshot::run(arguments),
            Self::Top(arguments) => top::run(arguments),
            Self::Trace(arguments) => trace::run(arguments),
            Self::Targets(arguments) => targets::run(arguments),
            Self::Generate(arguments) => generate::run(arguments),
            Self::Feed(arguments) => feed::run(arguments),
            Self::Agreement(arguments) => agreement::run(arguments),
            Self::Reference(arguments) => reference::run(arguments),
            Self::Bench(arguments) => bench::run(arguments),
            Self::Chaos(arguments) => chaos::run(arguments),
            Self::Simulate(arguments) => simulate::run(arguments),
        }
    }
}
