//! What a row's cells under `status`, `left` and `died` say of whether its guest is still here.

use floodline_names::fold;
use floodline_sheets::{Period, Row, comparable, is_a_placeholder};

use super::rows::{FIRST_YEAR, NO, YES, is_among};
use crate::presence::{Presence, may_say_gone};

/// A departure that is further ahead than this has a slip in it, or is dated by another calendar.
const MAX_PLANNED_S: i64 = 366 * 86_400;
/// How words for a death begin. They only raise a question, so the list need not be exact.
pub const DEATH_STEMS: &[&str] = &[
    "dead ",
    "death",
    "died ",
    "decea",
    "deced",
    "deces ",
    "drowned ",
    "fallec",
    "falec",
    "muert",
    "defunc",
    "obito ",
    "mort ",
    "morte ",
    "morto ",
    "morta ",
    "verstorb",
    "meninggal",
    "умер",
    "смерт",
    "متوف",
    "الوفاة",
    "मृत",
    "死亡",
];
/// A longer cell in a column of notes is prose, and no sign of a column of statuses.
const MAX_STATUS_BYTES: usize = 60;

/// What a person can say that an unclear cell means.
pub const MEANINGS: [(&str, Presence); 4] =
    [("here", Presence::Here), ("injured", Presence::Injured), ("left", Presence::Gone), ("dead", Presence::Dead)];

