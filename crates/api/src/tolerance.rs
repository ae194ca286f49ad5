//! The request header that names the tolerance which the caller's `cluster.toml` guarantees.

use kiroa_protocol::api::{ApiError, ClusterStatus};
use tonic::{codegen::http::HeaderMap, metadata::AsciiMetadataValue};

/// The request header that holds a [`ToleranceBound`] as `REVISION/MIN_TOLERANCE`. A coordinator that
/// has checked it repeats it in the response.
pub const TOLERANCE_HEADER: &str = "kiroa-min-tolerance";

/// The `min_tolerance` of one revision of `cluster.toml`. It rises only after every record has that
/// tolerance, and a record lowers it only under a later revision.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ToleranceBound {
    /// The revision of `cluster.toml`.
    pub revision: u64,
    /// Its `min_tolerance`.
    pub min_tolerance: u16,
}

impl ToleranceBound {
    /// Returns the bound that `headers` name, if any.
    pub fn parse_header(headers: &HeaderMap) -> Result<Option<Self>, ApiError> {
        let parse_bound = |value: &[u8]| {
            let (revision, min_tolerance) = str::from_utf8(value).ok()?.split_once('/')?;
            Some(Self {
                revision: revision.parse().ok()?,
                min_tolerance: min_tolerance.parse().ok()?,
            })
        };
        let report_error = || {
            ApiError::InvalidRequest(format!("{TOLERANCE_HEADER} must be REVISION/MIN_TOLERANCE"))
        };
        let value = headers.get(TOLERANCE_HEADER);
        (value.map(|it| parse_bound(it.as_bytes()).ok_or_else(report_error))).transpose()
    }

    pub(crate) fn format_header(self) -> AsciiMetadataValue {
        let text = format!("{}/{}", self.revision, self.min_tolerance);
        text.parse().expect("digits are ASCII")
    }

    /// Returns whether `tolerance` at `revision` precedes the increase to this bound.
    pub fn is_later_increase(self, revision: u64, tolerance: u16) -> bool {
        revision < self.revision && tolerance < self.min_tolerance
    }

    /// Refuses the `status` of a leader with a record from before that increase. A host that was
    /// restored together with its own `cluster.toml` cannot detect that without a client (P3).
    pub fn check_records(self, status: &ClusterStatus) -> Result<(), ApiError> {
        let mut records = status.partitions.iter().map(|it| &it.record);
        let outdated_index =
            records.position(|it| self.is_later_increase(it.config_revision, it.set.tolerance));
        match outdated_index.filter(|_| status.is_active) {
            None => Ok(()),
            Some(index) => Err(ApiError::PartitionUnavailable {
                partition: index as u16,
                detail: format!(
                    "its leader has the replicas from before revision {} of cluster.toml, as after the restore of a whole host; copy the current bundles to every host",
                    self.revision
                ),
            }),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn header_is_absent_or_has_a_revision_and_a_tolerance() {
        let parse_value = |value: &[u8]| {
            let mut headers = HeaderMap::new();
            headers.insert(TOLERANCE_HEADER, value.try_into().unwrap());
            ToleranceBound::parse_header(&headers)
        };
        let bound = ToleranceBound {
            revision: 12,
            min_tolerance: 2,
        };
        assert_eq!(
            parse_value(bound.format_header().as_bytes()),
            Ok(Some(bound))
        );
        assert_eq!(ToleranceBound::parse_header(&HeaderMap::new()), Ok(None));
        for value in [&b""[..], b"12", b"12/", b"12/65536", b"-1/2", b"\xff/2"] {
            assert!(parse_value(value).is_err(), "{value:?}");
        }
    }
}
