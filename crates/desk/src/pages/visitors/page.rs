//! The markup of the visitors' page.
//!
//! Plain HTTP has no service workers, so only the browser's ordinary cache can open the page out of range. The page is
//! therefore one file, with its style, its script and every language inside it: a cache cannot keep only part of it.

use std::sync::LazyLock;

use base64::prelude::{BASE64_STANDARD, Engine};
use maud::{DOCTYPE, Markup, PreEscaped, html};
use sha2::{Digest, Sha256};

use super::ADDRESS;
use super::Receipt;
use super::forms::{FORMS, Form, MAX_PROSE};
use super::languages::{LANGUAGES, Language};
use crate::entry::WITHHELD;
use crate::pages::form::{Input, MAX_LINE, PLACE, SEEN_DAY, Shape, Typed, hidden};
use crate::pages::icons::icon;

/// The highest age that the desk reads.
const OLDEST: u32 = 130;
const STYLE: &str = include_str!("../../../assets/visit.css");
const SCRIPT: &str = include_str!("../../../assets/visit.js");

/// The content security policy, which lets only the page's own style and script run.
pub static POLICY: LazyLock<String> = LazyLock::new(|| {
    let [style, script] = [STYLE, SCRIPT].map(|text| BASE64_STANDARD.encode(Sha256::digest(text)));
    format!(
        "default-src 'none'; script-src 'sha256-{script}'; style-src 'sha256-{style}'; img-src 'self'; \
         connect-src 'self'; form-action 'self'; base-uri 'none'; frame-ancestors 'none'"
    )
});

impl Language {
    /// A message that the script replaces when the visitor chooses another language.
    fn say(&self, message: &str) -> Markup {
        html! { span data-say=(message) { (self.text(message)) } }
    }
}

/// `answered` is for a browser without scripts: the form that it has just sent, and what became of that.
pub fn render(language: &Language, answered: Option<(&Typed, Receipt)>) -> Markup {
    let languages = serde_json::to_string(&*LANGUAGES).expect("wording is plain data").replace('<', "\\u003c");
    let failed = answered.filter(|(_, receipt)| !receipt.is_received());
    html! {
        (DOCTYPE)
        html lang=(language.code) dir=(language.direction) {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                meta name="theme-color" content="#0b2a3c";
                title data-say="title" { (language.text("title")) }
                link rel="icon" href="/desk.svg";
                style { (PreEscaped(STYLE)) }
            }
            body {
                nav aria-labelledby="language-choice" {
                    span #language-choice hidden { (language.say("language-choice")) }
                    @for other in &*LANGUAGES {
                        a href={ (ADDRESS) "?language=" (other.code) } lang=(other.code)
                            aria-current=(other.code == language.code) { (other.text("language-name")) }
                    }
                }
                main {
                    h1 { (language.say("title")) }
                    p.lead { (language.say("lead")) }
                    @if answered.is_some() && failed.is_none() {
                        div.item.received role="status" {
                            strong { (language.say("received")) } p { (language.say("received-next")) }
                        }
                    }
                    p #problem role="alert" tabindex="-1" hidden[failed.is_none()] { (language.say("not-sent")) }
                    section #outbox tabindex="-1" hidden { h2 { (language.say("outbox")) } ul aria-live="polite" {} }
                    @for form in &FORMS {
                        (show_form(form, language, failed.filter(|(typed, _)| typed.get("form") == form.name)))
                    }
                    p.urgent { (language.say("urgent")) }
                    p #out-of-range .aside hidden { (language.say("out-of-range")) }
                    p.aside { (language.say("translation-note")) }
                }
                script #languages type="application/json" { (PreEscaped(languages)) }
                script { (PreEscaped(SCRIPT)) }
            }
        }
    }
}

fn show_form(form: &Form, language: &Language, failed: Option<(&Typed, Receipt)>) -> Markup {
    let empty = Typed::default();
    let typed = failed.map_or(&empty, |(typed, _)| typed);
    let complaint = |input| {
        let is_wrong = failed.is_some_and(|(_, receipt)| receipt == Receipt::Invalid { input });
        html! { @if is_wrong { p.wrong { (language.say("check-this")) } } }
    };
    let picture = match form.name {
        "safe" => "tick",
        "missing" => "find",
        other => other,
    };
    html! {
        details name="form" open[failed.is_some()] {
            summary { (icon(picture)) (language.say(&format!("form-{}", form.name))) }
            form id=(form.name) method="post" action=(ADDRESS) autocomplete="off" {
                // Enter presses a form's first button. It must not send before the choice of "do not disclose".
                input type="submit" disabled hidden;
                (hidden("form", form.name))
                (hidden("language", language.code))
                @for input in form.inputs {
                    (show_input(input, language, typed.get(input.field)))
                    (complaint(input.field))
                    @if input.field == PLACE.field && form.status.is_none() {
                        label.field {
                            (label("seen-day", false, language))
                            input type="date" name=(SEEN_DAY) value=(typed.get(SEEN_DAY));
                        }
                        (complaint(SEEN_DAY))
                    }
                }
                label.check {
                    input type="checkbox" name=(WITHHELD) value="yes" checked[typed.withholds()];
                    (language.say(if form.is_about_self { "withhold-me" } else { "withhold-them" }))
                }
                button.primary { (language.say("send")) }
            }
        }
    }
}

fn label(message: &str, is_required: bool, language: &Language) -> Markup {
    let hint = format!("{message}-hint");
    html! {
        span.label { (language.say(message)) @if is_required { " " small { (language.say("required")) } } }
        @if language.has(&hint) { span.hint { (language.say(&hint)) } }
    }
}

/// The browser checks what it can, since the shelter may not see a draft until its writer has forgotten the details.
/// The script checks lengths, since `maxlength` cuts what is pasted and says nothing.
fn show_input(input: &Input, language: &Language, value: &str) -> Markup {
    let Input { field, required, .. } = *input;
    let label = label(input.label, required, language);
    html! {
        @match input.shape {
            Shape::Choice(choices) => fieldset.field.choices {
                legend { (label) }
                @for choice in choices { label {
                    input type="radio" name=(field) value=(choice) checked[value == *choice] required[required];
                    (language.say(&format!("choice-{}", if choice.is_empty() { "none" } else { choice })))
                } }
            },
            Shape::Prose => label.field { (label) textarea name=(field) rows="3" data-most=(MAX_PROSE) { (value) } },
            Shape::Age => label.field {
                (label) input.short name=(field) value=(value) inputmode="numeric" data-oldest=(OLDEST) pattern=r"\s*\p{Nd}{1,3}\s*";
            },
            _ => label.field {
                (label)
                input name=(field) value=(value) required[required] pattern=[required.then_some(r".*\S.*")]
                    data-most=(MAX_LINE) spellcheck="false";
            },
        }
    }
}
