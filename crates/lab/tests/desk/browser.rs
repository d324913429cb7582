//! Chromium, used as a person would: by the words on the screen.

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Child, Command, Stdio};

use fantoccini::{Client, ClientBuilder, Locator};
use hyper_util::client::legacy::connect::HttpConnector;
use serde_json::{Value, json};
use tokio::runtime::Runtime;

use crate::until;

pub struct Browser {
    client: Client,
    runtime: Runtime,
    driver: Child,
}

fn start_driver() -> Option<(Child, String)> {
    let driver = Command::new("chromedriver").arg("--port=0").stdout(Stdio::piped()).stderr(Stdio::null()).spawn();
    let mut driver = driver.expect("install Debian's chromium and chromium-driver");
    let mut lines = BufReader::new(driver.stdout.as_mut().unwrap()).lines().map(Result::unwrap);
    match lines.find_map(|line| Some(line.split_once("successfully on port ")?.1.trim_end_matches('.').to_owned())) {
        Some(port) => Some((driver, port)),
        None => driver.wait().map(|_| None).unwrap(),
    }
}

fn phone_screen() -> Value {
    json!({ "deviceMetrics": { "width": 360, "height": 740, "touch": false } })
}

impl Browser {
    pub fn laptop() -> Self {
        Self::start(json!({}))
    }

    pub fn phone() -> Self {
        Self::start(json!({ "mobileEmulation": phone_screen() }))
    }

    /// Its cache and storage stay in that folder when it is closed.
    pub fn phone_with_profile(folder: &Path) -> Self {
        Self::start(
            json!({ "mobileEmulation": phone_screen(), "args": [format!("--user-data-dir={}", folder.display())] }),
        )
    }

    /// A phone in the network namespace of this name, which can reach `host`. Its launcher is written in `folder`.
    pub fn phone_in(namespace: &str, host: &str, folder: &Path) -> Self {
        let launcher = folder.join(format!("chromium-in-{namespace}"));
        let found = "$(command -v chromium || command -v chromium-browser || command -v google-chrome)";
        std::fs::write(&launcher, format!("#!/bin/sh\nexec nsenter --net=/run/netns/{namespace} {found} \"$@\"\n"))
            .unwrap();
        std::fs::set_permissions(&launcher, std::os::unix::fs::PermissionsExt::from_mode(0o700)).unwrap();
        // The driver stays outside the namespace, and so cannot use a port.
        let args = ["--remote-debugging-pipe".into(), format!("--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE {host}")];
        Self::start(json!({ "mobileEmulation": phone_screen(), "binary": launcher, "args": args }))
    }

    /// Opens an address whose certificate the browser does not know, and presses on through the warning.
    pub fn go_despite_the_warning(&self, address: &str) {
        let _ = self.runtime.block_on(self.client.goto(address));
        self.press_within("", "Advanced");
        self.press_within("", "Proceed to");
    }

    pub fn without_scripts() -> Self {
        Self::start(json!({ "prefs": { "profile.managed_default_content_settings.javascript": 2 } }))
    }

    fn start(mut options: Value) -> Self {
        // It picks a port that is free for IPv6, and gives up if that one is taken for IPv4.
        let (driver, port) = (0..5).find_map(|_| start_driver()).expect("chromedriver did not start");
        let usual = [
            "--headless",
            "--no-sandbox",
            "--disable-dev-shm-usage",
            "--no-proxy-server",
            "--host-resolver-rules=MAP shelter.lan 127.0.0.1, MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
            "--window-size=1280,900",
        ];
        let further = options["args"].as_array().cloned().unwrap_or_default();
        options["args"] = usual.into_iter().map(Value::from).chain(further).collect();
        let capabilities = json!({ "goog:chromeOptions": options }).as_object().unwrap().clone();
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let address = format!("http://127.0.0.1:{port}");
        let client =
            runtime.block_on(ClientBuilder::new(HttpConnector::new()).capabilities(capabilities).connect(&address));
        Self { client: client.unwrap(), runtime, driver }
    }

