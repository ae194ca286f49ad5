//! The version that an export reads while no coordinator is active.

use kiroa_types::Header;

use crate::{Objection, PlanError, Survey, selection::Selection};

/// The result of [`plan_export`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ExportPlan {
    /// The last header that some node knows to be committed, and that every partition can supply.
    pub header: Header,
    /// For each partition, the index of a replica that has it.
    pub sources: Vec<u16>,
    /// What the operator must accept first.
    pub objections: Vec<Objection>,
}

/// Selects the header of an export, which is not above `max_height`. Only a leader commits
/// a block, so an export includes none that is merely durable.
pub fn plan_export(survey: &Survey, max_height: u64) -> Result<ExportPlan, PlanError> {
    let mut objections = survey.check_other_histories()?;
    let selection = Selection::new(survey)?;
    let durable_height = selection.get_header().version.height;
    let height = selection.find_committed_height().min(max_height);
    if height < max_height {
        objections.extend(selection.list_objections());
        // A replica stays verified after it has left the record, so only a quorum shows the height.
        if !survey.has_verified_knowledge() {
            objections.extend(survey.list_silence_objections());
        }
        objections.extend(
            (height < durable_height).then_some(Objection::UndecidedBlocks {
                committed_height: height,
                durable_height,
            }),
        );
        let partitions =
            (0..survey.count_partitions()).filter(|&it| survey.classify_knowledge(it).is_none());
        objections.extend(partitions.map(Objection::NoQuorum));
    }
    Ok(ExportPlan {
        header: selection
            .find_header(height)
            .ok_or(PlanError::MissingHeader(height))?,
        sources: Vec::from_iter(selection.best_logs.iter().map(|log| log.replica)),
        objections,
    })
}
