use floodline_api::Coordinates;
use rand::Rng;

use super::*;

fn camp(number: usize, east: f64, north: f64) -> Camp {
    Camp { name: format!("c{number}"), position: Some(Coordinates::from_km(east, north)), writes: 1.0, shelters: 1 }
}

fn shuttle(camps: [usize; 2], gap_h: f64) -> Vec<Pass> {
    (0..12_u8)
        .map(|pass| Pass { camp: camps[usize::from(pass) % 2], hours_ago: f64::from(12 - pass) * gap_h })
        .collect()
}

/// Camps 10 km apart, with a slow shuttle between each pair of neighbours.
fn chain(camps: usize) -> Network {
    Network {
        camps: (0..camps).map(|number| camp(number, 10.0 * number as f64, 0.0)).collect(),
        trails: (1..camps).map(|camp| shuttle([camp - 1, camp], 12.0)).collect(),
        ..Network::default()
    }
}

fn visits(plan: &Plan, camp: usize) -> bool {
    plan.schedule.routes.iter().any(|route| route.stops.iter().any(|stop| stop.camp == camp))
}

#[test]
fn the_forecast_for_one_shuttle_is_what_arithmetic_gives() {
    // News waits for 0 to 10 hours, and then rides for 5.
    let mut traffic = Traffic::none(HORIZON_H);
    traffic.add_vehicle((0..).map(|call| (5.0 * call as f64, call % 2)));
    let wait = Demand::new(&chain(2)).wait(&traffic);
    assert!((wait.p50_h.unwrap() - 10.0).abs() < 0.15 && (wait.p95_h.unwrap() - 14.5).abs() < 0.15, "{wait:?}");
}

#[test]
fn every_plan_keeps_to_its_vehicles_speed_range_and_budget() {
    for seed in 0..25 {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let mut network = chain(rng.gen_range(4..10));
        for (number, it) in network.camps.iter_mut().enumerate().skip(3) {
            *it = Camp {
                shelters: rng.gen_range(0..2),
                ..camp(number, rng.gen_range(0.0..70.0), rng.gen_range(0.0..40.0))
            };
        }
        network.trails.retain(|_| rng.gen_bool(0.7));
        let spare = Spare {
            vehicles: rng.gen_range(1..5),
            km_per_day: 10_f64.powf(rng.gen_range(0.0..3.5)),
            speed_kmh: rng.gen_range(5.0..80.0),
            range_km: rng.gen_range(12.0..60.0),
            unreachable: vec!["c0".into()],
            ..Spare::default()
        };
        let plan = plan(&network, &spare).unwrap();
        assert!(!visits(&plan, 0) && plan.schedule.itineraries().count() <= spare.vehicles as usize, "seed {seed}");
        assert!(plan.schedule.km_per_day() <= spare.km_per_day + 1e-6, "seed {seed}");
        for itinerary in plan.schedule.itineraries() {
            let mut range_left = 0.0;
            for leg in Vec::from_iter(itinerary.take(100)).windows(2) {
                let [from, to] = [leg[0], leg[1]].map(|stop| network.camps[stop.camp].position.unwrap());
                let minutes = spare.stop_minutes + if leg[0].refuel { spare.refuel_minutes } else { 0.0 };
                range_left = if leg[0].refuel { spare.range_km } else { range_left } - from.km_to(to);
                assert!(range_left >= 0.0, "seed {seed}");
                assert!(leg[1].hour - leg[0].hour >= minutes / 60.0 + from.km_to(to) / spare.speed_kmh, "seed {seed}");
            }
        }
    }
}

#[test]
fn a_ferry_cuts_the_wait_and_more_kilometres_cut_it_further() {
    let planned = plan(&chain(6), &Spare::default()).unwrap();
    assert!(planned.after.p95_h.unwrap() < planned.before.p95_h.unwrap() / 4.0, "{planned:?}");
    assert_eq!(planned.curve.len(), 6);
    assert!(planned.curve.is_sorted_by(|a, b| a.wait.p95_h > b.wait.p95_h), "{:?}", planned.curve);
    assert_eq!(plan(&chain(6), &Spare::default()).unwrap(), planned, "an export must match the plan that was shown");
}

