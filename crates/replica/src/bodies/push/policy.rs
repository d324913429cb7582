//! Which carriers are offered a pushed body, and which bodies go first.

use std::str::FromStr;

use serde::{Deserialize, Serialize};

use super::store::Label;

/// How a body that is sent ahead to a waiting camp chooses its carriers.
///
/// Devices in the field always use the default. Choose another, with the simulator's `--push`, only to compare it with
/// that. journal/pushing-bodies.md has the figures.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PushPolicy {
    /// Any carrier whose expected delay is less than this many hours worse than the best carrier's so far. Each
    /// hand-over takes an hour off that slack, so a body that has spread widely stops spreading.
    Delay { slack: u8 },
    /// The same rule on PRoPHETv2's delivery predictability. With no slack this is delegation forwarding, which moves
    /// the fewest bytes. It is off because families wait longer.
    Prophet { slack: u8 },
    /// Binary spray and wait. It needs no scores, and is off because families wait longer for the same bytes.
    Spray { copies: u8 },
    /// Each carrier with this chance. It needs no scores, and is off for the same reason.
    Random { percent: u8 },
    /// Every carrier, the least copied body first. It is the quickest while passes have room for all, and is off because they do not.
    Flood,
    /// Nothing is sent until it is asked for. That saves every pushed byte, and is off because it doubles a family's wait.
    Off,
}

impl Default for PushPolicy {
    fn default() -> Self {
        Self::Delay { slack: 30 }
    }
}

impl FromStr for PushPolicy {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match (text, text.split_once(':').map(|(name, number)| (name, number.parse()))) {
            ("flood", _) => Ok(Self::Flood),
            ("off", _) => Ok(Self::Off),
            (_, Some(("delay", Ok(slack)))) => Ok(Self::Delay { slack }),
            (_, Some(("prophet", Ok(slack)))) => Ok(Self::Prophet { slack }),
            (_, Some(("spray", Ok(copies @ 1..)))) => Ok(Self::Spray { copies }),
            (_, Some(("random", Ok(percent @ ..=100)))) => Ok(Self::Random { percent }),
            _ => Err(
                "use delay:HOURS, prophet:HOURS, spray:COPIES, random:PERCENT, flood or off, with a number below 256",
            ),
        }
    }
}

/// One label, and the carrier that might take it.
pub(super) struct Choice {
    pub label: Label,
    /// The expected hours to the label's camp, from this device and from the carrier.
    pub own_delay: u8,
    pub peer_delay: u8,
    /// A random number below 100.
    pub draw: u8,
}

/// A match that is ten times less probable ranks as if its carrier were this many hours slower.
const HOURS_PER_TENFOLD_DOUBT: i16 = 6;
/// A body's first hand-overs are pressing whoever the carrier is, since scores say little about the first hops.
const PRESSING_HAND_OVERS: u8 = 2;
/// Without a score, this many are. That gives each policy about as many pressing copies.
const UNSCORED_PRESSING_HAND_OVERS: u8 = 4;
/// More than any cost, so that it decides a priority's sign.
const PRESSING: i16 = 4000;

impl PushPolicy {
    /// How much it is worth handing over, if it is to be offered at all. Anything above zero competes with bundles for
    /// the pass, and the rest takes only what bundles leave.
    pub(super) fn priority(self, choice: &Choice) -> Option<i16> {
        let Choice { label, own_delay, peer_delay, draw } = *choice;
        let (hand_overs, doubt) = (i16::from(label.hand_overs), i16::from(label.doubt) * HOURS_PER_TENFOLD_DOUBT);
        let penalty = hand_overs * 3 / 2 + doubt;
        let ranked = |is_pressing: bool, cost: i16| if is_pressing { PRESSING - cost } else { -PRESSING - cost };
        let unscored = ranked(label.hand_overs < UNSCORED_PRESSING_HAND_OVERS, penalty);
        match self {
            Self::Delay { slack } | Self::Prophet { slack } => {
                let (best, theirs) = (i16::from(label.best_delay.min(own_delay)), i16::from(peer_delay));
                let gain = best - theirs - doubt;
                let is_pressing = gain > 0 || (label.hand_overs < PRESSING_HAND_OVERS && label.doubt == 0);
                // A near carrier comes first, and more so for a body that has had no near one yet.
                let cost = theirs - best * 3 / 5 + penalty;
                (is_pressing || gain + i16::from(slack) > hand_overs).then(|| ranked(is_pressing, cost))
            }
            Self::Spray { .. } => (label.copies > 1).then_some(unscored),
            Self::Random { percent } => (draw < percent || label.hand_overs < PRESSING_HAND_OVERS).then_some(unscored),
            Self::Flood => Some(unscored),
            Self::Off => None,
        }
    }

    /// The copies that a new label may be split into. Only spraying counts them.
    pub(super) fn copies(self) -> u8 {
        if let Self::Spray { copies } = self { copies } else { 0 }
    }
}
