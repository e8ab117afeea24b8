//! The words that every part of batonfs shares.
pub mod store;
