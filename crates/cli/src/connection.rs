//! Finding the running device, and keeping this user's session with it from one command to the next.

use std::fs;
use std::io::{ErrorKind, Write};
use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;

use anyhow::{Result, bail};
use floodline_api::{Reply, Request, Session};
use floodline_client::Client;
use floodline_node::Folder;

use crate::Global;

pub struct Connection {
    pub client: Client,
    /// Outside the data folder, because its purpose is to outlive a restore of that folder.
    session_file: PathBuf,
}

impl Connection {
    pub fn open(global: &Global) -> Result<Self> {
        let (url, token) = match (&global.url, &global.token, Folder::open(global.data())) {
            (Some(url), Some(token), _) => (url.clone(), token.clone()),
            (Some(url), None, Err(_)) => (url.clone(), String::new()),
            (url, token, folder) => {
                let folder = folder?;
                let url = url.clone().unwrap_or(local_url(&folder)?);
                (url, token.clone().map_or_else(|| folder.token(), Ok)?)
            }
        };
        let device = blake3::hash(if token.is_empty() { &url } else { &token }.as_bytes());
        let session_file = floodline_platform::state_folder().join(format!("session-{:.16}", device.to_hex()));
        let mut client = Client::new(&url, &token);
        client.session = match fs::read_to_string(&session_file) {
            _ if global.new_session => None,
            Ok(session) => Some(Session(session)),
            Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => None,
            Err(error) => bail!(
                "cannot read {} ({error}), which says what this device has shown you: add --new-session to do without",
                session_file.display()
            ),
        };
        Ok(Self { client, session_file })
    }

    pub fn ask(&mut self, request: Request) -> Result<Reply> {
        let before = self.client.session.clone();
        let response = self.client.ask(&request)?;
        // The request has been carried out, so this must not look like a failure that calls for a second try.
        if self.client.session != before
            && let Err(error) = self.keep(&response.session)
        {
            eprintln!(
                "warning: cannot write {} ({error}), so after a restore this device could show you older records \
                 without saying so: set XDG_STATE_HOME to a folder that you can write to",
                self.session_file.display()
            );
        }
        Ok(response.result?)
    }

    /// The session may remember just what is being given up, so a new one takes its place if the device carries on.
    pub fn carry_on(&mut self) -> Result<()> {
        let before = self.client.session.take();
        let response = self.client.ask(&Request::CarryOn)?;
        self.client.session = before;
        response.result?;
        self.adopt(Some(response.session));
        Ok(())
    }

    /// Goes on from the session that an import or an export ended with.
    pub fn adopt(&mut self, session: Option<Session>) {
        if let Some(session) = session.filter(|session| self.client.session.as_ref() != Some(session)) {
            let _ = self.keep(&session);
            self.client.session = Some(session);
        }
    }

    fn keep(&self, session: &Session) -> std::io::Result<()> {
        let draft = self.session_file.with_extension(std::process::id().to_string());
        self.session_file.parent().map_or(Ok(()), fs::create_dir_all)?;
        let mut file = fs::File::create(&draft)?;
        file.write_all(session.0.as_bytes())?;
        file.sync_all()?;
        fs::rename(draft, &self.session_file)
    }
}

/// Where this computer reaches the API of the device in that folder.
pub fn local_url(folder: &Folder) -> Result<String> {
    let api = folder.addresses().and_then(|addresses| addresses.api).unwrap_or(folder.config()?.api);
    Ok(format!("http://{}", from_here(api)))
}

fn from_here(address: SocketAddr) -> SocketAddr {
    if address.ip().is_unspecified() { (Ipv4Addr::LOCALHOST, address.port()).into() } else { address }
}

pub fn unexpected<T>() -> Result<T> {
    bail!("the device gave an answer of the wrong kind: check that it runs the same version of floodline")
}
