//! The passphrase that the file of the fleet's key may have.

use std::io::IsTerminal;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use floodline_node::stamped;
use floodline_vault::{Sealed, Stretching, typed};

use crate::unlocking::read_new_password;

/// Such a file has the bytes of an ordinary one, sealed. Earlier programs take it for a later program's.
const KIND: &str = "fleet key";
const VERSION: u32 = 2;
const PURPOSE: &str = "floodline 1 fleet key file";
const VARIABLE: &str = "FLOODLINE_PASSPHRASE";

pub struct Passphrase {
    stretching: Stretching,
    key: [u8; 32],
}

impl Passphrase {
    fn stretch(stretching: Stretching, text: &str) -> Result<Self> {
        Ok(Self { key: stretching.key(text.as_bytes()).context("the passphrase cannot be hashed")?, stretching })
    }

    pub fn choose() -> Result<Self> {
        let text = read_new_password("A passphrase for the fleet's key: ")?;
        Self::stretch(Stretching::for_a_computer(), &typed::normal(&text))
    }

    pub fn seal(&self, bytes: &[u8]) -> Vec<u8> {
        stamped::encode_version(KIND, VERSION, &(&self.stretching, Sealed::new(PURPOSE, &self.key, &bytes)))
    }

    /// Returns what an ordinary file would have. It asks for the passphrase if there is one, unless that is `known`.
    pub fn open(bytes: Vec<u8>, path: &Path, known: &mut Option<Self>) -> Result<Vec<u8>> {
        let Ok((stretching, sealed)) = stamped::decode_version::<(Stretching, Sealed)>(&bytes, path, KIND, VERSION)
        else {
            *known = None;
            return Ok(bytes);
        };
        let open = |passphrase: Self| Some((sealed.open(PURPOSE, &passphrase.key)?, passphrase));
        let opened = match known.take().filter(|known| known.stretching == stretching) {
            Some(known) => open(known),
            None => typed::spellings(&ask(path)?).find_map(|text| open(Self::stretch(stretching.clone(), &text).ok()?)),
        };
        let (bytes, passphrase) =
            opened.with_context(|| format!("that is not the passphrase of {}", path.display()))?;
        *known = Some(passphrase);
        Ok(bytes)
    }
}

fn ask(path: &Path) -> Result<String> {
    if let Ok(text) = std::env::var(VARIABLE) {
        return Ok(text);
    }
    ensure!(
        std::io::stdin().is_terminal(),
        "{} has a passphrase: run this at a terminal, or set {VARIABLE}",
        path.display()
    );
    Ok(rpassword::prompt_password(format!("The passphrase of {}: ", path.display()))?)
}
