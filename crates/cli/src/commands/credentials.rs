//! `kiroa credentials`.

use std::{
    io::{self, Write},
    path::PathBuf,
};

use anyhow::Result;
use kiroa_config::{AUTHORITY_NAME, ClientRole, Cluster, ClusterEditor, Identity};

use super::cluster::{commit_changes, open_editor};

/// Add, rotate and revoke credentials, also while the cluster runs
///
/// Each change is written to the cluster directory and its bundles. Nodes and clients load it once
/// their copy changes; see docs/operations.md.
#[derive(Debug, clap::Args)]
pub(crate) struct Arguments {
    /// The directory that `kiroa init` wrote
    #[arg(long = "dir", value_name = "DIRECTORY")]
    directory: PathBuf,
    #[command(subcommand)]
    action: Action,
}

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
enum Role {
    /// May make every call
    Admin,
    /// May only query and read metrics
    Query,
    /// May also read the whole state, for `kiroa backup` and `kiroa join`
    Backup,
}

#[derive(Debug, clap::Args)]
#[group(required = true, multiple = false)]
struct Selection {
    /// Nodes or clients, or `ca` for the certificate authority
    names: Vec<String>,
    /// Every node, and every client that is not revoked
    #[arg(long)]
    all: bool,
}

#[derive(Debug, clap::Subcommand)]
enum Action {
    /// Print the role and the valid generations of every node and client
    List,
    /// Write bundles/clients/NAME for a new client, which can be revoked alone
    Add {
        /// Lowercase letters, digits and hyphens
        name: String,
        /// What the client may do
        #[arg(long, default_value = "query")]
        role: Role,
    },
    /// Issue new credentials. The earlier ones stay valid until they are revoked
    Rotate(Selection),
    /// Refuse credentials, and close their connections
    Revoke {
        #[command(flatten)]
        selection: Selection,
        /// Revoke only those that a rotation has replaced
        #[arg(long, required_if_eq("all", "true"))]
        previous: bool,
    },
}

impl Selection {
    fn list_names(self, editor: &ClusterEditor) -> Vec<String> {
        match self.all {
            true => editor.list_active_names(),
            false => self.names,
        }
    }
}

fn print_credentials(cluster: &Cluster) -> io::Result<()> {
    let holders = cluster.config.list_holders().into_iter().map(|holder| {
        let role = match holder.identity {
            Identity::Node(_) => "node".to_owned(),
            client => client.to_string(),
        };
        (holder.name, role)
    });
    let mut output = io::stdout();
    writeln!(output, "{:24} {:10} valid generations", "name", "role")?;
    for (name, role) in holders.chain([(AUTHORITY_NAME.into(), "authority".into())]) {
        let generations = match cluster.config.get_credential_record(&name) {
            record if record.is_revoked() => "none".to_owned(),
            record if record.min_generation == record.generation => record.generation.to_string(),
            record => format!("{} to {}", record.min_generation, record.generation),
        };
        writeln!(output, "{name:24} {role:10} {generations}")?;
    }
    Ok(())
}

pub(crate) fn run(arguments: Arguments) -> Result<()> {
    let open_editor = || open_editor(&arguments.directory);
    match arguments.action {
        Action::List => print_credentials(&Cluster::open(&arguments.directory)?)?,
        Action::Add { name, role } => {
            let mut editor = open_editor()?;
            let role = match role {
                Role::Admin => ClientRole::Admin,
                Role::Query => ClientRole::Query,
                Role::Backup => ClientRole::Backup,
            };
            editor.add_client(&name, role)?;
            let bundle = editor.commit_changes()?.get_client_bundle(&name);
            writeln!(io::stdout(), "{}", bundle.display())?;
        }
        Action::Rotate(selection) => {
            let mut editor = open_editor()?;
            let names = selection.list_names(&editor);
            anyhow::ensure!(
                names.len() == 1 || names.iter().all(|name| name != AUTHORITY_NAME),
                "rotate {AUTHORITY_NAME} alone: every node and client must trust it before it signs"
            );
            (names.iter()).try_for_each(|name| editor.rotate_credentials(name))?;
            commit_changes(editor)?;
        }
        Action::Revoke {
            selection,
            previous,
        } => {
            let mut editor = open_editor()?;
            for name in selection.list_names(&editor) {
                match previous {
                    true => editor.revoke_previous_credentials(&name)?,
                    false => editor.revoke_credentials(&name)?,
                }
            }
            commit_changes(editor)?;
        }
    }
    Ok(())
}