    pub fn go(&self, address: &str) {
        self.runtime.block_on(self.client.goto(address)).unwrap();
    }

    pub fn address(&self) -> String {
        self.runtime.block_on(self.client.current_url()).unwrap().as_str().split('?').next().unwrap().into()
    }

    pub fn run(&self, script: &str) -> Value {
        self.runtime.block_on(self.client.execute(script, Vec::new())).unwrap_or_default()
    }

    /// Everything that the browser was sent, shown or not.
    pub fn source(&self) -> String {
        self.runtime.block_on(self.client.source()).unwrap()
    }

    pub fn text(&self) -> String {
        let text = self.run("return document.querySelector('main').innerText.replace(/[\\u2068\\u2069]/g, '')");
        text.as_str().unwrap_or_default().split_whitespace().collect::<Vec<_>>().join(" ")
    }

    /// Waits for these words, without reloading the page.
    #[track_caller]
    pub fn sees(&self, words: &str) {
        until(&format!("the page says {words:?}"), || self.text().contains(words));
    }

    #[track_caller]
    pub fn lacks(&self, words: &str) {
        assert!(!self.source().contains(words), "the page has {words:?}: {}", self.text());
    }

    /// Presses the first button, link or choice with these words.
    #[track_caller]
    pub fn press(&self, words: &str) {
        self.press_within("//main", words);
    }

    #[track_caller]
    pub fn press_within(&self, within: &str, words: &str) {
        let path =
            format!("{within}//*[self::button or self::a or self::label or self::summary][contains(., '{words}')]");
        // A part of the page may be swapped between finding the button and pressing it.
        let press = async || {
            let control = self.client.find(Locator::XPath(&path)).await?;
            self.client.execute("arguments[0].scrollIntoView({ block: 'center' })", vec![json!(control)]).await?;
            control.click().await
        };
        until(&format!("{words:?} can be pressed"), || self.runtime.block_on(press()).is_ok());
    }

    /// Saves a picture of the page, if `FLOODLINE_PICTURES` names a folder for it.
    pub fn picture(&self, name: &str) {
        if let Some(folder) = std::env::var_os("FLOODLINE_PICTURES") {
            let picture = self.runtime.block_on(self.client.screenshot()).unwrap();
            std::fs::write(Path::new(&folder).join(format!("{name}.png")), picture).unwrap();
        }
    }

    /// How many it would send to the page that it shows.
    pub fn cookies(&self) -> usize {
        self.runtime.block_on(self.client.get_all_cookies()).unwrap().len()
    }

    pub fn agree(&self) {
        until("the browser asks", || self.runtime.block_on(self.client.accept_alert()).is_ok());
    }

    /// Types into the inputs that have these labels.
    #[track_caller]
    pub fn fill(&self, inputs: &[(&str, &str)]) {
        self.fill_within("", inputs);
    }

    #[track_caller]
    pub fn fill_within(&self, within: &str, inputs: &[(&str, &str)]) {
        for (label, text) in inputs {
            let path = format!(
                "{within}//label[starts-with(., '{label}')]/*[@name] | {within}//input[starts-with(@aria-label, '{label}')]"
            );
            let fill = async || {
                let input = self.client.find(Locator::XPath(&path)).await?;
                input.clear().await?;
                input.send_keys(text).await
            };
            until(&format!("{label:?} can be filled in"), || self.runtime.block_on(fill()).is_ok());
        }
    }

    pub fn typed(&self, name: &str) -> Value {
        self.run(&format!("return document.querySelector('main [name={name}]').value"))
    }

    pub fn search(&self, desk: &str, name: &str) {
        self.go(desk);
        self.fill(&[("Name, in any spelling", name)]);
        self.press("Search");
        until("the results are shown", || {
            self.run("return location.search != '' && document.readyState == 'complete'") == true
        });
    }
}

impl Drop for Browser {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("the page said: {}", self.text());
        }
        let _ = self.runtime.block_on(self.client.clone().close());
        let _ = self.driver.kill();
        let _ = self.driver.wait();
    }
}
