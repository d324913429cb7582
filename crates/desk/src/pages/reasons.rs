//! Why the desk suggests that two entries are of one person.

use floodline_names::{Agreement, Clue, Name, Person};
use maud::{Markup, html};

/// A match is called strong from the first of these probabilities, and weak below the second.
const STRONG: f32 = 0.9;
const WEAK: f32 = 0.3;

/// Nothing is shown without a probability, as for an entry that is offered because somebody linked it.
pub fn reasons(sought: &Person, found: &Person, probability: Option<f32>) -> Markup {
    let Some(probability) = probability else { return html! {} };
    html! {
        p.aside.reasons {
            strong {
                @if probability >= STRONG { (say!("reasons.strong")) }
                @else if probability >= WEAK { (say!("reasons.fair")) }
                @else { (say!("reasons.weak")) }
            }
            @for reason in of_names(sought, found).into_iter().chain(sought.clues(found).into_iter().filter_map(of_clue)) {
                " " (reason)
            }
        }
    }
}

fn of_names(sought: &Person, found: &Person) -> Option<String> {
    let [ours, theirs] = [sought, found].map(|it| it.names.iter().map(|name| Name::new(name)).collect::<Vec<_>>());
    let (one, other) = ours.first().zip(theirs.first())?;
    let best = ours.iter().flat_map(|one| theirs.iter().map(|other| one.compare(other))).max()?;
    Some(match one.compare(other) {
        agreement if agreement < best => say!("reasons.other_name"),
        _ if one.is_in_another_script_than(other) => say!("reasons.other_script"),
        Agreement::Same => say!("reasons.same_name"),
        Agreement::Likely => say!("reasons.form_of_name"),
        Agreement::OnePart => say!("reasons.part_of_name"),
        Agreement::Possible | Agreement::Different => say!("reasons.like_name"),
    })
}

fn of_clue(clue: Clue) -> Option<String> {
    Some(match clue {
        Clue::YearsApart(0) => say!("reasons.same_age"),
        Clue::YearsApart(years) => say!("reasons.years_apart", n = years),
        Clue::SameSex(true) => say!("reasons.same_sex"),
        Clue::SameSex(false) => say!("reasons.other_sex"),
        Clue::SamePlace(true) => say!("reasons.same_place"),
        Clue::SamePlace(false) => return None,
        Clue::SharedRelative(true) => say!("reasons.same_relative"),
        Clue::SharedRelative(false) => say!("reasons.other_relatives"),
    })
}
