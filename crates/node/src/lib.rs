//! The validator runtime: consensus driver, catch-up and gRPC API.
