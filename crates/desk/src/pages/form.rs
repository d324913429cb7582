//! Forms: showing them, and reading what was typed.

use std::collections::BTreeMap;

use floodline_api::{Edit, KeyPrefix, Place, SHORT_OBJECT_CHARS, UpdateId, brief_text};
use floodline_names::parse_age;
use maud::{Markup, html};
use serde::Deserialize;
use serde_json::{Value, json};

use super::icons::icon;
use crate::age::Age;
use crate::entry::{FOLLOWS, WITHHELD};
use crate::ids::{fingerprint, random_text};
use crate::news::{Person, ShownAccount};
use crate::on_screen::OnScreen;
use crate::photo::{self, PHOTO};
use crate::problem::{Outcome, Problem};
use crate::seen::Seen;
use crate::visit::KEY_PREFIX;
use crate::words::term;

/// A longer name or place would not travel with its summary.
pub const MAX_LINE: usize = 120;
const MAX_AGE: usize = 24;
const MAX_PROSE: usize = 8000;
/// The name of the button that answers a `Question`.
pub const ANSWER: &str = "answer";
/// The hidden input that holds a `ShownAccount`.
pub const ACCOUNT: &str = "account";

#[derive(Clone, Debug, Default, Deserialize)]
#[serde(transparent)]
pub struct Typed(pub BTreeMap<String, String>);

impl Typed {
    pub fn get(&self, name: &str) -> &str {
        self.0.get(name).map_or("", |text| text.trim())
    }

    /// The retry key: the form's fingerprint, after the prefix that the device gave when the form was first shown.
    pub fn key(&self) -> String {
        KeyPrefix::count_in(self.get("key"))
            .map_or(self.fingerprint(), |count| KeyPrefix::new(count).key(&self.fingerprint()))
    }

    /// The same for a form that is sent again, so that it is written once, but not if it was changed in between.
    pub fn fingerprint(&self) -> String {
        // A form that is shown again has its text trimmed, and an empty choice ticked.
        let filled = self.0.keys().filter(|name| !self.get(name).is_empty() && *name != ANSWER);
        fingerprint(filled.flat_map(|name| [name.as_str(), self.get(name)]))
    }

    /// Empty unless the form has come back from a `Question`.
    pub fn answer(&self) -> &str {
        self.get(ANSWER)
    }

    /// Whether the box that `withhold_box` shows was ticked.
    pub fn withholds(&self) -> bool {
        !self.get(WITHHELD).is_empty()
    }

    pub fn age(&self) -> Age {
        Age::of([self.get(AGE.field).into()].iter())
    }

    /// The place that was typed, which is in the desk's own camp unless another was given.
    pub fn place(&self, own_camp: &str) -> Place {
        let camp = Some(self.get(CAMP.field)).filter(|camp| !camp.is_empty()).unwrap_or(own_camp);
        Place { name: self.get(PLACE.field).into(), camp: camp.into() }
    }

    /// The value for `SEEN_AT`, if the inputs of `seen_inputs` were filled in. A time alone is today's.
    pub fn seen_at(&self, now: i64) -> Outcome<Option<String>> {
        let text = match (self.get(SEEN_DAY), self.get(SEEN_TIME)) {
            ("", "") => return Ok(None),
            ("", time) => format!("{} {time}", Seen::moment(now).day_and_time().0),
            (day, time) => format!("{day} {time}"),
        };
        match Seen::parse(&text) {
            None => Err(Problem::invalid(say!("problem.not_a_date"))),
            Some(seen) if seen.is_in_the_future(now) => Err(Problem::invalid(say!("problem.future_date"))),
            Some(_) => Ok(Seen::stored(&text)),
        }
    }

    /// The field for the photo that was chosen in `photo_input`, if one was.
    pub fn photo(&self) -> Outcome<Option<(String, Value)>> {
        let sent = Some(self.get(PHOTO)).filter(|sent| !sent.is_empty());
        let shrunk = sent.map(|sent| photo::shrink(sent).ok_or_else(|| Problem::invalid(say!("problem.not_a_photo"))));
        Ok(shrunk.transpose()?.map(|photo| (PHOTO.into(), photo.into())))
    }

