//! `floodline web`: the site on which relatives outside search, in a process of its own.

mod tls;

use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;

use anyhow::{Result, anyhow, bail, ensure};
use clap::{ArgGroup, Args};
use floodline_api::AccessScope;
use floodline_client::Client;
use floodline_desk::{PUBLIC_SEARCH, PublicQuery, WebSite};
use floodline_node::{Tokens, serve_connections};
use floodline_platform::StopSignals;
use ipnet::IpNet;
use tokio::net::TcpListener;

use self::tls::Identity;
use crate::Global;
use crate::logging::Log;

const MAX_CONNECTIONS: usize = 4096;
const MAX_OPEN_FILES: u64 = 8192;

#[derive(Args)]
#[command(group = ArgGroup::new("protection").args(["certificate", "proxy"]).required(true).multiple(true))]
pub struct Web {
    /// Where the site listens
    #[arg(long, value_name = "ADDRESS:PORT")]
    listen: SocketAddr,
    /// The site's name, as in find.example.org. Requests for any other are refused
    #[arg(long, value_name = "NAME")]
    host: Option<floodline_desk::SiteName>,
    /// Serve HTTPS with this chain of certificates, in PEM. It is read again each minute
    #[arg(long, value_name = "FILE", requires_all = ["key", "host"])]
    certificate: Option<PathBuf>,
    /// The certificate's private key, in PEM
    #[arg(long, value_name = "FILE", requires = "certificate")]
    key: Option<PathBuf>,
    /// The address or network of a proxy whose X-Forwarded-For is believed. With no certificate, only proxies are served
    #[arg(long, value_name = "ADDRESS[/BITS]", value_parser = network)]
    proxy: Vec<IpNet>,
    /// How many searches one caller may make in a minute
    #[arg(long, default_value_t = 20, value_name = "COUNT", value_parser = clap::value_parser!(u32).range(1..))]
    searches_per_minute: u32,
}

fn network(text: &str) -> Result<IpNet, &'static str> {
    let single = |_| text.parse::<IpAddr>().map(IpNet::from);
    text.parse().or_else(single).map_err(|_| "give an address such as 127.0.0.1, or a network such as 10.0.0.0/24")
}

impl Web {
    pub fn run(self, global: &Global) -> Result<()> {
        let advice = "make one with `floodline token create web --scope search`, and put it in FLOODLINE_TOKEN";
        let (Some(url), Some(token)) = (&global.url, &global.token) else {
            bail!("give the shelter's address with --url, and a token: {advice}")
        };
        let is_narrow = Tokens::stated_scope(token) == Some(AccessScope::Search);
        ensure!(is_narrow, "a site that faces the internet takes only a token with the scope `search`: {advice}");
        let identity = match (self.certificate, self.key, &self.host) {
            (Some(certificate), Some(key), Some(host)) => Some(Identity::load(certificate, key, host.as_str())?),
            _ => None,
        };
        let (log, _flusher) = Log::start()?;
        tracing_subscriber::fmt().with_writer(log).with_target(false).with_ansi(false).init();
        let _ = rlimit::increase_nofile_limit(MAX_OPEN_FILES);

        let shelter = Client::new(url, token);
        let ask = move |query: &PublicQuery| {
            let answer = shelter.post(PUBLIC_SEARCH, query);
            answer.inspect_err(|error| tracing::warn!(%error, "the shelter did not answer a search")).ok()
        };
        let site = WebSite {
            host: self.host,
            proxies: self.proxy,
            has_tls: identity.is_some(),
            searches_per_minute: self.searches_per_minute,
            ask: Box::new(ask),
        };
        let runtime = tokio::runtime::Runtime::new()?;
        let outcome = runtime.block_on(serve(self.listen, site, identity));
        runtime.shutdown_background();
        outcome
    }
}

async fn serve(address: SocketAddr, site: WebSite, identity: Option<Identity>) -> Result<()> {
    let mut stop = StopSignals::listen()?;
    let listener = TcpListener::bind(address).await.map_err(|error| anyhow!("cannot listen on {address} ({error})"))?;
    tracing::info!(address = %listener.local_addr()?, "started");
    let serving = async {
        match identity {
            Some(identity) => {
                let acceptor = identity.acceptor();
                serve_connections(listener, site.router(), MAX_CONNECTIONS, move |tcp| acceptor.accept(tcp)).await;
            }
            None => serve_connections(listener, site.router(), MAX_CONNECTIONS, |tcp| async { Ok(tcp) }).await,
        }
        Ok(())
    };
    tokio::select! {
        () = stop.received() => Ok(()),
        outcome = serving => outcome,
    }
}
