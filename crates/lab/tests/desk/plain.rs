//! The desk without a browser: pages are fetched and their forms sent back. Much quicker, for tests of what a page says.

use std::collections::BTreeMap;

use floodline_api::{Kind, RecordId};
use floodline_node::Folder;
use serde_json::{Value, json};
use ureq::http::Response;

use crate::laptop::Laptop;
use crate::until;

pub type Values<'a> = &'a [(&'a str, &'a str)];

pub struct Page<'a> {
    device: &'a Laptop,
    pub status: u16,
    pub source: String,
}

pub fn agent() -> ureq::Agent {
    ureq::Agent::config_builder().http_status_as_error(false).max_redirects(0).proxy(None).build().into()
}

fn unescape(text: &str) -> String {
    text.replace("&quot;", "\"").replace("&lt;", "<").replace("&gt;", ">").replace("&amp;", "&")
}

fn attribute(tag: &str, name: &str) -> Option<String> {
    Some(unescape(tag.split_once(&format!(" {name}=\""))?.1.split_once('"')?.0))
}

impl Laptop {
    pub fn bearer(&self) -> String {
        format!("Bearer {}", Folder::open(self.folder()).unwrap().token().unwrap())
    }

    fn answer(&self, mut response: Response<ureq::Body>) -> Page<'_> {
        Page { device: self, status: response.status().as_u16(), source: response.body_mut().read_to_string().unwrap() }
    }

    /// As staff get it.
    pub fn page(&self, path: &str) -> Page<'_> {
        let request = agent().get(format!("{}{}", self.url, path.replace(' ', "+")));
        self.answer(request.header("authorization", self.bearer()).call().unwrap())
    }

    pub fn download(&self, path: &str) -> impl std::io::Read + use<> {
        let request = agent().get(format!("{}{path}", self.url)).header("authorization", self.bearer());
        request.call().unwrap().into_body().into_reader()
    }

    pub fn record(&self, entry: impl std::fmt::Display) -> Page<'_> {
        self.page(&format!("/records/{entry}"))
    }

    /// What the public is told.
    pub fn kiosk(&self, name: &str) -> String {
        self.answer(agent().get(&self.url).query("q", name).call().unwrap()).text()
    }

    pub fn lists_as_missing(&self, name: &str) -> bool {
        self.page("/missing").text().contains(name)
    }

    pub fn report(&self, typed: Values) -> RecordId {
        self.page("/report").send("/report", typed).parse().unwrap()
    }

    /// Logs a sighting from that entry's page, and insists that it is of that person.
    pub fn sighting_of(&self, entry: impl std::fmt::Display, typed: Values) -> RecordId {
        self.page(&format!("/sighting?about={entry}"))
            .send("/sighting", &[typed, &[("answer", "same")]].concat())
            .parse()
            .unwrap()
    }

    /// Has the phone make an edit to a record that has a place or a name, and waits until it has arrived here.
    pub fn takes_edit_from(&self, phone: &Self, record: RecordId, edit: Value) {
        until("the phone has the record", || ["name", "place"].iter().any(|it| !phone.values(record, it).is_empty()));
        phone.edit(record, edit);
        let marker = phone.create(Kind::Supply, json!({ "item": "soap" }));
        until("the laptop has the edit", || !self.values(marker, "item").is_empty());
    }

    pub fn revoke_and_undo(&self, phone: &Self) {
        let status: Value = serde_json::from_str(&phone.page("/v1/status").source).unwrap();
        self.says(&["revoke", &status["device"].to_string(), "--yes", "--undo-since", "3h"]);
    }

    pub fn values(&self, record: RecordId, field: &str) -> Vec<Value> {
        let view: Value = serde_json::from_str(&self.page(&format!("/v1/records/{record}")).source).unwrap();
        view["fields"][field].as_array().into_iter().flatten().map(|value| value["value"].clone()).collect()
    }
}

impl Page<'_> {
    /// The words of the page's main part, without the banner that announces matches.
    pub fn text(&self) -> String {
        let main = self.source.split_once("<div id=\"just-sent\"").or(self.source.split_once("<main"));
        let main = main.map_or(&*self.source, |(_, main)| main);
        let words = main.split('<').flat_map(|piece| piece.split_once('>').map_or(piece, |(_, text)| text).split(' '));
        unescape(&words.filter(|word| !word.is_empty()).collect::<Vec<_>>().join(" "))
    }

    /// The first card that has `mark` anywhere in it.
    #[track_caller]
    pub fn article(&self, mark: &str) -> Self {
        self.parts("article")
            .find(|card| card.source.contains(mark))
            .unwrap_or_else(|| panic!("no {mark} in: {}", self.text()))
    }

    /// Each element with this tag and some attributes.
    pub fn parts(&self, tag: &str) -> std::vec::IntoIter<Self> {
        let (start, end) = (format!("<{tag} "), format!("</{tag}>"));
        let part = |rest: &str| Self { source: start.clone() + rest.split(&end).next().unwrap(), ..*self };
        Vec::from_iter(self.source.split(&start).skip(1).map(part)).into_iter()
    }

    /// Sends the first form that has `mark` anywhere in it, as it is but for what is `typed`.
    /// Gives the last part of the path that it leads to.
    #[track_caller]
    pub fn send(&self, mark: &str, typed: Values) -> String {
        let response = self.post(mark, typed);
        let location = response.headers().get("location").map(|location| location.to_str().unwrap().to_owned());
        let location = location.unwrap_or_else(|| panic!("{}", self.device.answer(response).text()));
        location.split('?').next().unwrap().rsplit('/').next().unwrap().into()
    }

    #[track_caller]
    pub fn post(&self, mark: &str, typed: Values) -> Response<ureq::Body> {
        let mut forms = self.source.split("<form").skip(1).map(|form| form.split("</form>").next().unwrap());
        let form = forms.find(|form| form.contains(mark)).unwrap_or_else(|| panic!("no {mark} in: {}", self.text()));
        let inputs = form.split("<input").skip(1).map(|input| input.split('>').next().unwrap());
        let sent = inputs.filter(|input| {
            input.contains(" checked") || !(input.contains("\"radio\"") || input.contains("\"checkbox\""))
        });
        let mut values: BTreeMap<_, _> =
            sent.filter_map(|it| attribute(it, "name").zip(attribute(it, "value"))).collect();
        values.extend(typed.iter().map(|&(name, text)| (name.into(), text.into())));
        let request = agent().post(format!("{}{}", self.device.url, attribute(form, "action").unwrap()));
        request.header("authorization", self.device.bearer()).send_form(values).unwrap()
    }

    /// Sends a form, and gives the question that the desk asks in place of saving it.
    #[track_caller]
    pub fn question(&self, mark: &str, typed: Values) -> Self {
        let page = self.device.answer(self.post(mark, typed));
        assert_eq!(page.status, 409, "{}", page.text());
        page
    }

    /// Presses "Same person" or "Not them" beside that entry.
    #[track_caller]
    pub fn judge(&self, other: impl std::fmt::Display, same: bool) {
        self.send(&format!("name=\"other\" value=\"{other}\""), &[("same", if same { "yes" } else { "no" })]);
    }
}
