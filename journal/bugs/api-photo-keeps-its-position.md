# A photo that came by the API kept the camera's position

Status: fixed

**How it showed.** It was a documented limit.

**Cause.** Only the desk's form removed metadata, by decoding and shrinking the picture.

**Options.** Decoding and encoding again would change the pixels, and needs too much of a phone's memory. A first attempt walked a JPEG's segments by hand. The crate `img-parts` does that, and reads PNG and WebP too.

**Fix.** Every write that comes by HTTP has its pictures cleaned in one place. One that cannot be parsed is refused if it has the signature of Exif or XMP data.

**Cost and limits.** Photos that are already stored keep their metadata.

**Test.** Those in `crates/node/src/http/photos.rs`, and `a_photo_is_stored_without_its_position` in `crates/cli/tests/cli/photos.rs`.
