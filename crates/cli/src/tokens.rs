//! `floodline token`: the tokens that other programs use, each with a scope.

use anyhow::Result;
use clap::Subcommand;
use floodline_api::AccessScope;
use floodline_node::{Folder, Tokens};
use serde_json::json;

use crate::Global;
use crate::output::table;

#[derive(Subcommand)]
pub enum Command {
    /// Make a token, and print it. It works at once, and cannot be shown again
    Create {
        /// Who it is for, as in prometheus
        name: String,
        /// metrics, search (as the public), export, read, write, volunteer, caseworker or admin
        #[arg(long)]
        scope: AccessScope,
    },
    /// List the tokens' names and scopes
    List,
    /// Make a token stop working at once
    Revoke { name: String },
}

impl Command {
    pub fn run(self, global: &Global) -> Result<()> {
        let (tokens, output) = (Tokens::of(&Folder::open(global.data())?), global.output());
        match self {
            Self::Create { name, scope } => {
                let token = tokens.create(&name, scope)?;
                output.show(&json!({"name": name, "scope": scope, "token": token}), || token.clone())
            }
            Self::List => {
                let all = tokens.list()?;
                let listed = Vec::from_iter(all.iter().map(|(name, scope)| json!({"name": name, "scope": scope})));
                output.show(&json!({"tokens": listed}), || match all.is_empty() {
                    true => "There is only the token in the file `token`, which has the scope admin.".into(),
                    false => table(all.into_iter().map(|(name, scope)| {
                        [
                            name,
                            scope
                                .map_or(
                                    "damaged, or back from a backup: revoke it, and make it again",
                                    AccessScope::name,
                                )
                                .into(),
                        ]
                    })),
                })
            }
            Self::Revoke { name } => {
                tokens.revoke(&name)?;
                output.show(&json!({"name": name}), || format!("The token {name} no longer works."))
            }
        }
    }
}
