//! Block builder, segment files, indexes and vote log.
