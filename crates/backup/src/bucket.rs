//! Connecting to a prefix of an S3 bucket.

use std::sync::Arc;

use futures::TryStreamExt;
use object_store::{
    Error, ObjectStore, ObjectStoreExt, Result, aws::AmazonS3Builder, path::Path,
    prefix::PrefixStore,
};

use crate::{catalog::Head, http::ProgressConnector};

/// Returns `prefix` as it is written, unless a backup is at its percent-encoded form, to which
/// release 71430b70 wrote.
async fn resolve_prefix(bucket: &dyn ObjectStore, prefix: &str) -> Result<Path> {
    let encoded = Path::from(prefix);
    let Some(literal) = Path::parse(prefix).ok().filter(|it| *it != encoded) else {
        return Ok(encoded);
    };
    let has_objects = match bucket.get(&encoded.clone().join(Head::NAME)).await {
        Ok(_) => true,
        Err(Error::NotFound { .. }) => bucket.list(Some(&encoded)).try_next().await?.is_some(),
        // A policy may permit only the literal prefix.
        Err(Error::PermissionDenied { .. }) => false,
        Err(error) => return Err(error),
    };
    Ok(if has_objects { encoded } else { literal })
}

/// Connects to the server that the `AWS_*` environment variables name.
pub(crate) async fn connect_bucket(name: &str, prefix: &str) -> Result<Arc<dyn ObjectStore>> {
    let builder = AmazonS3Builder::from_env().with_bucket_name(name);
    let bucket = builder.with_http_connector(ProgressConnector).build()?;
    let prefix = resolve_prefix(&bucket, prefix).await?;
    Ok(Arc::new(PrefixStore::new(bucket, prefix)))
}

#[cfg(test)]
mod tests {
    use object_store::memory::InMemory;

    use super::*;

    #[tokio::test]
    async fn prefix_is_literal_unless_a_backup_is_at_its_encoded_form() {
        let (prefix, encoded) = ("zürich/chain~1", "z%C3%BCrich/chain%7E1");
        for (key, expected) in [
            (format!("{encoded}0/head"), prefix),
            (format!("{prefix}/head"), prefix),
            (format!("{encoded}/head"), encoded),
            (format!("{encoded}/bases/000000000001"), encoded),
        ] {
            let (bucket, path) = (InMemory::new(), Path::parse(&key).unwrap());
            bucket.put(&path, "object".into()).await.unwrap();
            let resolved = resolve_prefix(&bucket, prefix).await.unwrap();
            assert_eq!(resolved.as_ref(), expected, "{key}");
        }
    }
}
