//! The server and the SDK together, over TLS on loopback, with a fake consensus core.
