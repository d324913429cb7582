//! `floodline status`.

use std::cmp::Reverse;

use anyhow::Result;
use floodline_api::{CampNews, Contact, FailedLink, Fork, LinkFailure, Neighbour, Protection, Reply, Request, Status};

use crate::connection::{Connection, unexpected};
use crate::output::{Output, count, size, span, table};

/// A hub may have two hundred.
const MAX_NEIGHBOURS_SHOWN: usize = 12;

pub fn run(device: &mut Connection, output: Output) -> Result<()> {
    let Reply::Status(status) = device.ask(Request::Status)? else { return unexpected() };
    if status.duty == "locked" {
        let why = floodline_node::FolderError::Locked(status.protection.unwrap_or(Protection::Password));
        let trouble = status.key_trouble.as_deref().unwrap_or_default();
        return output.show(&status, || format!("Device {}, a {}: {why}.\n{trouble}", status.device, status.role));
    }
    let sections = [
        identity,
        upgrade,
        protection,
        time,
        shared_numbers,
        forks,
        writes,
        fetches,
        neighbours,
        failed_links,
        contacts,
        news,
        disk,
    ];
    output.show(&status, || {
        sections
            .map(|section| section(&status))
            .into_iter()
            .filter(|text| !text.is_empty())
            .collect::<Vec<_>>()
            .join("\n")
    })
}

fn identity(status: &Status) -> String {
    let Status { name, device, role, .. } = status;
    let camp = status.camp.as_ref().map(|camp| format!(" of {camp}")).unwrap_or_default();
    let duty = match status.duty.as_str() {
        "hub" => "It is its camp's hub.",
        "keeper" => "It is linked to its camp's hub, and keeps copies for the camp.",
        "member" => "It is linked to its camp's hub.",
        "read_only" => "Its DISK IS FULL, so it only answers reads: free some space, or raise its `capacity`.",
        "searching" => "It is looking for a hub.",
        _ => "It carries between camps.",
    };
    let behind = match (status.catching_up, status.has_shown_lost) {
        _ if status.rolled_back && status.duty == "read_only" => {
            " It is CATCHING UP after a repair, and cannot until it has room: or see `floodline carry-on --help`."
        }
        _ if status.rolled_back => {
            " It is CATCHING UP after a repair or a restore: bring it to its camp or a vehicle, or see `floodline carry-on --help`."
        }
        (true, _) => " It is CATCHING UP with what it knew before.",
        (_, true) => {
            " It shows ONLY ITS OWN RECORDS, since others that it showed are lost: see `floodline carry-on --help`."
        }
        _ => "",
    };
    let cut_off = status.turned_away_by.as_ref().map(|peer| {
        format!(
            "\nIt is CUT OFF: {peer} says that it, or the shelter that enrolled it, has been revoked. Its writes reach no \
             shelter, so keep it safe, and ask the staff of a shelter to readmit it."
        )
    });
    let lost = match status.declared_lost {
        true => {
            "\nIt was DECLARED LOST. Its writes are still taken, but the copies that it holds do not count. \
                 Ask the coordinator to run `floodline reinstate`."
        }
        false => "",
    };
    format!("{name} (device {device}), a {role}{camp}. {duty}{behind}{lost}{}\n", cut_off.unwrap_or_default())
}

fn upgrade(status: &Status) -> String {
    let Some(needed) = status.needs_upgrade else { return String::new() };
    let kiosk = match needed.may_lack_marks {
        true => " That may be a mark of \"do not disclose\" or an erasure, so it shows the public nobody until then.",
        false => "",
    };
    format!(
        "It NEEDS AN UPGRADE from wire version {} to {}. It carries something from a later release that it cannot read.{kiosk}\n",
        status.wire_version, needed.wire_version
    )
}

fn protection(status: &Status) -> String {
    let trouble = status.key_trouble.as_ref().map(|trouble| format!("{trouble}\n")).unwrap_or_default();
    let state = match status.protection {
        Some(Protection::Unprotected) => {
            "It is UNPROTECTED: whoever has its data folder can read it. Give it a password with `floodline protect NAME`.\n"
        }
        Some(Protection::Keystore) => "This computer's keystore protects its data folder.\n",
        Some(Protection::Password) => "A password protects its data folder, and is needed at each start.\n",
        Some(Protection::Revoked) => {
            "It is REVOKED, and so locked. Nothing on it is lost: the coordinator can restore it with `floodline reinstate`.\n"
        }
        None => "",
    };
    format!("{state}{trouble}")
}