pub struct Stay {
    /// The latest time at which the guest can have left, if they have. It is `i64::MIN` if the row gives no date.
    pub left_by: Option<i64>,
    pub is_dead: bool,
    /// The columns whose notes must say this in place of the cell, which the desk would not read so.
    pub restated: Vec<(&'static str, Presence)>,
}

pub enum Doubt {
    /// The cell in this column is not understood.
    Unclear(&'static str),
    BeforeArriving(&'static str),
}

impl Doubt {
    pub fn reason(self, row: Row) -> String {
        match self {
            Self::Unclear("left") => say!("exchange.unclear_check_out", cell = row.text("left")),
            Self::Unclear(column) => say!("exchange.unclear_presence", cell = row.text(column)),
            Self::BeforeArriving(column) => say!("exchange.left_before_arriving", cell = row.text(column)),
        }
    }
}

/// What one cell says.
#[derive(Clone, Copy)]
pub struct Saying {
    column: &'static str,
    pub presence: Presence,
    pub date: Option<Period>,
    /// A person had to say what it means.
    is_answered: bool,
}

/// Whether each of a cell's numbers is a time of day, unlike that in "Moved 12".
fn has_only_times(cell: &str) -> bool {
    let cell = comparable(cell).replace("at ", "at:").replace(" am", "am").replace(" pm", "pm");
    let mut numbers = cell.split(' ').filter(|word| word.contains(char::is_numeric));
    numbers.all(|number| [":", "am", "pm", "h"].iter().any(|sign| number.replace("th", "").contains(sign)))
}

fn saying(row: Row, column: &'static str, arrived: Option<i64>, now: i64) -> Result<Option<Saying>, Doubt> {
    let cell = row.text(column);
    if comparable(cell).is_empty() {
        return Ok(None);
    }
    let [past, nearest] = row.date_among_words(column);
    let date = past.filter(|date| arrived.is_some_and(|at| at <= date.last)).or(nearest);
    let is_past = |date: &Period| date.first <= now && date.day.year() >= FIRST_YEAR;
    let is_understood = date.as_ref().map_or_else(|| has_only_times(cell), is_past);
    if let Some(presence) = Presence::read(cell).filter(|_| is_understood) {
        return Ok(Some(Saying { column, presence, date, is_answered: false }));
    }
    let &(_, presence) = MEANINGS.iter().find(|it| Some(it.0) == row.meaning(column)).ok_or(Doubt::Unclear(column))?;
    let date = date.filter(|date| is_past(date) && Some(date.last) >= arrived);
    Ok(Some(Saying { column, presence, date, is_answered: true }))
}

/// What the cell under `died` says. A number there could be of a family's dead.
pub fn died(row: Row, arrived: Option<i64>, now: i64) -> Result<Option<Saying>, Doubt> {
    let (cell, date) =
        (comparable(row.text("died")), super::rows::recent_date(row, "died").filter(|it| it.first <= now));
    if date.is_some() || (is_among(YES, &cell) && cell != "1") {
        Ok(Some(Saying { column: "died", presence: Presence::Dead, date, is_answered: false }))
    } else if is_among(NO, &cell) {
        Ok(None)
    } else {
        saying(row, "died", arrived, now)
    }
}

/// What the cell under `left` says. A date in the future is only a plan.
fn left(row: Row, arrived: Option<i64>, now: i64) -> Result<Option<Saying>, Doubt> {
    // A year such as 2999 is how databases say that no departure is planned.
    let is_believable = |date: &Period| {
        date.day.year() >= FIRST_YEAR && (date.first <= now + MAX_PLANNED_S || date.day.year() % 100 == 99)
    };
    let since_arriving = row.date("left").filter(|date| arrived.is_some_and(|at| at <= date.last));
    let gone = |date| Saying { column: "left", presence: Presence::Gone, date, is_answered: false };
    match (since_arriving.or_else(|| row.nearest_date("left")).filter(is_believable), comparable(row.text("left"))) {
        (Some(date), _) => Ok((date.first <= now).then(|| gone(Some(date)))),
        (None, cell) if is_among(YES, &cell) => Ok(Some(gone(None))),
        (None, cell) if is_among(NO, &cell) => Ok(None),
        _ => saying(row, "left", arrived, now),
    }
}

pub fn read(row: Row, arrived: Option<i64>, now: i64) -> Result<Stay, Doubt> {
    let cells = [left(row, arrived, now), saying(row, "status", arrived, now), died(row, arrived, now)];
    let sayings: Vec<_> = cells.iter().flatten().flatten().copied().collect();
    let says = |presence| sayings.iter().any(|it| it.presence == presence);
    for doubt in cells.into_iter().filter_map(Result::err).filter(|_| !says(Presence::Dead)) {
        // Once the guest is known to have left, all that another cell could add is their death.
        if !says(Presence::Gone)
            || matches!(doubt, Doubt::Unclear(it) if it == "died" || may_tell_of_a_death(row.text(it)))
        {
            return Err(doubt);
        }
    }
    let mut departures = sayings.iter().filter(|it| it.presence.has_left());
    // The desk dates a death by its check-out, so that must not be earlier than the death.
    let deaths = sayings.iter().filter(|it| it.presence == Presence::Dead).filter_map(|it| Some(it.date?.last));
    let left_by = match departures.clone().find_map(|it| Some((it.column, it.date?.last))) {
        Some((column, at)) if Some(at) < arrived => return Err(Doubt::BeforeArriving(column)),
        Some((_, at)) => Some(deaths.fold(at, i64::max)),
        None => departures.next().map(|_| i64::MIN),
    };
    let restatement = |it: &Saying| match (it.column, it.presence) {
        ("died", Presence::Dead) => Some(("status", it.presence)),
        ("died", Presence::Injured) if left_by.is_none() => Some(("status", it.presence)),
        (column, presence) => (it.is_answered && column != "died").then_some((column, presence)),
    };
    let mut restated: Vec<_> = sayings.iter().rev().filter_map(restatement).collect();
    restated.dedup_by_key(|(column, _)| *column);
    Ok(Stay { left_by, is_dead: says(Presence::Dead), restated })
}

/// Where the first word for a death is among a cell's words.
fn death_in(cell: &str) -> Option<usize> {
    let (folded, written) = (format!(" {} ", fold(cell)), comparable(cell));
    let find = |stem: &&str| match stem.is_ascii() {
        true => folded.match_indices(stem).find(|(at, _)| folded[..*at].ends_with(' ')).map(|(at, _)| at - 1),
        false => written.find(stem),
    };
    DEATH_STEMS.iter().filter_map(find).min()
}

pub fn may_tell_of_a_death(cell: &str) -> bool {
    death_in(cell).is_some()
}

fn could_be_a_status(cell: &str) -> bool {
    (4..=MAX_STATUS_BYTES).contains(&cell.len()) && cell.starts_with(char::is_alphabetic)
}

/// Whether a cell under any heading suggests that its row's person has died.
pub fn reveals_a_death(cell: &str) -> bool {
    could_be_a_status(cell) && death_in(cell) == Some(0)
}

/// The same for a departure or an injury. "Left" alone could be a side.
pub fn reveals_a_status(cell: &str) -> bool {
    could_be_a_status(cell)
        && !cell.eq_ignore_ascii_case("left")
        && matches!(Presence::read(cell), Some(Presence::Gone | Presence::Injured))
}

/// Whether a cell must not be missed, if its heading may be that of a status.
pub fn tells_of_a_status(cell: &str) -> bool {
    may_say_gone(cell) || may_tell_of_a_death(cell) || reveals_a_status(cell)
}

/// The same, if its heading may be that of a death.
pub fn is_not_no(cell: &str) -> bool {
    !cell.is_empty() && !is_a_placeholder(cell) && !is_among(NO, &comparable(cell))
}
