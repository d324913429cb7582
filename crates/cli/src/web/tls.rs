//! The site's certificate. Its files are read again while the site runs, so that a renewal needs no restart.

use std::path::PathBuf;
use std::sync::{Arc, PoisonError, RwLock};
use std::time::Duration;

use anyhow::{Result, anyhow};
use floodline_desk::tls::{self, provider};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::client::verify_server_name;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use tokio_rustls::rustls::server::{ClientHello, ParsedCertificate, ResolvesServerCert};
use tokio_rustls::rustls::sign::CertifiedKey;

const READ_EVERY: Duration = Duration::from_secs(60);

#[derive(Debug)]
struct Files {
    certificate: PathBuf,
    key: PathBuf,
    host: ServerName<'static>,
}

impl Files {
    fn read(&self) -> Result<Arc<CertifiedKey>> {
        let (certificate, key) = (self.certificate.display(), self.key.display());
        let chain = CertificateDer::pem_file_iter(&self.certificate).and_then(Result::<Vec<_>, _>::from_iter);
        let chain = chain.map_err(|error| anyhow!("cannot read the certificates in {certificate} ({error})"))?;
        let secret = PrivateKeyDer::from_pem_file(&self.key);
        let secret = secret.map_err(|error| anyhow!("cannot read the private key in {key} ({error})"))?;
        let certified = CertifiedKey::from_der(chain, secret, &provider())
            .map_err(|error| anyhow!("{certificate} is not a certificate for the key in {key} ({error})"))?;
        verify_server_name(&ParsedCertificate::try_from(certified.end_entity_cert()?)?, &self.host)
            .map_err(|error| anyhow!("{certificate} is not for the name in --host ({error})"))?;
        Ok(Arc::new(certified))
    }
}

#[derive(Debug)]
pub struct Identity {
    files: Files,
    current: RwLock<Arc<CertifiedKey>>,
}

impl Identity {
    pub fn load(certificate: PathBuf, key: PathBuf, host: &str) -> Result<Self> {
        let host = host.to_owned().try_into().map_err(|_| anyhow!("--host takes a name such as find.example.org"))?;
        let files = Files { certificate, key, host };
        Ok(Self { current: RwLock::new(files.read()?), files })
    }

    /// Files that are half renewed change nothing.
    fn read_again(&self) {
        match self.files.read() {
            Ok(renewed) => *self.current.write().unwrap_or_else(PoisonError::into_inner) = renewed,
            Err(error) => tracing::warn!(%error, "the site keeps the certificate that it has"),
        }
    }

    pub fn acceptor(self) -> TlsAcceptor {
        let identity = Arc::new(self);
        let acceptor = tls::acceptor(identity.clone());
        tokio::spawn(async move {
            loop {
                tokio::time::sleep(READ_EVERY).await;
                identity.read_again();
            }
        });
        acceptor
    }
}

impl ResolvesServerCert for Identity {
    fn resolve(&self, _: ClientHello) -> Option<Arc<CertifiedKey>> {
        Some(self.current.read().unwrap_or_else(PoisonError::into_inner).clone())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_renewed_certificate_is_taken_only_once_its_key_is_there_too() {
        let folder = tempfile::tempdir().unwrap();
        let [certificate, key] = ["certificate", "key"].map(|name| folder.path().join(name));
        let [old, new] = [(); 2].map(|()| rcgen::generate_simple_self_signed(["find.test".into()]).unwrap());
        std::fs::write(&certificate, old.cert.pem()).unwrap();
        std::fs::write(&key, old.signing_key.serialize_pem()).unwrap();
        let identity = Identity::load(certificate.clone(), key.clone(), "find.test").unwrap();
        let after_writing = |path, text| {
            std::fs::write(path, text).unwrap();
            identity.read_again();
            identity.current.read().unwrap().cert[0].clone()
        };
        assert_eq!(&after_writing(&certificate, new.cert.pem()), old.cert.der());
        assert_eq!(&after_writing(&key, new.signing_key.serialize_pem()), new.cert.der());
    }
}
