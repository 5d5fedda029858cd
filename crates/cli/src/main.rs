//! The `kiravale` command.

fn main() {}
