//! The one page of the site. It has no script, and needs no other file.

use std::sync::LazyLock;

use base64::prelude::{BASE64_STANDARD, Engine};
use maud::{DOCTYPE, Markup, PreEscaped, html};
use sha2::{Digest, Sha256};

use crate::outside::{Covered, News, PublicAnswer, Told};
use crate::pages::visitors::Language;

const STYLE: &str = concat!(include_str!("../../../assets/visit.css"), include_str!("../../../assets/outside.css"));

/// The first is the original.
static LANGUAGES: LazyLock<[Language; 4]> = LazyLock::new(|| {
    [
        ("en", "ltr", include_str!("../../../locales/outside/en.ftl")),
        ("es", "ltr", include_str!("../../../locales/outside/es.ftl")),
        ("fr", "ltr", include_str!("../../../locales/outside/fr.ftl")),
        ("ar", "rtl", include_str!("../../../locales/outside/ar.ftl")),
    ]
    .map(Language::load)
});

pub static POLICY: LazyLock<String> = LazyLock::new(|| {
    let style = BASE64_STANDARD.encode(Sha256::digest(STYLE));
    format!(
        "default-src 'none'; style-src 'sha256-{style}'; form-action 'self'; base-uri 'none'; frame-ancestors 'none'"
    )
});

pub enum Shown {
    Nothing,
    Answer(PublicAnswer),
    NotAName,
    TooMany,
    /// The shelter is busy, cannot be reached, or may lack a mark.
    Closed,
}

/// The one that was chosen, or else the first in the browser's `Accept-Language` that there is.
pub fn language(chosen: &str, accepted: &str) -> &'static Language {
    let accepted = accepted.split(',').filter_map(|range| range.trim().split(['-', ';']).next());
    let known = |code: &str| LANGUAGES.iter().find(|language| language.code.eq_ignore_ascii_case(code));
    [chosen].into_iter().chain(accepted).find_map(known).unwrap_or(&LANGUAGES[0])
}

/// Its addresses are relative, so that a proxy can serve it under any path.
pub fn render(language: &Language, name: &str, shown: &Shown) -> Markup {
    let say = |message| language.text(message);
    html! {
        (DOCTYPE)
        html lang=(language.code) dir=(language.direction) {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                meta name="theme-color" content="#0b2a3c";
                title { (say("title")) }
                style { (PreEscaped(STYLE)) }
            }
            body {
                nav aria-label=(say("language-choice")) {
                    @for other in &*LANGUAGES {
                        @let (address, is_current) = (format!("?language={}", other.code), other.code == language.code);
                        // A name is never in an address, so the search is sent again.
                        @if name.is_empty() {
                            a href=(address) lang=(other.code) aria-current=(is_current) { (other.text("language-name")) }
                        } @else {
                            button form="again" formaction=(address) lang=(other.code) aria-current=(is_current) {
                                (other.text("language-name"))
                            }
                        }
                    }
                }
                main {
                    h1 { (say("title")) }
                    p.lead { (say("lead")) }
                    form role="search" method="post" action={ "?language=" (language.code) } autocomplete="off" {
                        label.field {
                            span.label { (say("name")) }
                            input type="search" name="name" value=(name) required spellcheck="false";
                        }
                        button.primary { (say("search")) }
                    }
                    @if !name.is_empty() { form #again method="post" hidden { input type="hidden" name="name" value=(name); } }
                    @match shown {
                        Shown::Nothing => {}
                        Shown::Answer(answer) => (results(language, name, answer)),
                        Shown::NotAName => p #problem role="alert" { (say("not-a-name")) },
                        Shown::TooMany => p #problem role="alert" { (say("too-many")) },
                        Shown::Closed => p #problem role="alert" { (say("closed")) },
                    }
                    p.aside { (say("limits")) }
                    p.aside { (say("translation-note")) }
                }
            }
        }
    }
}

