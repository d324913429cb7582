//! Asking before a write that is probably a mistake. Nothing is written until the form comes back with an answer.

use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use floodline_names::{Agreement, compare};
use maud::html;

use super::form::{self, ANSWER, Typed, hidden};
use super::frame::Page;
use super::icons::icon;
use super::parts::traits;
use crate::entry::Entry;
use crate::people::YEARS_OUT_FOR_A_STRANGER;
use crate::visit::Visit;

pub struct Question {
    pub text: String,
    /// Each answer that goes on with the write, and the words on its button.
    pub answers: Vec<(&'static str, String)>,
    /// Where "Cancel" leads in a browser with no scripts. With them, it goes back to the form as it was typed.
    pub back: String,
}

/// Which of a form's name, age and sex fit none of a person's entries. What is not known contradicts nothing.
pub struct Contradictions {
    pub name: bool,
    age: bool,
    sex: bool,
    /// The three as they were typed, for a question to quote.
    pub typed: String,
}

impl Contradictions {
    pub fn count(&self) -> usize {
        [self.name, self.age, self.sex].into_iter().filter(|&differs| differs).count()
    }
}

pub fn contradictions(typed: &Typed, entries: &[Entry]) -> Contradictions {
    fn fits_none<T>(known: impl Iterator<Item = T>, fits: impl FnMut(T) -> bool) -> bool {
        let mut known = known.peekable();
        known.peek().is_some() && !known.any(fits)
    }
    let (name, age, sex) = (typed.get("name"), typed.age(), typed.get("sex"));
    let is_alike = |theirs: &String| name.is_empty() || compare(name, theirs) > Agreement::Different;
    let ages = entries.iter().filter(|entry| entry.age.is_some()).map(|entry| entry.ages);
    let sexed = entries.iter().filter(|entry| !entry.sex.is_empty());
    Contradictions {
        name: fits_none(entries.iter().flat_map(|entry| &entry.names), is_alike),
        age: fits_none(ages, |ages| ages.is_within(YEARS_OUT_FOR_A_STRANGER, age)),
        sex: fits_none(sexed, |entry| entry.could_be(None.into(), sex, 0)),
        typed: format!("{name} ({})", traits(age, sex)),
    }
}

impl Visit {
    /// Shows the question, with buttons that send the same form to the same address again.
    pub async fn ask(&self, section: &'static str, question: Question, typed: &Typed) -> Response {
        let body = html! {
            section #question .card.sheet role="alertdialog" aria-labelledby="question-text" tabindex="-1" {
                h2 { (icon("warning")) (say!("question.title")) }
                p #question-text { (question.text) }
                (form::post(self.uri.path(), typed, html! {
                    @for (name, value) in typed.0.iter().filter(|(name, _)| !["key", ANSWER].contains(&name.as_str())) {
                        (hidden(name, value))
                    }
                    div.actions {
                        @for (answer, words) in &question.answers { button name=(ANSWER) value=(answer) { (words) } }
                        a.button href=(question.back) data-cancel { (say!("form.cancel")) }
                    }
                }))
            }
        };
        (StatusCode::CONFLICT, self.show(Page::new(section, say!("question.title"), body)).await).into_response()
    }
}
