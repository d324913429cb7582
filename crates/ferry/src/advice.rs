//! Where one more laptop, or a standing link between two shelters, would help most with today's traffic.

use serde::Serialize;

use crate::Network;
use crate::forecast::{Demand, LONGEST_WAIT_H, Wait};
use crate::traffic::Traffic;

const SUGGESTIONS: usize = 3;
/// Every pair of this many shelters, spread over the map, is tried as an uplink.
const UPLINK_SITES: usize = 12;

/// A camp with no laptop. Its writes are not in a shelter's custody until a vehicle has taken them to one.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct LaptopAdvice {
    pub camp: usize,
    /// Its share of all writes, from 0 to 1.
    pub share_of_writes: f64,
    /// The mean time that they take to reach any shelter, counting none as more than [`LONGEST_WAIT_H`].
    pub hours_to_shelter: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct UplinkAdvice {
    pub camps: [usize; 2],
    /// The wait with this link, and no ferry.
    pub wait: Wait,
}

/// The camps where a laptop would save most hours, over all their writes.
pub(crate) fn laptops(network: &Network, traffic: &Traffic) -> Vec<LaptopAdvice> {
    // Going backwards in time: when what each camp and vehicle holds will next be at a shelter.
    let mut from_camp = vec![f64::INFINITY; network.camps.len()];
    let mut from_vehicle = vec![f64::INFINITY; traffic.vehicles];
    let mut waits = vec![0.0; network.camps.len()];
    let mut calls = traffic.calls.iter().rev().peekable();
    let samples = (traffic.hours - LONGEST_WAIT_H) as u32;
    for hour in (0..samples).rev().map(f64::from) {
        while let Some(call) = calls.next_if(|call| f64::from(call.hour) >= hour) {
            let (camp, vehicle) = (usize::from(call.camp), usize::from(call.vehicle));
            let has_shelter = network.camps[camp].shelters > 0;
            let arrival = if has_shelter { call.hour.into() } else { from_camp[camp].min(from_vehicle[vehicle]) };
            (from_camp[camp], from_vehicle[vehicle]) = (arrival, arrival);
        }
        for (wait, arrival) in waits.iter_mut().zip(&from_camp) {
            *wait += (arrival - hour).min(LONGEST_WAIT_H) / f64::from(samples);
        }
    }
    let writes = network.camps.iter().map(|camp| camp.writes).sum::<f64>().max(f64::MIN_POSITIVE);
    let without = network.camps.iter().enumerate().filter(|(_, camp)| camp.shelters == 0);
    let mut advice: Vec<_> = without
        .map(|(camp, it)| LaptopAdvice { camp, share_of_writes: it.writes / writes, hours_to_shelter: waits[camp] })
        .collect();
    let gain = |it: &LaptopAdvice| it.share_of_writes * it.hours_to_shelter;
    advice.sort_by(|a, b| gain(b).total_cmp(&gain(a)));
    advice.truncate(SUGGESTIONS);
    advice
}

pub(crate) fn uplinks(network: &Network, demand: &Demand, traffic: &Traffic) -> Vec<UplinkAdvice> {
    let sites = spread_out_shelters(network);
    // Links are compared at a wait that a good one could make the 95th percentile.
    let target = demand.target(traffic) * 0.75;
    let late_now = demand.late_share(traffic, target);
    let pairs = sites.iter().enumerate().flat_map(|(at, &a)| sites[..at].iter().map(move |&b| [a.min(b), a.max(b)]));
    let mut judged: Vec<_> = pairs.map(|it| (demand.late_share(&traffic.with_uplink(&it), target), it)).collect();
    judged.retain(|&(late, _)| late < late_now);
    judged.sort_by(|a, b| a.0.total_cmp(&b.0));
    let advice =
        |(_, camps): (f64, [usize; 2])| UplinkAdvice { camps, wait: demand.wait(&traffic.with_uplink(&camps)) };
    let mut best: Vec<_> = judged.into_iter().take(SUGGESTIONS).map(advice).collect();
    best.sort_by(|a, b| a.wait.p95_h.unwrap_or(f64::MAX).total_cmp(&b.wait.p95_h.unwrap_or(f64::MAX)));
    best
}

/// Each is the shelter that is farthest from those chosen before it.
fn spread_out_shelters(network: &Network) -> Vec<usize> {
    let shelters = network.camps.iter().enumerate().filter(|(_, camp)| camp.shelters > 0);
    let mut left: Vec<_> = shelters.filter_map(|(index, camp)| Some((index, camp.position?, f64::MAX))).collect();
    let mut chosen = Vec::new();
    while chosen.len() < UPLINK_SITES
        && let Some((camp, position, _)) = left.pop()
    {
        chosen.push(camp);
        for (_, other, nearest) in &mut left {
            *nearest = nearest.min(position.km_to(*other));
        }
        left.sort_by(|a, b| a.2.total_cmp(&b.2));
    }
    chosen
}