#[test]
fn a_small_far_camp_is_skipped_only_if_something_else_serves_it() {
    let mut network = chain(5);
    network.camps.push(Camp { writes: 0.01, shelters: 0, ..camp(5, 20.0, 35.0) });
    assert!(visits(&plan(&network, &Spare::default()).unwrap(), 5));
    network.trails.push(shuttle([2, 5], 12.0));
    assert!(!visits(&plan(&network, &Spare::default()).unwrap(), 5));
}

#[test]
fn a_laptop_is_advised_for_the_remote_camp_and_an_uplink_across_the_valley() {
    let mut network = chain(8);
    (network.camps[3].shelters, network.camps[6].shelters, network.camps[7].shelters) = (0, 0, 0);
    let planned = plan(&network, &Spare::default()).unwrap();
    assert_eq!(Vec::from_iter(planned.laptops.iter().map(|it| it.camp)), [7, 6, 3]);
    let UplinkAdvice { camps: [a, b], wait } = planned.uplinks[0];
    assert!(b - a >= 4 && wait.p95_h < planned.before.p95_h, "{planned:?}");

    network.uplinks.push((a, b));
    assert_eq!(plan(&network, &Spare::default()).unwrap().before, wait);
}

#[test]
fn what_cannot_be_planned_is_refused() {
    let refusal = |network: &Network, spare| plan(network, &spare).unwrap_err();
    let (mut network, spare) = (chain(2), Spare::default);
    assert!(matches!(refusal(&network, Spare { km_per_day: f64::NAN, ..spare() }), PlanError::OutOfRange { .. }));
    assert!(matches!(refusal(&network, Spare { vehicles: 0, ..spare() }), PlanError::OutOfRange { .. }));
    assert_eq!(refusal(&network, Spare { range_km: 9.0, ..spare() }), PlanError::RangeTooShort);
    assert_eq!(
        refusal(&network, Spare { unreachable: vec!["x".into()], ..spare() }),
        PlanError::UnknownCamp("x".into())
    );
    network.camps[0].position = None;
    assert_eq!(refusal(&network, spare()), PlanError::TooFewPositions);
}

#[test]
fn camps_at_one_spot_with_no_traffic_still_get_a_plan() {
    let network = Network { camps: (0..4).map(|number| camp(number, 1.0, 1.0)).collect(), ..Network::default() };
    let planned = plan(&network, &Spare { vehicles: 3, ..Spare::default() }).unwrap();
    assert!(planned.before.p50_h.is_none() && planned.after.p95_h.unwrap() < 2.0, "{planned:?}");
}

#[test]
fn a_camps_name_stays_text_in_the_exports() {
    let mut network = chain(2);
    network.camps[0] = Camp { name: "=A1<b>".into(), ..camp(0, -5.0, -5.0) };
    let schedule = plan(&network, &Spare::default()).unwrap().schedule;
    let csv = export::timetable_csv(&network, &schedule, jiff::Timestamp::UNIX_EPOCH);
    assert!(csv.contains("\"'=A1<b>\"") && csv.contains(",-0.044966,-0.044966\r\n"), "{csv}");
    assert!(csv.contains("\"1970-01-01T00:00:00Z\"") && csv.contains("1970-01-07T"), "{csv}");
    let gpx = export::routes_gpx(&network, &schedule);
    assert!(gpx.contains("<name>=A1&lt;b&gt;</name>") && gpx.matches("<rtept").count() == 3, "{gpx}");
}

#[test]
fn a_camp_on_the_antimeridian_has_a_longitude_that_gpx_allows() {
    let mut network = chain(2);
    for (camp, longitude) in network.camps.iter_mut().zip([179.95, 180.0]) {
        camp.position.as_mut().unwrap().longitude = longitude;
    }
    let gpx = export::routes_gpx(&network, &plan(&network, &Spare::default()).unwrap().schedule);
    assert!(gpx.contains("lon=\"-180.000000\"") && gpx.contains("lon=\"179.950000\""), "{gpx}");
}
