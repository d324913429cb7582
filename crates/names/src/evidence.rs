//! How strongly two names say that they are one person's, given how common their parts are in this fleet.
//!
//! Each pair of parts has a likelihood ratio: how much more often two entries of one person have those two words than
//! two strangers do. `journal/record-linkage.md` says how the constants were chosen.

use smallvec::SmallVec;

use crate::name::{Agreement, Name, Role, bits};
use crate::part::{Fit, Part};
use crate::sounds::Script;
use crate::spelling::{begins_with, slips, slips_allowed};
use crate::transliteration::{chance_of_spelling, chance_of_word};
use crate::vocabulary::{Term, term};
use crate::writing::Writing;

/// A few names say little about which words are common, so every fleet is taken to have this many others too.
const UNSEEN_NAMES: f64 = 2000.0;
/// The few who are in a new fleet are only the first of many, so each is not as likely to be the one sought as 1 in few.
const UNSEEN_STRANGERS: f64 = 200.0;
/// The chance that somebody who is looked for has an entry at all.
const IS_LISTED: f64 = 0.5;
/// How many people share all but one part of somebody's name because they are relatives, however rare it is.
const RELATIVES: f64 = 1.0;

// The chances that the second writer of a word changes it in each way.
const NICKNAME: f64 = 0.06;
const RELATED_FORM: f64 = 0.002;
const RESPELT: f64 = 0.3;
const CUT_SHORT: f64 = 0.003;
/// For one particular slip of the pen, and for each further one.
const SLIP: f64 = 0.0005;
const FURTHER_SLIP: f64 = 0.001;

// Likelihood ratios.
const SAME_INITIAL: f64 = 8.0;
const TITLE_AS_NAME: f64 = 30.0;
const MISSING_PART: f64 = 0.2;
const CONTRADICTED_PART: f64 = 0.02;
const REORDERED: f64 = 0.15;
/// Joining neighbouring parts gives many more pairs the chance to agree.
const JOINED: f64 = 0.1;
/// Chinese and Korean names have few syllables, which often agree with a Latin name's by chance.
const SYLLABLES: f64 = 0.2;

/// One region's names are more alike than the world's, which the model of letters is of, by this much for each letter.
const LOCAL_LETTER: f64 = 1.2;
/// The chance of each letter where vowels go unwritten, and that model does not apply.
const UNVOWELLED_LETTER: f64 = 0.05;
/// No word is taken to be rarer than this.
const RAREST: f64 = 1e-5;

/// The names among which somebody is looked for.
pub(crate) struct Population<'a> {
    pub names: usize,
    /// How many of them have a word.
    pub bearers: &'a dyn Fn(Term) -> usize,
}

impl Population<'_> {
    pub const UNKNOWN: Population<'static> = Population { names: 0, bearers: &|_| 0 };

    fn size(&self) -> f64 {
        self.names as f64 + UNSEEN_NAMES
    }

    /// For each piece of a name, the share of people who have it. One bearer may be the very person, and is left out.
    fn shares(&self, name: &Name) -> SmallVec<[f64; 8]> {
        let mut shares = SmallVec::new();
        for (part, at) in name.placed_pieces() {
            let share = match part.is_joined {
                true => shares[at.clone()].iter().product(),
                false => (self.bearers)(term(&part.word())).saturating_sub(1) as f64 / self.size(),
            };
            shares.push(share);
        }
        shares
    }
}

pub(crate) struct Evidence {
    /// How much more often one person has these two names than two strangers do.
    pub ratio: f64,
    /// The probability that they are one person's.
    pub probability: f32,
}

/// Pairs the parts off, the most telling first.
pub(crate) fn weigh(names: [&Name; 2], population: &Population) -> Evidence {
    let (shares, mut pairs) = (names.map(|name| population.shares(name)), Vec::new());
    for ((ours, here), &our_share) in names[0].placed_pieces().iter().zip(&shares[0]) {
        for ((theirs, there), &their_share) in names[1].placed_pieces().iter().zip(&shares[1]) {
            let roles = [names[0].role(here), names[1].role(there)];
            // A title would agree with too much if guesses were allowed.
            let may_guess = roles == [Role::Own; 2] && are_worth_a_guess(ours, theirs);
            let counts = roles.contains(&Role::Own) || roles == [Role::Relative; 2];
            if may_guess || (counts && ours.fit(theirs) >= Some(Fit::Close)) {
                let ratio = ratio([ours, theirs], [our_share, their_share]);
                let ratio = if roles.contains(&Role::Optional) { ratio.min(TITLE_AS_NAME) } else { ratio };
                if ratio > CONTRADICTED_PART {
                    pairs.push((ratio, [bits(here), bits(there)]));
                }
            }
        }
    }
    pairs.sort_by(|a, b| b.0.total_cmp(&a.0));
    let mut paired = [0, 0];
    pairs.retain(|(_, at)| {
        let is_free = paired[0] & at[0] == 0 && paired[1] & at[1] == 0;
        if is_free {
            paired = [paired[0] | at[0], paired[1] | at[1]];
        }
        is_free
    });

    let unpaired = [0, 1].map(|side| (names[side].own() & !paired[side]).count_ones());
    let is_the_relative = (0..2).any(|side| names[side].pairs_only_as_the_relative(paired[side]));
    // A number is a label, as in "Unknown man 12", and the next number is somebody else's.
    let has_own_number = |side: usize| {
        names[side].placed_pieces().iter().any(|(part, at)| part.has_digits && bits(at) & paired[side] == 0)
    };
    let is_ruled_out = is_the_relative || (0..2).all(has_own_number);
    let contradicted = unpaired[0].min(unpaired[1]);
    // Somebody who gives only one name leaves out all the others at once.
    let most_missing = if names.iter().any(|name| name.is_one_word()) { 1 } else { u32::MAX };
    let is_reordered = pairs.iter().any(|(_, a)| pairs.iter().any(|(_, b)| a[0] < b[0] && a[1] > b[1]));
    let ratio = pairs.iter().map(|pair| pair.0).product::<f64>()
        * power(CONTRADICTED_PART, contradicted)
        * power(MISSING_PART, unpaired[0].abs_diff(unpaired[1]).min(most_missing))
        * if is_reordered { REORDERED } else { 1.0 };
    // If they are two people, the other is a stranger, or a relative who has all of the name but one part.
    let has_own_part = contradicted > 0 && pairs.len() > 1 && names[0].compare(names[1]) == Agreement::Different;
    let shared = if has_own_part { pairs.len() } else { pairs.len().saturating_sub(1).max(1) };
    let relatives = RELATIVES * pairs.iter().take(shared).map(|pair| pair.0).product::<f64>();
    let probability = if is_ruled_out {
        0.0
    } else {
        ratio / (ratio + (population.names as f64 + UNSEEN_STRANGERS + relatives) / IS_LISTED)
    };
    Evidence { ratio, probability: probability as f32 }
}

