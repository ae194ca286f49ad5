//! Selecting the rules schedule of a cluster that continues from a state.
//!
//! No header hash covers a change that is scheduled above the state's height, and a cluster without
//! it acknowledges other roots. So nothing is assumed: every available statement must agree.

use std::{fmt, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use kiroa_backup::{Backup, Source};
use kiroa_ledger::Ledger;
use kiroa_types::Rules;

use super::ClusterSettings;

/// A validator that reports no schedule within this time must not delay the other sources.
const VALIDATOR_TIMEOUT: Duration = Duration::from_secs(5);

const ADVICE: &str = "pass the chain's schedule as --rules, such as 1 or 1,2@HEIGHT; `kiroa status --json` of a validator that you trust lists it under `versions`";

/// What one source says about the chain's schedule.
#[derive(Clone, Debug)]
pub(crate) struct ScheduleClaim {
    pub(super) source: String,
    pub(super) rules: Rules,
    /// The last height that it covers; `None` for a whole schedule. Only such a claim can be selected.
    last_height: Option<u64>,
}

impl ScheduleClaim {
    /// Returns the claim of `source` that `rules` is the whole schedule.
    pub(crate) fn from_schedule(source: impl ToString, rules: Rules) -> Self {
        Self {
            source: source.to_string(),
            rules,
            last_height: None,
        }
    }

    /// Lists what `source` says now.
    pub(super) fn list_for_source(source: &Source) -> Vec<Self> {
        let (cluster, name) = match source {
            Source::Backup(backup) => return Self::list_for_backup(backup),
            Source::Validator(cluster) => (cluster, source.format_name()),
        };
        match cluster.query_running_config(VALIDATOR_TIMEOUT) {
            Ok(it) => Self::list_for_cluster(&name, it.config.rules, it.conflicting_rules),
            // A bundle may be of any age, so it can only contradict other claims.
            Err(_) => vec![Self {
                source: format!("{name}, whose validator does not answer,"),
                rules: cluster.get_config().rules,
                last_height: Some(u64::MAX),
            }],
        }
    }

    /// Lists the claims of `source`, which has read `rules`, and `conflicting_rules` from a node.
    pub(super) fn list_for_cluster(
        source: &str,
        rules: Rules,
        conflicting_rules: Option<Rules>,
    ) -> Vec<Self> {
        let node_claim = conflicting_rules
            .map(|it| Self::from_schedule(format!("the node that {source} asked"), it));
        Vec::from_iter(
            [Self::from_schedule(source, rules)]
                .into_iter()
                .chain(node_claim),
        )
    }

    /// Lists the claims of the head and the last log object of `backup`. A base may be much older
    /// than the schedule, so its settings have none.
    fn list_for_backup(backup: &Backup) -> Vec<Self> {
        let (location, text) = (backup.get_location(), backup.get_head_settings());
        let settings = text.and_then(|it| serde_json::from_str::<ClusterSettings>(it).ok());
        let claims = settings.map(|it| it.list_claims(format!("{location}/head")));
        let log_claim = backup.find_log_rules().map(|(rules, last_height)| Self {
            source: format!("the log of {location}"),
            rules,
            last_height: Some(last_height),
        });
        claims.into_iter().flatten().chain(log_claim).collect()
    }

    fn agrees_with(&self, rules: &Rules, last_height: u64) -> bool {
        let last_height = self.last_height.unwrap_or(u64::MAX).min(last_height);
        self.rules.check_against(rules, last_height).is_ok()
    }
}

impl fmt::Display for ScheduleClaim {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} has rules {}", self.source, self.rules)?;
        (self.last_height.filter(|&height| height < u64::MAX))
            .map_or(Ok(()), |height| write!(formatter, " up to height {height}"))
    }
}

/// What is known about a chain's schedule.
#[derive(Debug, Default)]
pub(crate) struct ScheduleEvidence {
    /// From `--rules` or `--settings-from`. It overrides the claims.
    pub(super) stated_rules: Option<Rules>,
    pub(crate) claims: Vec<ScheduleClaim>,
    /// Whether the operator trusts only a header hash, and not the sources of the claims.
    pub(crate) is_untrusted: bool,
}

