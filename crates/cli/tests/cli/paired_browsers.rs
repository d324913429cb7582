//! Staff at their own browsers, by HTTPS.

use std::collections::BTreeMap;
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::sync::Arc;

use tokio_rustls::rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use tokio_rustls::rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use tokio_rustls::rustls::{
    ClientConfig, ClientConnection, DigitallySignedStruct, Error, SignatureScheme, StreamOwned,
};

use crate::ports::unused_address;
use crate::roles::{PASSWORD, Staff};
use crate::site::{Site, until};
use crate::strangers::browse;

/// Accepts the first certificate that it sees and no other, as a browser does after its warning.
#[derive(Debug, Default)]
struct Exception(std::sync::OnceLock<Vec<u8>>);

impl ServerCertVerifier for Exception {
    fn verify_server_cert(
        &self,
        own: &CertificateDer,
        _: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        assert!(**self.0.get_or_init(|| own.to_vec()) == **own, "the certificate has changed");
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        _: &[u8],
        _: &CertificateDer,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        Ok(HandshakeSignatureValid::assertion())
    }

    fn verify_tls13_signature(
        &self,
        _: &[u8],
        _: &CertificateDer,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        Ok(HandshakeSignatureValid::assertion())
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        floodline_desk::tls::provider().signature_verification_algorithms.supported_schemes()
    }
}

#[derive(Clone)]
struct Phone {
    desk: SocketAddr,
    exception: Arc<Exception>,
    cookies: BTreeMap<String, String>,
}

impl Phone {
    fn new(desk: SocketAddr) -> Self {
        Self { desk, exception: Arc::default(), cookies: BTreeMap::new() }
    }

    fn cookie_header(&self) -> String {
        Vec::from_iter(self.cookies.iter().map(|(name, value)| format!("{name}={value}"))).join("; ")
    }

    fn ask(&mut self, route: &str, form: &str) -> String {
        let config = ClientConfig::builder_with_provider(floodline_desk::tls::provider().into());
        let config = config.with_safe_default_protocol_versions().unwrap().dangerous();
        let config = config.with_custom_certificate_verifier(self.exception.clone()).with_no_client_auth();
        let (desk, cookies) = (self.desk, self.cookie_header());
        let connection = ClientConnection::new(config.into(), desk.ip().into()).unwrap();
        let mut stream = StreamOwned::new(connection, TcpStream::connect(desk).unwrap());
        let head = format!("Host: {desk}\r\nOrigin: https://{desk}\r\nCookie: {cookies}\r\nConnection: close");
        let body =
            format!("Content-Type: application/x-www-form-urlencoded\r\nContent-Length: {}\r\n\r\n{form}", form.len());
        stream.write_all(format!("{route} HTTP/1.1\r\n{head}\r\n{body}").as_bytes()).unwrap();
        let mut reply = String::new();
        stream.read_to_string(&mut reply).unwrap();
        for cookie in reply.lines().filter_map(|line| line.strip_prefix("set-cookie: ")) {
            assert!(cookie.starts_with("__Host-") && cookie.contains("; Secure"), "{cookie}");
            let (name, value) = cookie.split(';').next().unwrap().split_once('=').unwrap();
            self.cookies.insert(name.into(), value.into());
        }
        reply
    }

    fn pair(&mut self, code: &str, name: &str) -> String {
        self.ask("POST /pair", &format!("code={code}&name={name}&password=high+ground"))
    }

    fn is_signed_in(&mut self) -> bool {
        self.ask("GET /sighting", "").starts_with("HTTP/1.1 200")
    }

    /// A shelter that is overloaded says so, and a browser then asks again.
    fn comes_to_see(&mut self, path: &str, words: &str) {
        until(&format!("{path} has {words}"), || self.ask(&format!("GET {path}"), "").contains(words));
    }
}

fn laptop() -> (Site, SocketAddr) {
    let (mut site, https) = (Site::staffed(&[]), unused_address());
    site.signal("desk", "TERM");
    site.configure("desk", &format!("discovery = false\npaired_browsers = '{https}'"));
    site.serve("desk");
    (site, https.parse().unwrap())
}

fn show_code(admin: &Staff) -> String {
    admin.page(&admin.send("/staff/browsers", "")).split_once("/pair?code=").unwrap().1[..16].into()
}

