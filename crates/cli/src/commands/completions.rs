//! `kiravale completions`.

use anyhow::Result;
use clap_complete::Shell;

use crate::output::print_line;

#[derive(clap::Args)]
pub struct Arguments {
    /// The shell that will read the script
    shell: Shell,
}

pub fn print_completions(arguments: &Arguments, mut command: clap::Command) -> Result<()> {
    let (name, mut script) = (command.get_name().to_owned(), Vec::new());
    clap_complete::generate(arguments.shell, &mut command, name, &mut script);
    print_line(String::from_utf8(script)?.trim_end())
}