fn time(status: &Status) -> String {
    let time = status.time;
    let utc = |seconds| jiff::Timestamp::from_second(seconds).unwrap_or_default().strftime("%F %R UTC");
    let [clock, best, earliest, latest] = [time.clock, time.best, time.earliest, time.latest].map(utc);
    if time.is_in_doubt() {
        format!(
            "The TIME IS IN DOUBT: this device's clock says {clock}, and its peers and its own past allow {earliest} to \
             {latest}. Whoever may be a child, or may have expired, is kept from the public. Check this clock and those in range.\n"
        )
    } else if time.best != time.clock {
        format!(
            "Its CLOCK IS WRONG: it says {clock}, and its peers say {best}. The desk goes by theirs. Set the clock.\n"
        )
    } else {
        String::new()
    }
}

fn fetches(status: &Status) -> String {
    let line = |record| {
        format!("no device has answered the fetch of {record}: its text may be lost. Fetch it again to go on asking\n")
    };
    let search = |name| format!("no shelter has answered the search for {name:?}. Send it out again to go on asking\n");
    status.unanswered_fetches.iter().map(line).chain(status.unanswered_searches.iter().map(search)).collect()
}

fn shared_numbers(status: &Status) -> String {
    let line = |(number, names)| {
        format!("TWO DEVICES HAVE NUMBER {number}: {names}. Once their writes are custodied, enrol both afresh.\n")
    };
    status.shared_numbers.iter().map(line).collect()
}

fn forks(status: &Status) -> String {
    let lines = |Fork { device, name, records }: &Fork| {
        let records: String = records.iter().map(|record| format!("  {record}\n")).collect();
        format!(
            "{name} (device {device}) HAS SIGNED TWO HISTORIES, and both are kept. \
             Revoke it, choose between the values of these records, and compare their counts at each shelter.\n{records}"
        )
    };
    status.forks.iter().map(lines).collect()
}

fn writes(status: &Status) -> String {
    let oldest = status.oldest_uncustodied_s.map(|age| format!(", the oldest for {}", span(age))).unwrap_or_default();
    let refused = format!("{} of its own, {} of others'", status.refused_writes, status.refused_carries);
    let mut rows = vec![
        ["not yet custodied".into(), format!("{}{oldest}", status.uncustodied)],
        ["not yet lasting".into(), status.not_lasting.to_string()],
        ["refused for lack of room".into(), refused],
    ];
    if status.only_here > 0 {
        let advice = format!("{}: no neighbour has taken a copy, so keep this device safe", status.only_here);
        rows.push(["ONLY ON THIS DISK".into(), advice]);
    }
    if status.stranded > 0 {
        rows.push(["STRANDED by disk damage".into(), format!("{}: see `floodline stranded`", status.stranded)]);
    }
    if status.lost_writes > 0 {
        rows.push([
            "LOST to disk damage".into(),
            format!("{} or more: check, and enter them again", status.lost_writes),
        ]);
    }
    if status.may_have_lost_more {
        rows.push(["PERHAPS LOST to disk damage".into(), "the last ones before its repair: check them".into()]);
    }
    if let Some(held) = &status.held_back {
        let awaited = held.waits_for.join(", ");
        rows.push(["HELD BACK".into(), format!("{}, for news from {awaited}: see `floodline held-back`", held.writes)]);
    }
    titled("Writes", table(rows))
}