    /// The values that were on the screen when the form was.
    pub fn seen(&self) -> OnScreen {
        OnScreen::parse(self.get("seen"))
    }

    /// The field to write with a new status, which says what news of its person was on the screen.
    pub fn follows(&self) -> Option<(String, Value)> {
        let labels: Vec<String> = serde_json::from_str(self.get(FOLLOWS)).ok()?;
        Some((FOLLOWS.into(), labels.into()))
    }

    /// These changes, with the rest of the account that was on the screen.
    pub fn with_account(&self, changes: &Edit) -> Outcome<Edit> {
        let (shown, mut edit) = (serde_json::from_str::<ShownAccount>(self.get(ACCOUNT)), changes.clone());
        shown.unwrap_or_default().complete(&mut edit).map_err(|_| Problem::invalid(say!("record.keep_one_first")))?;
        Ok(edit)
    }

    /// The inputs that were filled in.
    pub fn fields(&self, inputs: &[Input]) -> Outcome<BTreeMap<String, Value>> {
        let mut fields = BTreeMap::new();
        for input in inputs {
            fields.extend(input.read(self.get(input.field))?.map(|value| (input.field.to_owned(), value)));
        }
        Ok(fields)
    }
}

#[derive(Clone, Copy)]
pub enum Shape {
    Line,
    /// A few characters, kept as a number if they are one.
    Code,
    /// A line that is kept in a list, so that it travels with the summary.
    Brief,
    Prose,
    /// A number of years, or text such as "4-6" or "18 months".
    Age,
    /// True if it is ticked.
    Tick,
    /// A whole number up to this.
    Number(u32),
    Choice(&'static [&'static str]),
}

#[derive(Clone, Copy)]
pub struct Input {
    pub field: &'static str,
    /// Its wording, under `field` and `hint`.
    pub label: &'static str,
    pub shape: Shape,
    pub required: bool,
}

/// Whether a reader would see nothing. Pasted text can have zero-width spaces, joiners and direction marks.
fn is_blank(text: &str) -> bool {
    floodline_sheets::normalise(text).chars().all(|it| it.is_whitespace() || matches!(it, '\u{200c}' | '\u{200d}'))
}

/// Whether a `Shape::Brief` value travels in its record's summary. A quotation mark takes the room of two characters.
pub fn fits_in_a_summary(text: &str) -> bool {
    json!([text]).to_string().chars().count() <= SHORT_OBJECT_CHARS
}

/// Says how much of this text would fit.
pub fn too_long_for_a_summary(field: &str, text: &str) -> Problem {
    let most = text.char_indices().skip(1).take_while(|&(end, _)| fits_in_a_summary(&text[..end])).count();
    Problem::invalid(say!("problem.too_long", field = field, most = most))
}

impl Input {
    pub const fn new(field: &'static str, shape: Shape) -> Self {
        Self { field, label: field, shape, required: false }
    }

    pub const fn required(self) -> Self {
        Self { required: true, ..self }
    }

    pub const fn labelled(self, label: &'static str) -> Self {
        Self { label, ..self }
    }