impl ScheduleEvidence {
    /// Returns the claim whose schedule continues a state which `state_rules` have brought to `height`.
    pub(super) fn select_claim(&self, state_rules: &Rules, height: u64) -> Result<ScheduleClaim> {
        let check_state = |rules: &Rules| {
            rules.check_against(state_rules, height).context(
                "pass the chain's schedule as --rules, or import the snapshot with a program that has the chain's rules",
            )
        };
        if let Some(rules) = &self.stated_rules {
            return check_state(rules)
                .map(|()| ScheduleClaim::from_schedule("the command line", rules.clone()));
        }
        // The state refutes the others.
        let claims = self.claims.iter();
        let claims = Vec::from_iter(claims.filter(|it| it.agrees_with(state_rules, height)));
        let Some(selected) = claims.iter().find(|it| it.last_height.is_none()) else {
            let refuted = self.claims.iter().find(|it| it.last_height.is_none());
            check_state(&refuted.map(|it| it.rules.clone()).unwrap_or_default())?;
            let causes = String::from_iter(claims.iter().map(|claim| format!(" ({claim})")));
            bail!("no source has the rules schedule above height {height}{causes}; {ADVICE}");
        };
        let rules = &selected.rules;
        if let Some(other) = claims.iter().find(|it| !it.agrees_with(rules, u64::MAX)) {
            bail!("{selected}, but {other}; {ADVICE}");
        }
        ensure!(
            !self.is_untrusted || selected.agrees_with(state_rules, u64::MAX),
            "{selected}, which the trusted header hash of height {height} does not cover; {ADVICE}"
        );
        Ledger::from_rules(rules).with_context(|| format!("{selected}; {ADVICE}"))?;
        Ok((*selected).clone())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Selects the schedule for height 10. A claim is `RULES` or `RULES<=LAST_HEIGHT`.
    fn select_rules(state_rules: &str, claims: &[&str], is_untrusted: bool) -> Option<String> {
        let parse_claim = |text: &&str| {
            let mut fields = text.split("<=");
            ScheduleClaim {
                source: "source".to_owned(),
                rules: fields.next().unwrap().parse().unwrap(),
                last_height: fields.next().map(|it| it.parse().unwrap()),
            }
        };
        let evidence = ScheduleEvidence {
            stated_rules: None,
            claims: claims.iter().map(parse_claim).collect(),
            is_untrusted,
        };
        match evidence.select_claim(&state_rules.parse().unwrap(), 10) {
            Ok(claim) => Some(claim.rules.to_string()),
            Err(error) => {
                assert!(format!("{error:#}").contains("--rules"), "{error:#}");
                None
            }
        }
    }

    #[test]
    fn schedule_is_selected_only_if_every_claim_that_the_state_permits_agrees() {
        let cases: [(&str, &[&str], _, _); _] = [
            ("1", &[], None, None),
            ("1", &["1<=20"], None, None),
            ("1", &["1", "1<=20"], Some("1"), Some("1")),
            ("1", &["1", "1,2@15<=20"], None, None),
            ("1", &["1", "1,2@15"], None, None),
            ("1", &["1,2@15", "1<=20"], None, None),
            ("1", &["1,2@15", "1<=14"], Some("1,2@15"), None),
            ("1", &["2", "1"], Some("1"), Some("1")),
            ("1", &["1,3@15"], None, None),
            ("1,2@5", &["1"], None, None),
            ("1,2@5", &["1", "1,2@5"], Some("1,2@5"), Some("1,2@5")),
        ];
        for (state_rules, claims, trusted, untrusted) in cases {
            for (is_untrusted, expected) in [(false, trusted), (true, untrusted)] {
                let selected = select_rules(state_rules, claims, is_untrusted);
                assert_eq!(selected.as_deref(), expected, "{claims:?} {is_untrusted}");
            }
        }
    }
}
