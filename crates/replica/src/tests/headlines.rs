//! A hit in a wide record comes with the fields that matter.

use floodline_api::Search;
use floodline_fleet::Role;
use serde_json::{Map, json};

use crate::testbed::Testbed;

#[test]
fn a_hit_has_the_rosters_own_fields_and_its_guests_however_wide_the_roster_is() {
    for columns in [1, 40] {
        let mut bed = Testbed::new(&[Role::Shelter]);
        for place in ["Gym", "Mill"] {
            let roster = bed.create(0, json!({"place": place, "expires": "2090-01-01T00:00:00Z"}));
            for guest in 0..20 {
                let mut set = Map::from_iter((0..columns).map(|it| (format!("of/{guest}/notes/{it}"), json!(it))));
                set.insert(format!("guest/{guest}"), json!({"name": "Mohammed Khan"}));
                bed.edit(0, roster, json!({ "set": set }));
            }
        }
        let (desk, search) = (&bed.devices[0], Search { name: "Mohammed Khan".into(), limit: 50, ..Search::default() });
        let matches = desk.log.index().search(&*desk.cx.disk, &desk.log, &search).0;
        assert_eq!(matches.len(), 40);
        for found in matches {
            let (fields, own) = (found.copy.unwrap().fields, format!("{}/", found.field.replace("guest", "of")));
            let others: Vec<_> = fields.keys().map(|it| &**it).filter(|it| !it.starts_with(&own)).collect();
            assert_eq!((others, fields.len()), (vec!["expires", &found.field, "place"], columns + 3));
        }
    }
}
