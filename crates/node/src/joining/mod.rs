//! A volunteer's handheld joins the fleet at a shelter, with a code that the shelter showed it.
//!
//! The handheld broadcasts a knock, and shelters that have given out codes answer. It connects to each on the port
//! that links use, and names its code by a hash. The shelter that knows the code shakes hands by Noise, with the
//! code as the shared secret, and trades a certificate and the fleet's papers for the handheld's public keys.
//!
//! A volunteer whose own shelter has been revoked joins again in the same way. It shows the certificate that it has,
//! and the shelter readmits it with its number and all that it holds.

mod code;
mod reception;
mod talk;
mod volunteer;

use floodline_fleet::{Certificate, Signature, Volunteer};
use serde::{Deserialize, Serialize};

pub use self::code::Code;
pub use self::reception::{Invitation, InviteError, OpenInvitation, Reception, enrolled_here};
pub use self::volunteer::{JoinError, join, rejoin};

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
    NameTaken,
    /// The handheld itself has been revoked, and not only the shelter that enrolled it.
    Revoked,
    /// The handheld's certificate is of another fleet.
    Foreign,
    /// The shelter could not store the admission.
    NotSaved,
}

/// The purpose of the signature, on a code's name, with which a returning handheld proves that a certificate is its own.
const RETURNING: &str = "returning";

#[derive(Serialize, Deserialize)]
enum Application {
    New(Volunteer),
    Returning(Box<Certificate>, Signature),
}

#[cfg(test)]
mod golden {
    use super::*;

    #[test]
    fn the_messages_of_joining_keep_their_layouts() {
        floodline_golden::assert_layout::<Verdict>("joining-verdict");
        floodline_golden::assert_layout::<Application>("joining-application");
        floodline_golden::assert_layout::<(Certificate, floodline_fleet::Fleet)>("joining-papers");
    }
}