fn neighbours(status: &Status) -> String {
    if status.neighbours.is_empty() {
        return if status.failed_links.is_empty() { "Nobody is in range.\n" } else { "Nobody is linked.\n" }.into();
    }
    let row = |neighbour: &Neighbour| {
        let left = match (neighbour.backlog_bytes, neighbour.seconds_to_finish()) {
            (0, _) => "up to date".into(),
            (bytes, Some(seconds)) => format!("{} left: stay {} more", size(bytes), span(seconds)),
            (bytes, None) => format!("{} left", size(bytes)),
        };
        [neighbour.name.clone(), neighbour.role.clone(), format!("for {}", span(neighbour.open_s)), left]
    };
    let mut busiest: Vec<_> = status.neighbours.iter().collect();
    busiest.sort_by_key(|neighbour| (neighbour.role == "handheld", Reverse(neighbour.backlog_bytes)));
    let mut text = format!("In range: {}\n", count(busiest.len() as u64, "device"));
    text += &table(busiest.iter().copied().take(MAX_NEIGHBOURS_SHOWN).map(row));
    if busiest.len() > MAX_NEIGHBOURS_SHOWN {
        text += "  (--json lists them all)\n";
    }
    text
}

fn failed_links(status: &Status) -> String {
    let line = |FailedLink { peer, cause, detail }: &FailedLink| {
        let advice = match cause {
            LinkFailure::NoInterface => {
                "no such network interface is up, so nothing is announced. Correct `interfaces` in floodline.toml"
            }
            LinkFailure::NoNetwork => "it is on no local network, so it cannot find others. Join the camp's Wi-Fi",
            LinkFailure::NoBroadcast => {
                "the system does not let it broadcast, so others cannot find it. Check any firewall or VPN"
            }
            LinkFailure::UnknownHost => "that name cannot be resolved. Check `peers` in floodline.toml",
            LinkFailure::NoRoute => "nothing can be sent there. Check this device's network",
            LinkFailure::NoAnswer => {
                "nothing answers there. Check that a device of this fleet is running at that address, and that UDP gets through"
            }
            LinkFailure::NoConnection => {
                "it is heard, but does not answer a connection. Check that it has not hung, and that TCP gets through to its port"
            }
            LinkFailure::Refused => "it answers, and then hangs up. Its own log says why",
            LinkFailure::Dropped => "this device hangs up on it",
            LinkFailure::ThinLinkDown => {
                "this thin link is down. Check its radio, the shelter at its other end, and `thin_links` in floodline.toml"
            }
            LinkFailure::OtherVersion => {
                "it runs a release that is too old to link to. Upgrade it. Until then, fill a drive there, and take that in here"
            }
        };
        let detail = detail.as_ref().map(|detail| format!(" ({detail})")).unwrap_or_default();
        let unnamed = if cause.is_local() { "this device" } else { "a device in range" };
        format!("  {}: {advice}{detail}.\n", peer.as_deref().unwrap_or(unnamed))
    };
    titled("LINKS THAT CANNOT BE MADE", status.failed_links.iter().map(line).collect())
}

fn contacts(status: &Status) -> String {
    let row = |contact: &Contact| {
        let outcome = if contact.finished { "finished" } else { "cut short" };
        let when = format!("{} ago", span(contact.ended_s_ago));
        [contact.name.clone(), when, format!("{} in {}", size(contact.bytes), span(contact.lasted_s)), outcome.into()]
    };
    titled("Recent contacts", table(status.recent_contacts.iter().map(row)))
}

fn news(status: &Status) -> String {
    let mut camps: Vec<_> = status.news.iter().collect();
    camps.sort_by_key(|news| Reverse(news.age_s.unwrap_or(u64::MAX)));
    let heard = |news: &CampNews| match news.age_s.zip(news.device.as_ref()) {
        Some((age, device)) => format!("{} ago, from {device}", span(age)),
        None => "never".into(),
    };
    let title = if status.duty == "carrier" {
        "Last heard from, with those that most need a visit first"
    } else {
        "Last heard from"
    };
    titled(title, table(camps.iter().map(|news| [news.camp.clone(), heard(news)])))
}

fn disk(status: &Status) -> String {
    let mut purposes: Vec<_> = status.disk.iter().filter(|(_, bytes)| **bytes > 0).collect();
    purposes.sort_by_key(|(_, bytes)| Reverse(**bytes));
    let title = format!("Disk: {} free of {}\n", size(status.room_bytes), size(status.capacity_bytes));
    title + &table(purposes.into_iter().map(|(purpose, bytes)| [purpose.clone(), size(*bytes)]))
}

fn titled(title: &str, rows: String) -> String {
    if rows.is_empty() { rows } else { format!("{title}\n{rows}") }
}
