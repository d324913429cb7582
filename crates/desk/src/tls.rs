//! The settings of TLS, for staff's browsers and for the site on which relatives search.

use std::sync::Arc;

use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::ServerConfig;
use tokio_rustls::rustls::crypto::{CryptoProvider, ring};
use tokio_rustls::rustls::server::ResolvesServerCert;

#[allow(
    deprecated,
    reason = "ring has no post-quantum key exchange, but is far smaller than AWS-LC, and phones have this program too"
)]
pub fn provider() -> CryptoProvider {
    ring::default_provider()
}

pub fn acceptor(certificate: Arc<dyn ResolvesServerCert>) -> TlsAcceptor {
    let config = ServerConfig::builder_with_provider(Arc::new(provider())).with_safe_default_protocol_versions();
    let config = config.expect("ring has ciphers for the default versions").with_no_client_auth();
    Arc::new(config.with_cert_resolver(certificate)).into()
}
