# A photo inside a list or an object kept its position

Status: fixed

**How it showed.** An independent tester, a model, sent a JPEG inside a guest's value, inside a list, and as `application/octet-stream`. Each was stored with its Exif data.

**Cause.** Only a field's own text was looked at, and only if it began `data:image/`.

**Fix.** Every text at any depth is looked at, and any `data:` URL in base64 is judged by its bytes.

**Cost.** A file of any type that holds Exif or XMP data and is no JPEG, PNG or WebP, such as some PDFs, is now refused.

**Test.** `a_picture_is_cleaned_at_any_depth_and_under_any_media_type` in `crates/node/src/http/photos.rs`.
