//! Bodies: how they are packed and held, where they should go, and how one is sent for.

pub(crate) mod answers;
mod gaps;
mod hold;
mod offer_queue;
mod parcel;
pub(crate) mod push;
pub(crate) mod remains;
mod reuniting;
mod routing;
pub(crate) mod score;
mod sent_body;
mod unpacked;
mod wishes;

pub(crate) use self::answers::Answers;
pub(crate) use self::hold::{Hold, Manifest, Provenance};
pub(crate) use self::offer_queue::OfferQueue;
pub(crate) use self::parcel::Parcel;
pub(crate) use self::remains::is_light;
pub(crate) use self::routing::is_due_somewhere;
pub(crate) use self::wishes::{GIVE_UP_AFTER, Wishes};
