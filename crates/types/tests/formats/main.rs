//! Tests of the formats, through the public API.

mod certificate;
mod evidence;
mod frozen;
mod genesis;
mod governance;
mod key_file;
mod merkle;
mod parsing;
mod receipt;
mod stream;
mod support;