    pub fn read(&self, text: &str) -> Outcome<Option<Value>> {
        let field = term("field", self.label);
        let length = text.chars().count();
        Ok(Some(match self.shape {
            _ if is_blank(text) && self.required => {
                return Err(Problem::invalid(say!("problem.required", field = field)));
            }
            _ if is_blank(text) => return Ok(None),
            Shape::Prose if length <= MAX_PROSE => text.replace("\r\n", "\n").into(),
            Shape::Line if length <= MAX_LINE => text.into(),
            Shape::Code if length <= MAX_LINE => {
                text.parse::<u32>().ok().filter(|number| number.to_string() == text).map_or(text.into(), Value::from)
            }
            Shape::Brief if length <= MAX_LINE || fits_in_a_summary(text) => json!([text]),
            Shape::Tick => true.into(),
            Shape::Age => match (parse_age(text), floodline_sheets::ascii_digits(text).parse::<u32>()) {
                (Some(_), Ok(years)) => years.into(),
                (Some(_), _) if length <= MAX_AGE => text.into(),
                _ => return Err(Problem::invalid(say!("problem.not_an_age", field = field))),
            },
            Shape::Prose => return Err(Problem::invalid(say!("problem.too_long", field = field, most = MAX_PROSE))),
            Shape::Brief => return Err(too_long_for_a_summary(&field, text)),
            Shape::Line | Shape::Code => {
                return Err(Problem::invalid(say!("problem.too_long", field = field, most = MAX_LINE)));
            }
            Shape::Number(most) => match floodline_sheets::ascii_digits(text).parse::<u32>() {
                Ok(number) if number <= most => number.into(),
                _ => return Err(Problem::invalid(say!("problem.not_a_number", field = field, most = most))),
            },
            Shape::Choice(choices) if choices.contains(&text) => text.into(),
            Shape::Choice(_) => return Err(Problem::invalid(say!("problem.required", field = field))),
        }))
    }

    /// A stored value as it is put into the input.
    pub fn text(&self, value: &Value) -> String {
        if matches!(self.shape, Shape::Brief) { brief_text(value) } else { crate::fields::text(value) }
    }

    /// A browser drops the line breaks from an input of one line, and rewrites those of any other.
    pub fn is_unchanged(&self, shown: &str, sent: &str) -> bool {
        let dropped: &[char] = if matches!(self.shape, Shape::Prose) { &['\r'] } else { &['\r', '\n'] };
        shown.replace(dropped, "") == sent.replace(dropped, "")
    }

    pub fn show(&self, typed: &Typed) -> Markup {
        let Self { field, required, .. } = *self;
        let value = typed.get(field);
        let hint = Some(term("hint", self.label)).filter(|hint| hint != self.label);
        let label = html! {
            span.label { (term("field", self.label)) @if required { " " small { (say!("form.needed")) } } }
            @if let Some(hint) = hint { span.hint { (hint) } }
        };
        html! {
            @match self.shape {
                Shape::Choice(choices) => fieldset.field.choices data-field=(field) {
                    legend { (label) }
                    @for choice in choices {
                        label {
                            input type="radio" name=(field) value=(choice) checked[value == *choice] required[required];
                            (if choice.is_empty() { say!("form.not_known") } else { term(field, choice) })
                        }
                    }
                },
                Shape::Prose => label.field { (label) textarea name=(field) rows="3" dir="auto" { (value) } },
                Shape::Tick => label.field.check {
                    // A box that is not ticked sends nothing, which would look like an input that the form lacked.
                    (hidden(field, ""))
                    input type="checkbox" name=(field) value="true" checked[value == "true"];
                    span { (label) }
                },
                Shape::Line | Shape::Code | Shape::Brief | Shape::Age => label.field.short[matches!(self.shape, Shape::Code | Shape::Age)] {
                    (label)
                    input name=(field) value=(value) required[required] dir="auto" spellcheck="false";
                },
                Shape::Number(_) => label.field.short {
                    (label) input name=(field) value=(value) required[required] inputmode="numeric";
                },
            }
        }
    }
}

pub const NAME: Input = Input::new("name", Shape::Line).required();
pub const AGE: Input = Input::new("age", Shape::Age);
pub const SEX: Input = Input::new("sex", Shape::Choice(&["f", "m", "x", ""]));
pub const SEEN_AS: Input =
    Input::new("status", Shape::Choice(&["alive", "injured", "dead"])).labelled("seen_as").required();
