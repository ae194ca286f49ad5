//! The request header in which a client states the moves of sole replicas that it knows.

use kiroa_protocol::api::ApiError;
use kiroa_types::NodeId;
use tonic::metadata::MetadataMap;

/// Holds `NAME=MOVE_COUNT` entries, separated by commas.
const MOVE_COUNTS_HEADER: &str = "kiroa-move-counts";

/// Returns request metadata with the `move_count` of each node in `move_counts`.
pub fn encode_move_counts(move_counts: &[(NodeId, u32)]) -> MetadataMap {
    let entries = Vec::from_iter(
        move_counts
            .iter()
            .map(|(node, count)| format!("{node}={count}")),
    );
    let mut metadata = MetadataMap::new();
    if !entries.is_empty() {
        let value = entries.join(",").parse().expect("node names are ASCII");
        metadata.insert(MOVE_COUNTS_HEADER, value);
    }
    metadata
}

/// Recovers the entries that [`encode_move_counts`] stored in `metadata`.
pub fn decode_move_counts(metadata: &MetadataMap) -> Result<Vec<(NodeId, u32)>, ApiError> {
    let Some(value) = metadata.get(MOVE_COUNTS_HEADER) else {
        return Ok(Vec::new());
    };
    let parse_entry = |entry: &str| {
        let (node, count) = entry.split_once('=')?;
        Some((node.parse().ok()?, count.parse().ok()?))
    };
    (value.to_str().ok())
        .and_then(|text| text.split_terminator(',').map(parse_entry).collect())
        .ok_or_else(|| {
            ApiError::InvalidRequest(format!(
                "{MOVE_COUNTS_HEADER} must be NAME=MOVE_COUNT entries, separated by commas"
            ))
        })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn move_counts_round_trip_and_a_malformed_entry_is_refused() {
        let entries = [0, 1].map(|partition| {
            (
                NodeId::State {
                    partition,
                    replica: 0,
                },
                2,
            )
        });
        for expected in [&entries[..0], &entries] {
            assert_eq!(
                decode_move_counts(&encode_move_counts(expected)).unwrap(),
                expected
            );
        }
        let mut metadata = MetadataMap::new();
        metadata.insert(MOVE_COUNTS_HEADER, "state-0-0".parse().unwrap());
        decode_move_counts(&metadata).unwrap_err();
    }
}