#[test]
fn only_a_paired_browser_gets_anything_and_only_until_it_is_signed_out() {
    let (mut site, https) = laptop();
    let (admin, mut phone) = (site.sign_in("desk", "admin"), Phone::new(https));
    assert!(TcpStream::connect(https).is_err(), "the port is shut until it is needed");
    let code = show_code(&admin);
    let sign_in = "name=admin&password=high+ground";
    for route in ["GET /?q=Ana", "GET /visit", "GET /v1/status", "POST /sign-in"] {
        assert!(phone.ask(route, sign_in).contains("location: /pair\r\n"), "{route}");
    }
    assert!(
        phone.pair("", "admin").starts_with("HTTP/1.1 422")
            && phone.pair("0123456789abcdef", "admin").starts_with("HTTP/1.1 422")
    );
    assert!(phone.pair(&code, "nobody").starts_with("HTTP/1.1 401") && phone.cookies.is_empty());
    let api = site.addresses("desk").api.unwrap();
    assert!(!browse(api, &format!("GET /pair?code={code}"), "", "").contains("type=\"password\""));
    assert!(browse(api, "POST /pair", "", &format!("code={code}&{sign_in}")).starts_with("HTTP/1.1 422"));

    let mut other = Phone::new(https);
    phone.pair(&code, "admin");
    other.pair(&code, "volunteer");
    assert!(phone.is_signed_in() && other.ask("GET /exchange/people", "").starts_with("HTTP/1.1 403"));
    phone.comes_to_see("/staff/browsers", "only on the laptop");
    assert!(phone.ask("POST /staff/browsers", "own_password=high+ground").starts_with("HTTP/1.1 422"));

    // A sign-in works only in its own browser.
    let (mut copy, unprefixed) = (other.clone(), phone.cookie_header().replace("__Host-", ""));
    copy.cookies.extend(phone.cookies.clone().into_iter().filter(|(name, _)| name.contains("staff")));
    assert!(!copy.is_signed_in() && !crate::strangers::is_staff(api, &unprefixed));

    site.signal("desk", "KILL");
    site.serve("desk");
    until("the port is open again", || TcpStream::connect(https).is_ok());
    assert!(phone.is_signed_in() && other.is_signed_in());
    assert!(Phone::new(https).pair(&code, "admin").starts_with("HTTP/1.1 422"));

    let admin = site.sign_in("desk", "admin");
    let (code, page) = (show_code(&admin), admin.page("/staff/browsers"));
    let row = page.split("<li>").find(|row| row.contains("Paired by admin")).unwrap();
    admin.send(row.split('"').find(|it| it.ends_with("/sign-out")).unwrap(), "");
    phone.ask("POST /sign-in", sign_in);
    phone.pair(&code, "admin");
    assert!(!phone.is_signed_in() && other.is_signed_in());
    site.shows("desk", "access-log", &["\"paired_browser\"", "\"unpaired_browser\",\"admin\""]);
}

#[test]
fn twenty_staff_log_and_search_at_once_and_each_write_is_its_writers() {
    let (site, https) = laptop();
    let code = show_code(&site.sign_in("desk", "admin"));
    let phones = (0..20).map(|n| {
        site.with_password("desk", &format!("staff helper{n}x --role volunteer"), PASSWORD).unwrap();
        let mut phone = Phone::new(https);
        phone.pair(&code, &format!("helper{n}x"));
        (n, phone)
    });
    let (phones, all_ready) = (Vec::from_iter(phones), &std::sync::Barrier::new(20));
    let work = |(n, mut phone): (usize, Phone)| {
        move || {
            all_ready.wait();
            for turn in 0..5 {
                let form = format!("key={n}-{turn}&name=Guest{n}x+Visitor{turn}&status=alive&place=Tent+{n}-{turn}.");
                let reply = phone.ask("POST /sighting", &form);
                let next = reply.lines().find_map(|line| line.strip_prefix("location: ")).expect(&reply);
                phone.comes_to_see(next, &format!("Tent {n}-{turn}."));
                phone.comes_to_see(&format!("/?q=Guest{n}x+Visitor{turn}"), &format!("Tent {n}-{turn}."));
            }
            (n, phone)
        }
    };
    let finished = std::thread::scope(|scope| {
        let threads = Vec::from_iter(phones.into_iter().map(|phone| scope.spawn(work(phone))));
        Vec::from_iter(threads.into_iter().map(|thread| thread.join().unwrap()))
    });
    for (n, mut phone) in finished {
        let sent = phone.ask("GET /sent", "");
        assert_eq!(
            [sent.matches("Logged a sighting").count(), sent.matches(&format!("Guest{n}x ")).count()],
            [5; 2],
            "{sent}"
        );
    }
}