/// Within one writing, parts that were joined would agree with too much.
fn are_worth_a_guess(one: &Part, other: &Part) -> bool {
    one.writing != other.writing || !(one.is_joined || other.is_joined)
}

/// Whether one person's entries have these two words more often than two strangers do, however rare the words are.
pub(crate) fn is_evidence(one: &Part, other: &Part) -> bool {
    are_worth_a_guess(one, other) && !one.is_initial() && !other.is_initial() && ratio([one, other], [0.0; 2]) >= 1.0
}

/// `powi` may round differently on another processor.
fn power(base: f64, exponent: u32) -> f64 {
    (0..exponent).map(|_| base).product()
}

/// The likelihood ratio of two parts, which these shares of people have.
fn ratio(parts: [&Part; 2], shares: [f64; 2]) -> f64 {
    let [one, other] = parts;
    if one.is_joined && other.is_joined {
        return 0.0;
    }
    let is_joined = one.is_joined || other.is_joined;
    // The Korean surname Lee is romanised as one letter.
    if parts.iter().any(|part| part.is_initial() && part.writing != Writing::Hangul) {
        return if one.fit(other).is_some() && !is_joined { SAME_INITIAL } else { 0.0 };
    }
    let by_letters = if one.spelt == other.spelt {
        1.0 / chance_of(one)
    } else if (one.has_digits && other.has_digits) || one.is_another_name_than(other) {
        0.0
    } else if one.writing == other.writing {
        let from = |side: usize| {
            chance_of_change(parts[side], parts[1 - side]) / (chance_of(parts[1 - side]) + shares[1 - side])
        };
        from(0) + from(1)
    } else {
        let correction = if parts.iter().any(|it| it.writing.is_of_syllables()) { SYLLABLES } else { 1.0 };
        correction * ratio_across((&one.spelt, one.writing), (&other.spelt, other.writing))
    };
    // However alike two words are, they say no more than having the commoner of them does.
    let ratio = by_letters / (1.0 + by_letters * shares[0].max(shares[1]).max(RAREST));
    if is_joined { ratio * JOINED } else { ratio }
}

/// The likelihood ratio of two words in different writings, by their letters alone.
pub(crate) fn ratio_across(one: (&[u8], Writing), other: (&[u8], Writing)) -> f64 {
    let ((plain, _), (foreign, writing)) = if one.1 < other.1 { (one, other) } else { (other, one) };
    chance_of_spelling(foreign, writing, plain) / chance_of_word(plain)
}

/// The chance that a stranger has this word, going by its letters.
fn chance_of(part: &Part) -> f64 {
    let length = part.spelt.len() as u32;
    match part.script {
        Script::Unvowelled => power(UNVOWELLED_LETTER, length),
        _ => chance_of_word(&part.spelt) * power(LOCAL_LETTER, length),
    }
}

/// The chance that the second word is written for the first, in the same writing.
fn chance_of_change(from: &Part, to: &Part) -> f64 {
    let (old, new) = (&from.spelt, &to.spelt);
    let slips = slips(old, new, slips_allowed(old.len().max(new.len())));
    let kinds = [
        (from.is_listed_as(to), NICKNAME),
        (new.len() <= old.len() && from.is_related_to(to), RELATED_FORM),
        (begins_with(old, new), CUT_SHORT),
    ];
    kinds.iter().filter(|kind| kind.0).map(|kind| kind.1).sum::<f64>()
        + slips.map_or(0.0, |slips| SLIP * power(FURTHER_SLIP, (slips as u32).saturating_sub(1)))
        + RESPELT * chance_of_spelling(old, Writing::Latin, new)
}
