//! Who belongs to a fleet: certificates, keys and enrolment.

mod certificate;
mod delegation;
mod districts;
mod enrolment;
mod headquarters;
mod keys;
mod lineage;
mod members;

pub use certificate::{CampId, Certificate, Claims, Role, UnknownRole, are_alike, is_good_name, letters};
pub use delegation::{Delegation, DelegationError, Volunteer};
pub use districts::{
    District, DistrictId, DistrictMap, MappedCamp, PUBLISHERS, Position, SignedMap, TooManyDistricts, edition_alias,
};
pub use enrolment::{Applicant, Authority, Enrolment, Fleet, is_drawn_from, later_camp_number};
pub use headquarters::Headquarters;
pub use keys::{PublicKey, SecretKey, Signature};
pub use lineage::Lineage;
pub use members::Members;
