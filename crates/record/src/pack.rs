pub struct Malformed;
pub fn pack() {}
pub fn unpack() {}
