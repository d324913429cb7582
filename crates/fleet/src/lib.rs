//! Who belongs to a fleet: certificates, keys and enrolment.

mod certificate;
mod enrolment;
mod keys;

pub use certificate::{CampId, Certificate, Claims, Role};
pub use enrolment::{Applicant, Authority, Enrolment, Fleet};
pub use keys::{PublicKey, SecretKey, Signature};
