//! Line and bar charts, as SVG that stands alone.

use maud::{Markup, html};

/// Told apart by colour-blind readers too.
const COLOURS: [&str; 8] = ["#0b6fb8", "#d9580d", "#0a8f6a", "#b0478f", "#b98a00", "#58aee0", "#6b4fbb", "#8a5a3c"];
const INK: &str = "#1c2733";
pub const GREY: &str = "#66727f";
const GRID: &str = "#e3e8ed";
const LETTER_WIDTH: f64 = 6.9;

pub fn colour(number: usize) -> &'static str {
    COLOURS[number % COLOURS.len()]
}

pub struct Line {
    /// Left out of the legend if it is empty.
    pub name: String,
    pub colour: &'static str,
    pub stroke: Stroke,
    pub points: Vec<(f64, f64)>,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Stroke {
    Solid,
    Dashed,
    /// Broad, so that it still shows under a line that follows it.
    Band,
    /// Solid, with each point shown. One that is off the top is an arrow there.
    Marked,
}

pub struct Axis {
    title: &'static str,
    logarithmic: bool,
    ticks: Vec<f64>,
}

impl Axis {
    /// From `low` to a round number at or above `high`.
    pub fn linear(title: &'static str, low: f64, high: f64) -> Self {
        let rough = (high - low).max(1e-3) / 6.0;
        let decade = 10f64.powf(rough.log10().floor());
        let step = [1.0, 2.0, 5.0, 10.0].map(|it| it * decade).into_iter().find(|&it| it >= rough).unwrap_or(rough);
        let steps = ((high - low) / step - 1e-9).ceil().max(1.0) as u32;
        Self { title, logarithmic: false, ticks: (0..=steps).map(|n| low + step * f64::from(n)).collect() }
    }

    pub fn logarithmic(title: &'static str, low: f64, high: f64) -> Self {
        let rounds: Vec<f64> = (0..12).flat_map(|power| [1.0, 3.0].map(|it| it * 10f64.powi(power))).collect();
        let first = rounds.iter().rposition(|&round| round <= low).unwrap_or(0).min(rounds.len() - 2);
        let last = rounds.iter().position(|&round| round >= high).unwrap_or(rounds.len() - 1).max(first + 1);
        Self { title, logarithmic: true, ticks: rounds[first..=last].into() }
    }