pub const PLACE: Input = Input::new("place", Shape::Line);
pub const CAMP: Input = Input::new(floodline_api::CAMP, Shape::Line);
pub const CONTACT: Input = Input::new("contact", Shape::Line);
pub const DESCRIPTION: Input = Input::new("description", Shape::Prose);
pub const LOOKS: Input = Input::new(floodline_api::LOOKS, Shape::Brief);
pub const RELATIVES: Input = Input::new(floodline_api::RELATIVES, Shape::Brief);
pub const UNACCOMPANIED: Input = Input::new(floodline_api::UNACCOMPANIED, Shape::Tick);
/// Somebody who is seen may be unable to give a name.
pub const NAME_IF_KNOWN: Input = Input::new("name", Shape::Line).labelled("name_if_known");
pub const NOTES: Input = Input::new("text", Shape::Prose);

pub const SEEN_DAY: &str = "seen_day";
pub const SEEN_TIME: &str = "seen_time";

/// When somebody was seen. A slip of paper often gives only the day, so the time has an input of its own.
pub fn seen_inputs(typed: &Typed) -> Markup {
    html! {
        fieldset.field.when-seen {
            legend { span.label { (say!("field.seen_when")) } span.hint { (say!("hint.seen_when")) } }
            input type="date" name=(SEEN_DAY) value=(typed.get(SEEN_DAY)) aria-label=(say!("field.day"));
            input type="time" name=(SEEN_TIME) value=(typed.get(SEEN_TIME)) aria-label=(say!("field.time"));
        }
    }
}

/// The page's script shows it, and puts a small copy of the chosen file into the hidden input.
pub fn photo_input(typed: &Typed) -> Markup {
    html! {
        label.field data-photo=(say!("problem.not_a_photo")) hidden {
            span.label { (say!("field.photo")) } span.hint { (say!("hint.photo")) }
            input type="file" accept="image/*";
            (hidden(PHOTO, typed.get(PHOTO)))
        }
    }
}

pub fn withhold_box(typed: &Typed) -> Markup {
    html! {
        label.check {
            input type="checkbox" name=(WITHHELD) value="yes" checked[typed.withholds()];
            span { span.label { (say!("record.withheld")) } span.hint { (say!("record.withheld_means")) } }
        }
    }
}

pub fn inputs(inputs: &[Input], typed: &Typed) -> Markup {
    html! { div.fields { @for input in inputs { (input.show(typed)) } } }
}

/// A page that is not for staff has no prefix, and its forms write no records.
fn fresh_key() -> String {
    let prefix = KEY_PREFIX.try_with(Clone::clone).ok().flatten();
    prefix.map_or_else(random_text, |prefix| prefix.key(&random_text()))
}

/// A form that writes. One that is shown again after a failure keeps its key.
pub fn post(action: &str, typed: &Typed, contents: Markup) -> Markup {
    let key = Some(typed.get("key").to_owned()).filter(|key| !key.is_empty()).unwrap_or_else(fresh_key);
    html! { form method="post" action=(action) autocomplete="off" { (hidden("key", &key)) (contents) } }
}

/// A form that is only buttons.
pub fn action(action: &str, contents: Markup) -> Markup {
    post(action, &Typed::default(), contents)
}

pub fn hidden(name: &str, value: &str) -> Markup {
    html! { input type="hidden" name=(name) value=(value); }
}

/// For a form that writes the one field in which it shows these updates' values. Any other needs `OnScreen::new`.
pub fn seen_text(seen: &[UpdateId]) -> String {
    OnScreen::from(seen.to_vec()).to_string()
}

pub fn follows_text(person: &Person) -> String {
    Value::from(person.labels()).to_string()
}

pub fn search_field(name: &str) -> Markup {
    html! {
        div.search {
            input type="search" name="q" value=(name) aria-label=(say!("find.label")) placeholder=(say!("find.label"))
                dir="auto" spellcheck="false" enterkeyhint="search" maxlength="120" required autofocus[name.is_empty()];
            button.primary { (icon("find")) span { (say!("find.search")) } }
        }
    }
}
