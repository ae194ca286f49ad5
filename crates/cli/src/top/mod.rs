//! The figures and the screen of `kiroa top`.

mod overview;
mod screen;

pub(crate) use overview::{Overview, watch_cluster};
pub(crate) use screen::draw_overview;