    /// From 0 at the first tick to 1 at the last.
    fn place(&self, value: f64) -> f64 {
        let ends = [self.ticks[0], self.ticks[self.ticks.len() - 1], value];
        let [low, high, value] = if self.logarithmic { ends.map(f64::ln) } else { ends };
        (value - low) / (high - low)
    }
}

/// With no more digits than a reader can use.
pub fn figure(value: f64) -> String {
    let short = |value: f64| format!("{value:.2}").trim_end_matches('0').trim_end_matches('.').to_string();
    match value {
        1e6.. => short(value / 1e6) + "M",
        1e4.. => short((value / 1e3).round()) + "k",
        100.0.. => format!("{value:.0}"),
        10.0.. => short((value * 10.0).round() / 10.0),
        _ => short(value),
    }
}

fn tenths(value: f64) -> f64 {
    (value * 10.0).round() / 10.0
}

/// A title and a legend, above whatever `draw` makes of the height at which they end. It says where it ends itself.
fn sheet(title: &str, width: f64, keys: &[(&str, &str, Stroke)], draw: impl FnOnce(f64) -> (Markup, f64)) -> Markup {
    let (mut x, mut y) = (16.0, 48.0);
    let place = |name: &str| {
        let length = 40.0 + LETTER_WIDTH * name.chars().count() as f64;
        if x + length > width && x > 16.0 {
            (x, y) = (16.0, y + 19.0);
        }
        x += length;
        (tenths(x - length), y)
    };
    let places: Vec<_> = keys.iter().map(|key| key.0).map(place).collect();
    let (drawing, height) = draw(if keys.is_empty() { 44.0 } else { y + 20.0 });
    html! {
        svg xmlns="http://www.w3.org/2000/svg" viewBox={"0 0 " (width) " " (height)} width=(width) role="img"
            font-family="system-ui, -apple-system, 'Segoe UI', Helvetica, Arial, sans-serif" font-size="12.5" fill=(GREY) {
            title { (title) }
            rect width=(width) height=(height) rx="8" fill="#fff" {}
            text x="16" y="25" font-size="15" font-weight="600" fill=(INK) { (title) }
            @for (&(name, colour, stroke), (x, y)) in keys.iter().zip(places) {
                path d={"M" (x) " " (y - 4.0) "h20"} stroke=(colour) stroke-width=(if stroke == Stroke::Band { 9 } else { 3 })
                    stroke-dasharray=[(stroke == Stroke::Dashed).then_some("5 3")] {}
                text x=(x + 25.0) y=(y) fill=(INK) { (name) }
            }
            (drawing)
        }
    }
}

pub fn lines(title: &str, (width, height): (f64, f64), x: &Axis, y: &Axis, lines: &[Line]) -> Markup {
    let named = lines.iter().filter(|line| !line.name.is_empty());
    let keys: Vec<_> = named.map(|line| (&*line.name, line.colour, line.stroke)).collect();
    sheet(title, width, &keys, |top| {
        let (left, right, bottom) = (62.0, width - 24.0, top + height);
        let across = |value| tenths(left + x.place(value) * (right - left));
        let up = |value| tenths(bottom - y.place(value).min(1.0) * height);
        let path =
            |line: &Line| line.points.iter().map(|&(a, b)| format!("{},{} ", across(a), up(b))).collect::<String>();
        let drawing = html! {
            @for &tick in &y.ticks {
                path d={"M" (left) " " (up(tick)) "H" (right)} stroke=(GRID) {}
                text x=(left - 8.0) y=(up(tick) + 4.0) text-anchor="end" { (figure(tick)) }
            }
            @for &tick in &x.ticks {
                path d={"M" (across(tick)) " " (bottom) "v4"} stroke=(GREY) {}
                text x=(across(tick)) y=(bottom + 18.0) text-anchor="middle" { (figure(tick)) }
            }
            text x=((left + right) / 2.0) y=(bottom + 37.0) text-anchor="middle" { (x.title) }
            text transform={"translate(20 " (top + height / 2.0) ") rotate(-90)"} text-anchor="middle" { (y.title) }
            @for line in lines {
                @let dashed = line.stroke == Stroke::Dashed;
                polyline points=(path(line)) fill="none" stroke=(line.colour) stroke-linejoin="round"
                    stroke-width=(match line.stroke { Stroke::Dashed => 1.5, Stroke::Band => 9.0, _ => 2.5 }) stroke-dasharray=[dashed.then_some("5 4")] {}
                @for &(a, b) in line.points.iter().filter(|_| line.stroke == Stroke::Marked) {
                    @if y.place(b) > 1.0 {
                        path d={"M" (across(a)) " " (top - 8.0) "l6 11h-12z"} fill=(line.colour) {}
                    } @else {
                        circle cx=(across(a)) cy=(up(b)) r="4" fill=(line.colour) stroke="#fff" {}
                    }
                }
            }
        };
        (drawing, bottom + 50.0)
    })
}

/// A name, a remark, and the size of each part.
pub type Bar = (String, String, Vec<f64>);

/// Each bar is a whole, divided among the parts.
pub fn shares(title: &str, width: f64, parts: &[&str], bars: &[Bar]) -> Markup {
    let keys: Vec<_> = parts.iter().enumerate().map(|(number, part)| (*part, colour(number), Stroke::Solid)).collect();
    sheet(title, width, &keys, |top| {
        let bar = |(row, (name, remark, sizes)): (usize, &Bar)| {
            let (y, whole) = (top + 56.0 * row as f64, sizes.iter().sum::<f64>().max(1.0));
            let room = |size: f64| size / whole * (width - 32.0);
            html! {
                text x="16" y=(y + 10.0) fill=(INK) font-weight="600" { (name) }
                text x=(width - 16.0) y=(y + 10.0) text-anchor="end" { (remark) }
                @for (number, &size) in sizes.iter().enumerate() {
                    @let x = tenths(16.0 + room(sizes[..number].iter().sum()));
                    @let share = format!("{}%", figure(tenths(100.0 * size / whole)));
                    rect x=(x) y=(y + 17.0) width=(tenths(room(size))) height="24" fill=(colour(number)) {
                        title { (parts[number]) ": " (share) }
                    }
                    @if room(size) > 44.0 { text x=(x + 6.0) y=(y + 33.5) fill="#fff" { (share) } }
                }
            }
        };
        (html! { @for row in bars.iter().enumerate() { (bar(row)) } }, top + 56.0 * bars.len() as f64 + 4.0)
    })
}