fn results(language: &Language, name: &str, PublicAnswer { people, more, coverage }: &PublicAnswer) -> Markup {
    html! {
        @if people.is_empty() && floodline_names::Name::new(name).is_one_word() { p.urgent { (language.text("one-word")) } }
        section #results aria-label=(language.text("results")) {
            @if coverage.held_back { p.urgent { (language.text("held-back")) } }
            @if coverage.partial { p.urgent { (language.text("partial")) } }
            @if people.is_empty() {
                div.person { h2 { (language.text("not-yet")) } p { (language.text("not-yet-why")) } }
            }
            @for person in people { (card(language, person)) }
            @if *more { p.urgent { (language.text("more")) } }
        }
        (camps(language, coverage))
    }
}

fn camps(language: &Language, Covered { camps, .. }: &Covered) -> Markup {
    html! {
        @if !camps.is_empty() {
            details.camps {
                summary { (language.text("camps")) }
                dl { @for camp in camps {
                    dt { bdi { (camp.camp) } }
                    dd { @if let Some(hours) = camp.hours { (hours) } @else { (language.text("camp-unknown")) } }
                } }
            }
        }
    }
}

fn card(language: &Language, Told { name, news }: &Told) -> Markup {
    let say = |message| language.text(message);
    html! {
        article.person.safe[matches!(news, News::Safe { .. })] {
            h2 { bdi { (name) } }
            @match news {
                News::Safe { age: (lowest, highest), places } => {
                    p.standing { (say("safe")) }
                    dl {
                        dt { (say("age")) }
                        dd { bdi dir="ltr" { (lowest) @if lowest < highest { "–" (highest) } } }
                        @for seen in places {
                            @if !seen.place.is_empty() { dt { (say("place")) } dd { bdi { (seen.place) } } }
                            dt { (say("seen")) } dd { bdi dir="ltr" { (seen.when) } }
                        }
                    }
                    @if places.len() > 1 { p.aside { (say("unknown-order")) } }
                }
                News::Missing { when } => {
                    p.standing { (say("missing")) }
                    dl { dt { (say("reported")) } dd { bdi dir="ltr" { (when) } } }
                }
                News::Ask => { p.standing { (say("ask")) } p { (say("ask-why")) } }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_language_has_every_message() {
        for message in include_str!("../../../locales/outside/en.ftl").lines().filter_map(|it| it.split_once(" = ")) {
            assert!(LANGUAGES.iter().all(|language| language.has(message.0)), "{}", message.0);
        }
    }

    #[test]
    fn the_page_says_what_the_search_did_not_cover() {
        let page = |is_held_back: bool| {
            let news = serde_json::json!([{ "camp": "South", "age_s": 30 * 3600 + 5, "device": "omars-phone" }]);
            let held_back = is_held_back.then(|| serde_json::json!({ "writes": 1, "waits_for": ["omars-phone"] }));
            let coverage = serde_json::json!({ "scope": "all_arrived", "news": news, "held_back": held_back });
            let coverage = serde_json::from_value(coverage).unwrap();
            let answer = crate::public_search::PublicResults { people: Vec::new(), has_more: false, coverage }.into();
            let sent = serde_json::to_string::<PublicAnswer>(&answer).unwrap();
            assert!(!sent.contains("omar"), "{sent}");
            render(&LANGUAGES[0], "Ana Ruiz", &Shown::Answer(serde_json::from_str(&sent).unwrap())).into_string()
        };
        assert!(page(true).contains("not shown yet") && !page(false).contains("not shown yet"));
        assert!(page(false).contains("South</bdi></dt><dd>30<"));
    }

    #[test]
    fn a_search_outlasts_a_change_of_language_and_one_word_is_told_to_add_another() {
        let page = |name| {
            render(
                &LANGUAGES[0],
                name,
                &Shown::Answer(PublicAnswer { people: Vec::new(), more: false, coverage: Covered::default() }),
            )
            .into_string()
        };
        let (whole, part) = (page("Ana Ruiz"), page("Ana"));
        assert!(whole.contains(r#"form="again" formaction="?language=es""#) && whole.matches("Ana Ruiz").count() == 2);
        assert_eq!([&whole, &part].map(|page| page.contains("Add their last name")), [false, true]);
    }

    #[test]
    fn a_chosen_language_outranks_the_browsers() {
        let codes = [("", "de-CH, ar-EG;q=0.8, en"), ("fr", "ar"), ("xx", "")].map(|it| language(it.0, it.1).code);
        assert_eq!(codes, ["ar", "fr", "en"]);
    }
}
