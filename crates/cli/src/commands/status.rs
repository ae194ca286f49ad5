//! `kiroa status`.

/// Print the committed height and root; exit 0 only if the cluster can take blocks.
#[derive(Debug, clap::Args)]
pub(crate) struct Arguments {}

#[tokio::main]
pub(crate) async fn run(_arguments: Arguments) -> anyhow::Result<()> {
    anyhow::bail!("not implemented yet")
}
