//! The devices of one camp: finding each other, electing a hub, and sealing the camp's log.

pub(crate) mod beacon;
pub(crate) mod discovery;
pub(crate) mod election;
pub(crate) mod join_queue;
pub(crate) mod repeater;
pub(crate) mod sealer;
pub(crate) mod sealing;
