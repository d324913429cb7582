//! What a peer can do wrong.

/// Why a peer's link is dropped.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Fault {
    #[error(
        "it speaks wire version {0}, from before release 0.3.0, which this device does not: upgrade the older of the two"
    )]
    Version(u8),
    #[error(
        "something other than Floodline answered, such as a sign-in page or a desk: check the address and the port"
    )]
    OtherProtocol,
    #[error("it is not of this fleet, or its bytes were damaged or replayed")]
    Stranger,
    #[error("it has been revoked")]
    Revoked,
    #[error("it sent something garbled")]
    Garbled,
    #[error("it sent something with a false signature or digest")]
    Forged,
    #[error("it sent something signed by a device that this one has not heard of yet")]
    UnknownSigner,
    #[error("it sent a segment that has a write before something that it depends on")]
    Disordered,
    #[error("it sent a write that release 0.3.0 signed with a repeated note: upgrade the device that made the write")]
    RepeatedNote,
    #[error("it sent something out of turn")]
    OutOfTurn,
    #[error("it is not keeping up, or is asking for too much")]
    Overloaded,
}

impl Fault {
    /// Whether an honest peer may have passed the item on. Dropping that peer would mend nothing: it would send the
    /// same item at every contact, and nothing else would ever cross.
    pub fn spoils_only_the_item(self) -> bool {
        matches!(self, Self::UnknownSigner | Self::Disordered | Self::RepeatedNote)
    }
}

impl From<floodline_record::Malformed> for Fault {
    fn from(_: floodline_record::Malformed) -> Self {
        Self::Garbled
    }
}
