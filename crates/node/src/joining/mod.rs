//! A volunteer's handheld joins the fleet at a shelter, with a code that the shelter showed it.
//!
//! The handheld broadcasts a knock, and shelters that have given out codes answer. It connects to each on the port
//! that links use, and names its code by a hash. The shelter that knows the code shakes hands by Noise, with the
//! code as the shared secret, and trades a certificate and the fleet's papers for the handheld's public keys.

mod code;
mod reception;
mod talk;
mod volunteer;

use serde::{Deserialize, Serialize};

pub use self::code::Code;
pub use self::reception::{Invitation, InviteError, Reception};
pub use self::volunteer::{JoinError, join};

/// The first byte of a connection that is for joining. Links start with their wire version, which is far below it.
pub const GREETING: u8 = 0xe1;
pub const KNOCK: &[u8] = b"floodline join 1?";
/// No longer than the knock, so that it is no use for amplifying an attack.
pub const ANSWER: &[u8] = b"floodline join 1!";

/// What a shelter makes of a code.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Verdict {
    Open,
    Unknown,
    Expired,
    Used,
}
