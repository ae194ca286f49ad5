//! One module for each subcommand, each with `Arguments` and `run`.

mod status;

/// The subcommands. The documentation of each `Arguments` is its help text.
#[derive(Debug, clap::Subcommand)]
pub(crate) enum Command {
    Status(status::Arguments),
}

impl Command {
    /// Runs the command. One that needs tokio marks its `run` with `#[tokio::main]`.
    pub(crate) fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Status(arguments) => status::run(arguments),
        }
    }
}
