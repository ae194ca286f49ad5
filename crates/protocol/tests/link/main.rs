//! The link layer on virtual time, between endpoints that only send and record messages.

mod congestion;
mod delivery;
mod hedging;
mod network;
mod obsolete;
mod polls;
mod routes;
