//! Optional overrides of the nodes' default options.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::ConfigError;

/// The `[tuning.SECTION]` tables. The node validates names and values.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Tuning(BTreeMap<String, toml::Table>);

impl Tuning {
    /// Applies an assignment of the form `section.name=value`.
    pub fn apply_assignment(&mut self, assignment: &str) -> Result<(), ConfigError> {
        let parts = assignment
            .split_once('=')
            .and_then(|(key, text)| Some((key.trim().split_once('.')?, text.trim())));
        let ((section, name), text) = parts.ok_or_else(|| {
            ConfigError::InvalidParameter(format!(
                "expected section.name=value, found {assignment:?}"
            ))
        })?;
        let value = text.parse().unwrap_or_else(|_| toml::Value::from(text));
        self.0
            .entry(section.to_owned())
            .or_default()
            .insert(name.to_owned(), value);
        Ok(())
    }

    /// Adds the settings of `overrides`, which replace those of the same name.
    pub fn apply_overrides(&mut self, overrides: Self) {
        for (section, table) in overrides.0 {
            self.0.entry(section).or_default().extend(table);
        }
    }

    /// Removes the setting `key`, which has the form `section.name`.
    pub fn remove_setting(&mut self, key: &str) {
        self.0.retain(|section, table| {
            table.retain(|name, _| format!("{section}.{name}") != key);
            !table.is_empty()
        });
    }

    /// Iterates over the settings as `section.name` and the value's text, without quotes.
    pub fn iter_settings(&self) -> impl Iterator<Item = (String, String)> {
        self.0.iter().flat_map(|(section, table)| {
            table.iter().map(move |(name, value)| {
                let text = value
                    .as_str()
                    .map_or_else(|| value.to_string(), str::to_owned);
                (format!("{section}.{name}"), text)
            })
        })
    }

    /// Returns the settings as sorted assignments of the form `section.name=value`, with spaces
    /// only between them.
    pub fn format_assignments(&self) -> String {
        let format_setting = |(name, value): (String, String)| {
            format!("{name}={}", String::from_iter(value.split_whitespace()))
        };
        let mut assignments = Vec::from_iter(self.iter_settings().map(format_setting));
        assignments.sort();
        assignments.join(" ")
    }

    /// Returns whether there is no setting.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}
