//! Histories that the checker must reject.
