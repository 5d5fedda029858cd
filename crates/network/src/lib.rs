//! Authenticated validator transport and link emulation.
