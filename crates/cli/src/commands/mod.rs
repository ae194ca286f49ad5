//! One module for each subcommand, each with `Arguments` and `run`.

mod init;
mod node;
mod status;
mod up;

/// The subcommands. The documentation of each `Arguments` is its help text.
#[derive(Debug, clap::Subcommand)]
pub(crate) enum Command {
    Init(init::Arguments),
    Up(up::Arguments),
    Node(node::Arguments),
    Status(status::Arguments),
}

impl Command {
    /// Runs the command. One that needs tokio marks its `run` with `#[tokio::main]`.
    pub(crate) fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Init(arguments) => init::run(arguments),
            Self::Up(arguments) => up::run(arguments),
            Self::Node(arguments) => node::run(arguments),
            Self::Status(arguments) => status::run(arguments),
        }
    }
}
