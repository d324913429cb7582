//! `floodline verify`.

use anyhow::{Result, bail};
use clap::Args;
use floodline_disk::DiskError;
use floodline_node::FolderError;
use floodline_store::OpenError;
use serde_json::json;

use crate::Global;
use crate::fleet::KeyFile;
use crate::output::count;
use crate::unlocking::open_folder;

#[derive(Args)]
pub struct Verify {
    /// If the store is damaged, keep what is intact and rebuild from it. Other holders supply the rest
    // It gains a store that opens again; the time that it takes was not measured. It is off so that `verify` changes nothing.
    // Use it when `verify` reports damage. See journal/mending-in-place.md.
    #[arg(long)]
    repair: bool,
    /// For tests that damage a chosen row: write store.db in clear to standard output, with each page in its place
    #[arg(long, hide = true, conflicts_with = "repair")]
    in_clear: bool,
    #[command(flatten)]
    key: KeyFile,
}

impl Verify {
    pub fn run(self, global: &Global) -> Result<()> {
        let (folder, output) = (open_folder(global, Some(&self.key))?, global.output());
        if self.in_clear {
            return Ok(folder.write_store_in_clear(&mut std::io::stdout().lock())?);
        }
        crate::desk::load_wording(folder.path())?;
        let check_other_files = || -> Result<()> {
            if self.repair {
                folder.keep_key_twice();
            }
            let Err(damage) = folder.check_optional_files() else { return Ok(()) };
            bail!(
                "{damage}. The device can still start. `floodline verify --repair` mends either copy of its key from the \
                 other, and `districts` can be copied from another device's folder"
            )
        };
        let verified = folder.verify();
        if verified.is_ok() {
            check_other_files()?;
        }
        match verified {
            Ok(rows) => output.show(&json!({"sound": true, "rows": rows}), || {
                format!("Sound: the key, the settings, and every page of the store's {}.", count(rows, "row"))
            }),
            Err(FolderError::Store(OpenError::Disk(DiskError::Failed(failure)))) if !self.repair => {
                bail!("the store cannot be read ({failure}): check the drive, or run `floodline verify --repair`")
            }
            Err(FolderError::Store(OpenError::Disk(DiskError::Damaged(damage) | DiskError::Failed(damage)))) => {
                if !self.repair {
                    bail!("the store is damaged ({damage}): run `floodline verify --repair`");
                }
                let rescued = folder.repair()?;
                folder.verify()?;
                output.show(
                    &json!({"sound": true, "damage": damage, "rescued": rescued.rows, "gaps": rescued.gaps}),
                    || {
                        let (rows, gaps) = (count(rescued.rows, "row"), count(rescued.gaps, "gap"));
                        format!("The store was damaged ({damage}), and is repaired: {rows} rescued, with {gaps}.")
                    },
                )?;
                check_other_files()
            }
            Err(error) => Err(error.into()),
        }
    }
}
