//! Line drawings, by name. Each section has one under its own.

use maud::{Markup, html};

pub fn icon(name: &str) -> Markup {
    let path = match name {
        "find" => "M17 10.5a6.5 6.5 0 1 1-13 0 6.5 6.5 0 0 1 13 0M15.5 15.5 21 21",
        "waiting" => "M4 17h16l-2-3v-4a6 6 0 0 0-12 0v4zM10 21h4",
        "report" => "M13 8a4 4 0 1 1-8 0 4 4 0 0 1 8 0M2 21a7 6 0 0 1 14 0M19.5 8v6M16.5 11h6",
        "sighting" => "M2 12q10-14 20 0-10 14-20 0M14.5 12a2.5 2.5 0 1 1-5 0 2.5 2.5 0 0 1 5 0",
        "rosters" => "M3 5v15M3 16h18v4M21 16v-3a3 3 0 0 0-3-3h-7v6M7 12v.1",
        "supplies" => "M4 7.5 12 3l8 4.5v9L12 21l-8-4.5zM4 7.5l8 4.5 8-4.5M12 12v9",
        "missing" => "M9 6h12M9 12h12M9 18h12M4 6v.1M4 12v.1M4 18v.1",
        "messages" => "M4 5h16v11H10l-4 4v-4H4z",
        "tray" => "M3 13l3-8h12l3 8v6H3zM3 13h5l1.5 3h5l1.5-3h5",
        "devices" => "M11 16H4V5h15v2M2 19h9M15 10h7v11h-7z",
        "erasures" => "M4 7h16M9 7V4h6v3M6 7l1 13h10l1-13",
        "history" => "M21 12a9 9 0 1 1-18 0 9 9 0 0 1 18 0M12 7v5l3 3",
        "overview" => "M3 6l6-2 6 2 6-2v14l-6 2-6-2-6 2zM9 4v14M15 6v14",
        "sent" => "m2 13 5 5L17 6M13 17l1 1 8-10",
        "exchange" => "M4 8h15l-4-4M20 16H5l4 4",
        "status" => "M2 12h5l3-8 4 16 3-8h5",
        "staff" => "M4 4h16v16H4zM14 10a2 2 0 1 1-4 0 2 2 0 0 1 4 0M8 17a4 2 0 0 1 8 0",
        "more" => "M4 6h16M4 12h16M4 18h16",
        "lock" | "password" => "M5 11h14v10H5zM8 11V7a4 4 0 0 1 8 0v4",
        "print" => "M7 8V3h10v5M7 17H3V8h18v9h-4M7 13h10v8H7z",
        "edit" => "m4 20 1-5L16 4l4 4L9 19zM13 7l4 4",
        "warning" => "M12 3 2 20h20zM12 10v4M12 17v.1",
        "download" => "M12 3v12l-5-5M12 15l5-5M4 20h16",
        "cross" => "M6 6l12 12M18 6 6 18",
        "tick" => "m4 13 5 5L20 6",
        _ => unreachable!("there is no icon called {name}"),
    };
    html! { svg.icon viewBox="0 0 24 24" aria-hidden="true" { path d=(path) {} } }
}
