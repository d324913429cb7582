//! The certificate that paired browsers are shown.
//!
//! It signs only itself, and is no authority's. A browser that accepts it makes an exception for this one address, so
//! neither the fleet nor a thief with the laptop gains any power over another site. See journal/staff-browsers.md.

use std::net::IpAddr;
use std::sync::Arc;

use rcgen::{CertificateParams, DistinguishedName, DnType, ExtendedKeyUsagePurpose, IsCa, KeyPair, SanType};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::pki_types::PrivatePkcs8KeyDer;
use tokio_rustls::rustls::sign::{CertifiedKey, SingleCertAndKey};

use crate::device::Device;
use crate::problem::Outcome;
use crate::tls;

/// No backup has this row, so the key never leaves the encrypted store.
const ROW: &str = "certificate";
const DAY_S: i64 = 86_400;
/// Apple's systems take no certificate that lasts over 825 days.
const LASTS_S: i64 = 800 * DAY_S;

#[derive(Serialize, Deserialize)]
pub struct Certificate {
    der: Vec<u8>,
    key: Vec<u8>,
    expires: i64,
}

/// A certificate's dates have four digits for the year, whatever the clock says.
fn as_a_date(now: i64) -> i64 {
    now.clamp(DAY_S, 1 << 36)
}

impl Certificate {
    /// It is made once and kept, even if the laptop's address changes, so that a new warning is a sign of an impostor.
    pub async fn of(device: &Device, addresses: Vec<IpAddr>) -> Outcome<Self> {
        let (now, name) = (device.now(), format!("Floodline {}", device.handle.claims().device.0));
        let work = device.rows(move |rows| {
            if let Some(kept) = rows.get::<Self>(ROW).filter(|kept| kept.is_valid_at(now)) {
                return Ok(kept);
            }
            let made = Self::make(&name, addresses, now).expect("the parameters are valid");
            rows.put(ROW, &made).map(|()| made)
        });
        work.await
    }

    /// One that was made while the clock was fast has not begun yet.
    fn is_valid_at(&self, now: i64) -> bool {
        (self.expires - LASTS_S - DAY_S..self.expires).contains(&as_a_date(now))
    }

    fn make(name: &str, addresses: Vec<IpAddr>, now: i64) -> Result<Self, rcgen::Error> {
        let (key, mut params) = (KeyPair::generate()?, CertificateParams::default());
        let (epoch, now) = (rcgen::date_time_ymd(1970, 1, 1), as_a_date(now));
        let date = |at: i64| epoch + std::time::Duration::from_secs(at as u64);
        (params.not_before, params.not_after) = (date(now - DAY_S), date(now + LASTS_S));
        params.distinguished_name = DistinguishedName::new();
        params.distinguished_name.push(DnType::CommonName, name);
        params.subject_alt_names = addresses.into_iter().map(SanType::IpAddress).collect();
        params.is_ca = IsCa::ExplicitNoCa;
        params.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
        Ok(Self { der: params.self_signed(&key)?.der().to_vec(), key: key.serialize_der(), expires: now + LASTS_S })
    }

    /// Its SHA-256, as browsers show it.
    pub fn fingerprint(&self) -> String {
        Vec::from_iter(Sha256::digest(&self.der).iter().map(|byte| format!("{byte:02X}"))).join(" ")
    }

    pub fn acceptor(self) -> TlsAcceptor {
        let key =
            CertifiedKey::from_der(vec![self.der.into()], PrivatePkcs8KeyDer::from(self.key).into(), &tls::provider());
        tls::acceptor(Arc::new(SingleCertAndKey::from(key.expect("they were made together"))))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_certificate_is_kept_only_between_its_two_dates() {
        let now = 1_800_000_000;
        let made = |at| Certificate::make("Floodline 1", Vec::new(), at).unwrap();
        let offsets = [-LASTS_S, 1 - LASTS_S, 0, DAY_S, DAY_S + 1, 12 * 365 * DAY_S];
        assert_eq!(offsets.map(|offset| made(now + offset).is_valid_at(now)), [false, true, true, true, false, false]);
        assert!([0, i64::MAX].iter().all(|&clock| made(clock).is_valid_at(clock)));
    }
}
