//! Connecting to a prefix of an S3 bucket.

use std::sync::Arc;

use futures::TryStreamExt;
use object_store::{
    Error, ObjectStore, ObjectStoreExt, Result, aws::AmazonS3Builder, path::Path,
    prefix::PrefixStore,
};

use crate::{catalog::Head, http::ProgressConnector};

/// The first protocol under which no host goes back to 71430b70, which finds only an encoded prefix.
pub(crate) const LITERAL_PREFIX_PROTOCOL_VERSION: u16 = 7;

/// Returns whether `prefix` has objects, or `None` if a policy forbids reading it.
async fn probe_prefix(bucket: &dyn ObjectStore, prefix: &Path) -> Result<Option<bool>> {
    match bucket.get(&prefix.clone().join(Head::NAME)).await {
        Ok(_) => Ok(Some(true)),
        Err(Error::NotFound { .. }) => {
            Ok(Some(bucket.list(Some(prefix)).try_next().await?.is_some()))
        }
        Err(Error::PermissionDenied { .. }) => Ok(None),
        Err(error) => Err(error),
    }
}

/// Returns the form of `prefix` that has objects: as it is written, or percent-encoded. A new backup
/// gets the form that every program of `protocol_version` finds.
async fn resolve_prefix(
    bucket: &dyn ObjectStore,
    prefix: &str,
    protocol_version: u16,
) -> Result<Path> {
    let encoded = Path::from(prefix);
    let Some(literal) = Path::parse(prefix).ok().filter(|it| *it != encoded) else {
        return Ok(encoded);
    };
    match (probe_prefix(bucket, &literal).await?, probe_prefix(bucket, &encoded).await?) {
        (Some(true), Some(true)) => Err(Error::Generic {
            store: "S3",
            source: format!(
                "both {literal} and its percent-encoded form {encoded} have objects; pass the prefix {encoded} for those, or move the objects of {literal} to another prefix"
            )
            .into(),
        }),
        (Some(true), _) | (_, None) => Ok(literal),
        (Some(false), Some(false)) if protocol_version >= LITERAL_PREFIX_PROTOCOL_VERSION => Ok(literal),
        _ => Ok(encoded),
    }
}

/// Connects to the server that the `AWS_*` environment variables name.
pub(crate) async fn connect_bucket(
    name: &str,
    prefix: &str,
    protocol_version: u16,
) -> Result<Arc<dyn ObjectStore>> {
    let builder = AmazonS3Builder::from_env().with_bucket_name(name);
    let bucket = builder.with_http_connector(ProgressConnector).build()?;
    let prefix = resolve_prefix(&bucket, prefix, protocol_version).await?;
    Ok(Arc::new(PrefixStore::new(bucket, prefix)))
}

#[cfg(test)]
mod tests {
    use object_store::memory::InMemory;

    use super::*;

    const LITERAL: &str = "zürich/chain~1";
    const ENCODED: &str = "z%C3%BCrich/chain%7E1";

    async fn create_bucket(keys: &[String]) -> InMemory {
        let bucket = InMemory::new();
        for key in keys {
            let path = Path::parse(key).unwrap();
            bucket.put(&path, "object".into()).await.unwrap();
        }
        bucket
    }

    #[tokio::test]
    async fn prefix_has_the_form_of_its_backup_and_a_new_one_is_literal_from_protocol_7_on() {
        for (key, expected) in [
            (format!("{ENCODED}0/head"), [ENCODED, LITERAL]),
            (format!("{LITERAL}/head"), [LITERAL; 2]),
            (format!("{ENCODED}/head"), [ENCODED; 2]),
            (format!("{ENCODED}/bases/000000000001"), [ENCODED; 2]),
        ] {
            let bucket = create_bucket(std::slice::from_ref(&key)).await;
            for (protocol_version, expected) in (6..).zip(expected) {
                let resolved = resolve_prefix(&bucket, LITERAL, protocol_version).await;
                assert_eq!(resolved.unwrap().as_ref(), expected, "{key}");
            }
        }
    }

    #[tokio::test]
    async fn prefix_is_refused_if_both_forms_have_objects() {
        let bucket = create_bucket(&[LITERAL, ENCODED].map(|it| format!("{it}/head"))).await;
        let error = resolve_prefix(&bucket, LITERAL, 7).await.unwrap_err();
        assert!(error.to_string().contains(ENCODED), "{error}");
        let resolved = resolve_prefix(&bucket, ENCODED, 7).await.unwrap();
        assert_eq!(resolved.as_ref(), ENCODED);
    }
}
