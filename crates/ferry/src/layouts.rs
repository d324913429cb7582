//! The shapes of plan that the search starts from.

use std::f64::consts::TAU;

use rand::Rng;

use crate::distances::Distances;
use crate::schedule::Round;
use crate::tour::shortest_round;

/// More routes than this are not tried. Further vehicles share the routes.
const MAX_ROUTES: usize = 6;
/// A round that is flown at full speed is tried from this many starting points.
const BASES: usize = 8;

/// The rounds of one plan.
pub(crate) type Layout = Vec<Round>;

/// Layouts, in families of like ones. Small changes seldom lead from one family to another.
///
/// `groups` are the sets of at least two camps that a ferry can get round, largest first.
pub(crate) fn families(
    groups: &[Vec<usize>],
    vehicles: usize,
    distances: &Distances,
    rng: &mut impl Rng,
) -> Vec<Vec<Layout>> {
    let mut round =
        |camps: &Vec<usize>| Round { stops: shortest_round(camps, distances, rng), spread: 1.0, phase: 0.0 };
    let tours: Vec<_> = groups.iter().take(vehicles).map(&mut round).collect();
    let (tour, outlying) = tours.split_first().expect("there is a group, and a vehicle");
    let reversed = Round { stops: tour.stops.iter().rev().copied().collect(), ..*tour };
    let steady = vec![vec![tour.clone()], vec![reversed.clone()]];
    let routes = (vehicles - outlying.len()).min(MAX_ROUTES).min(groups[0].len() / 2);
    let mut divided = Vec::from_iter((routes >= 2).then(|| vec![tour.clone(), reversed.clone()]));
    for count in 2..=routes {
        for turn in [0.0, 0.5] {
            divided.push(sectors(&groups[0], count, turn, distances).iter().map(&mut round).collect());
        }
    }
    let families = [steady, sorties(tour), sorties(&reversed), divided].into_iter().filter(|it| !it.is_empty());
    families.map(|family| family.into_iter().map(|layout| [&layout, outlying].concat()).collect()).collect()
}

/// The round at full speed, with all the idle time spent at one camp.
fn sorties(round: &Round) -> Vec<Layout> {
    let from = |base| {
        let mut stops = round.stops.clone();
        stops.rotate_left(base * round.stops.len() / BASES);
        vec![Round { stops, spread: 0.0, phase: 0.0 }]
    };
    (0..BASES).map(from).collect()
}

/// Divides the camps like a cake, beginning `turn` of a slice from the west. Every slice has the most central camp, at
/// which the vehicles hand news to each other.
fn sectors(camps: &[usize], count: usize, turn: f64, distances: &Distances) -> Vec<Vec<usize>> {
    let remoteness = |from: usize| camps.iter().map(|&to| distances.km(from, to)).sum::<f64>();
    let centre = camps.iter().copied().min_by(|&a, &b| remoteness(a).total_cmp(&remoteness(b))).expect("not empty");
    let bearing = |camp: usize| {
        let (from, to) = (distances.point(centre), distances.point(camp));
        ((to.1 - from.1).atan2(to.0 - from.0) + TAU * (0.5 + turn / count as f64)).rem_euclid(TAU)
    };
    let mut others: Vec<_> = camps.iter().copied().filter(|&camp| camp != centre).collect();
    others.sort_by(|&a, &b| bearing(a).total_cmp(&bearing(b)));
    others.chunks(others.len().div_ceil(count)).map(|slice| [&[centre], slice].concat()).collect()
}
