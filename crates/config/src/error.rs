//! The error type.

use std::path::{Path, PathBuf};

/// The reason that a cluster directory cannot be read or created.
#[derive(Debug, thiserror::Error)]
#[allow(
    missing_docs,
    reason = "the error messages document the variants and fields"
)]
pub enum ConfigError {
    #[error("cannot {action} {}: {cause}", path.display())]
    Io {
        action: &'static str,
        path: PathBuf,
        cause: std::io::Error,
    },
    #[error("{} does not exist; create a cluster with `kiroa init`", .0.display())]
    NotInitialized(PathBuf),
    #[error("{} already exists; a cluster is never overwritten", .0.display())]
    AlreadyExists(PathBuf),
    #[error("{} is invalid: {detail}", path.display())]
    InvalidFile { path: PathBuf, detail: String },
    #[error("{} is invalid: {detail}; a copy of the credentials may be incomplete", path.display())]
    IncompleteCredentials { path: PathBuf, detail: String },
    #[error("{0}")]
    InvalidParameter(String),
    #[error("cannot issue a certificate: {0}")]
    Certificate(#[from] rcgen::Error),
}

impl ConfigError {
    /// Returns a function that adds `action` and `path` to an I/O error.
    pub(crate) fn wrap_io(action: &'static str, path: &Path) -> impl Fn(std::io::Error) -> Self {
        move |cause| Self::Io {
            action,
            path: path.to_owned(),
            cause,
        }
    }

    pub(crate) fn reject_file(path: &Path, detail: impl ToString) -> Self {
        Self::InvalidFile {
            path: path.to_owned(),
            detail: detail.to_string(),
        }
    }
}

/// The reason that a certificate is refused.
#[derive(Clone, Debug, thiserror::Error)]
#[allow(
    missing_docs,
    reason = "the error messages document the variants and fields"
)]
pub enum CertificateError {
    #[error("the certificate names no node or client role")]
    Unnamed,
    #[error("no authority in ca.crt accepts the certificate: {0}")]
    Untrusted(rustls::Error),
    #[error("generation {generation} of the credentials of {name} is revoked")]
    Revoked { name: String, generation: u32 },
}
