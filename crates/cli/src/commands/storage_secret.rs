//! `kiravale replace-storage-secret`.

use std::path::PathBuf;

use anyhow::Result;
use kiravale_node::replace_storage_secret;

use crate::output::{print_line, quote_path};

#[derive(clap::Args)]
pub struct Arguments {
    /// The data directory of a stopped validator. Rotate a stolen validator key first
    #[arg(long, value_name = "DIR")]
    data_directory: PathBuf,
}

pub fn replace_secret(arguments: &Arguments) -> Result<()> {
    kiravale_node::execute_activated_binary(&arguments.data_directory)?;
    let header = replace_storage_secret(&arguments.data_directory)?;
    print_line(format_args!(
        "Replaced the storage secret, and rebuilt the indexes of {} verified entries.\n\
         Start it with: kiravale run --data-directory {}",
        header.entry_count,
        quote_path(&arguments.data_directory)
    ))
}
