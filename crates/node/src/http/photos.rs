//! Removing the metadata from photos that clients send.
//!
//! A camera records where and when it took a picture, and a record is copied to many devices and never erased. The
//! picture is not decoded, so its pixels stay exactly as they were sent.

use axum::http::StatusCode;
use base64::Engine;
use base64::engine::{DecodePaddingMode, GeneralPurpose, GeneralPurposeConfig};
use floodline_api::Request;
use image::metadata::Orientation;
use img_parts::jpeg::markers::{APP0, APP2, APP14, APP15, COM, EOI, P};
use img_parts::jpeg::{Jpeg, JpegSegment};
use img_parts::webp::CHUNK_XMP;
use img_parts::{Bytes, DynImage, ImageEXIF};
use serde_json::Value;

use super::reply::Problem;

const BASE64: GeneralPurpose = GeneralPurpose::new(
    &base64::alphabet::STANDARD,
    GeneralPurposeConfig::new().with_decode_padding_mode(DecodePaddingMode::Indifferent),
);
/// The application segments that a JPEG's decoder needs for the right colours, and how their contents begin.
const COLOUR_SEGMENTS: [(u8, &[u8]); 3] = [(APP0, b"JFIF\0"), (APP2, b"ICC_PROFILE\0"), (APP14, b"Adobe")];
/// The chunks of a PNG that hold text, a time or Exif data.
const PNG_METADATA: [&[u8; 4]; 5] = [b"tEXt", b"zTXt", b"iTXt", b"tIME", b"eXIf"];
/// One of these is in any file that has Exif or XMP data, such as a HEIC.
const SIGNS_OF_METADATA: [&[u8]; 5] = [b"Exif\0", b"eXIf", b"ns.adobe.com/xap", b"II*\0\x08\0\0\0", b"MM\0*\0\0\0\x08"];

/// Cleans each picture that a write has as a `data:` URL. It refuses one that has metadata which it cannot remove.
pub fn remove_metadata(request: &mut Request) -> Result<(), Problem> {
    let fields = match request {
        Request::Create(create) => &mut create.fields,
        Request::Edit(_, edit) => &mut edit.set,
        _ => return Ok(()),
    };
    for (field, value) in fields {
        clean(value).ok_or_else(|| {
            let advice = "has metadata that may give the camera's position. Send a whole JPEG, PNG or WebP";
            Problem::new(StatusCode::BAD_REQUEST, "invalid", format!("the picture in `{field}` {advice}"))
        })?;
    }
    Ok(())
}

/// Cleans the pictures at any depth of a value. Returns `None` if one of them cannot be cleaned.
fn clean(value: &mut Value) -> Option<()> {
    match value {
        Value::Array(items) => items.iter_mut().try_for_each(clean),
        Value::Object(parts) => parts.values_mut().try_for_each(clean),
        Value::String(url) => {
            if let Some((header, sent)) = picture_in(url) {
                let cleaned = without_metadata(sent.clone())?;
                if cleaned != sent {
                    *url = format!("{header},{}", BASE64.encode(cleaned));
                }
            }
            Some(())
        }
        _ => Some(()),
    }
}

/// What comes before the comma in a `data:` URL, and its file. A client may give a picture any media type.
fn picture_in(url: &str) -> Option<(&str, Bytes)> {
    url.get(..5).filter(|scheme| scheme.eq_ignore_ascii_case("data:"))?;
    let (header, text) = url.split_once(',').filter(|(header, _)| header.to_ascii_lowercase().ends_with(";base64"))?;
    // The `base64` command wraps its lines.
    Some((header, BASE64.decode(String::from_iter(text.split_ascii_whitespace())).ok()?.into()))
}

/// Keeps the picture, its colour space and its orientation. Returns `None` if the file has metadata and cannot be parsed.
fn without_metadata(file: Bytes) -> Option<Bytes> {
    let Ok(Some(mut picture)) = DynImage::from_bytes(file.clone()) else {
        let has = |sign: &&[u8]| file.windows(sign.len()).any(|bytes| bytes == *sign);
        return (!SIGNS_OF_METADATA.iter().any(has)).then_some(file);
    };
    let orientation = picture.exif().and_then(|exif| Orientation::from_exif_chunk(&exif));
    match &mut picture {
        DynImage::Jpeg(jpeg) => strip_jpeg(jpeg),
        DynImage::Png(png) => png.chunks_mut().retain(|chunk| !PNG_METADATA.contains(&&chunk.kind())),
        DynImage::WebP(webp) => webp.remove_chunks_by_id(CHUNK_XMP),
    }
    picture.set_exif(orientation.filter(|&it| it != Orientation::NoTransforms).map(exif_of));
    Some(picture.encoder().bytes())
}

fn strip_jpeg(jpeg: &mut Jpeg) {
    let is_metadata = |segment: &JpegSegment| {
        let (marker, contents) = (segment.marker(), segment.contents());
        matches!(marker, APP0..=APP15 | COM)
            && !COLOUR_SEGMENTS.iter().any(|&(needed, start)| marker == needed && contents.starts_with(start))
    };
    jpeg.segments_mut().retain(|segment| !is_metadata(segment));
    // Phones append further pictures and videos, which have positions of their own. The parser leaves those in the scan.
    if let Some(scan) = jpeg.segments_mut().last_mut().filter(|it| it.has_entropy()) {
        let rest = scan.clone().encoder().bytes().slice(scan.len()..);
        let end = rest.windows(2).position(|bytes| bytes == [P, EOI]).map_or(rest.len(), |at| at + 2);
        *scan = JpegSegment::new_with_entropy(scan.marker(), scan.contents().clone(), rest.slice(..end));
    }
}

/// Exif data that says only which way up the picture is.
fn exif_of(orientation: Orientation) -> Bytes {
    let big_endian_header = b"MM\0\x2a\0\0\0\x08";
    let (one_entry, no_next_directory) = ([0, 1], [0; 4]);
    // Tag 0x0112, of one 16-bit number.
    let entry = [0x01, 0x12, 0, 3, 0, 0, 0, 1, 0, orientation.to_exif(), 0, 0];
    [&big_endian_header[..], &one_entry, &entry, &no_next_directory].concat().into()
}

#[cfg(test)]
mod tests {
    use std::io::Cursor;

    use image::codecs::jpeg::{JpegDecoder, JpegEncoder};
    use image::{ExtendedColorType, ImageDecoder};
    use img_parts::jpeg::markers::APP1;
    use img_parts::png::PngChunk;

    use super::*;

    const POSITION: &[u8] = b"GPS 9.93N 76.26E";

    fn plain() -> Bytes {
        let (mut pixels, mut jpeg) = (vec![0; 64 * 48 * 3], Vec::new());
        blake3::Hasher::new().finalize_xof().fill(&mut pixels);
        JpegEncoder::new(&mut jpeg).encode(&pixels, 64, 48, ExtendedColorType::Rgb8).unwrap();
        jpeg.into()
    }

    fn from_a_camera(orientation: Orientation) -> Bytes {
        let segment = |marker, start: &[u8]| {
            JpegSegment::new_with_contents(marker, [start, POSITION].concat().into()).encoder().bytes()
        };
        let exif = segment(APP1, &[b"Exif\0\0", &exif_of(orientation)[..]].concat());
        let (xmp, plain) = (segment(APP1, b"http://ns.adobe.com/xap/1.0/\0"), plain());
        [&plain[..2], &exif, &xmp, &segment(COM, b""), &plain[2..], &plain[..2], &exif].concat().into()
    }

    fn has_position(file: &[u8]) -> bool {
        file.windows(3).any(|bytes| bytes == &POSITION[..3])
    }

    #[test]
    fn a_photo_loses_its_metadata_and_nothing_else() {
        assert_eq!(without_metadata(from_a_camera(Orientation::NoTransforms)), Some(plain()));

        let turned = without_metadata(from_a_camera(Orientation::Rotate90)).unwrap();
        assert!(!has_position(&turned) && turned.ends_with(&plain()[700..]));
        assert_eq!(JpegDecoder::new(Cursor::new(&turned)).unwrap().orientation().unwrap(), Orientation::Rotate90);
        assert_eq!(without_metadata(turned.clone()), Some(turned));
    }

    #[test]
    fn a_photo_that_is_cut_short_anywhere_loses_its_position_or_is_refused() {
        let jpeg = from_a_camera(Orientation::Rotate90);
        assert!(
            (0..jpeg.len()).filter_map(|length| without_metadata(jpeg.slice(..length))).all(|it| !has_position(&it))
        );
    }

    #[test]
    fn a_png_and_a_webp_lose_their_position_too() {
        let png = |kinds: &[&[u8; 4]]| {
            let contents = |kind| if PNG_METADATA.contains(&kind) { POSITION } else { b"" };
            let chunks = kinds.iter().flat_map(|&kind| PngChunk::new(*kind, contents(kind).into()).encoder().bytes());
            Bytes::from_iter(b"\x89PNG\r\n\x1a\n".iter().copied().chain(chunks))
        };
        let cleaned = without_metadata(png(&[b"IHDR", b"eXIf", b"iTXt", b"IDAT", b"IEND"]));
        assert_eq!(cleaned, Some(png(&[b"IHDR", b"IDAT", b"IEND"])));

        let chunk = |id: &[u8], data: &[u8]| [id, &(data.len() as u32).to_le_bytes(), data].concat();
        let pixels = chunk(b"VP8L", b"\x2f\0\0\0\0\0");
        let chunks = [chunk(b"VP8X", b"\x0c\0\0\0\0\0\0\0\0\0"), pixels.clone(), chunk(b"EXIF", POSITION)];
        let webp = chunk(b"RIFF", &[b"WEBP", &chunks.concat()[..], &chunk(b"XMP ", POSITION)].concat());
        let cleaned = without_metadata(webp.into()).unwrap();
        assert!(!has_position(&cleaned) && cleaned.ends_with(&pixels));
    }

    #[test]
    fn a_picture_is_cleaned_at_any_depth_and_under_any_media_type() {
        let guest = |file: &[u8]| {
            let url = |media_type| format!("data:{media_type};base64,{}", BASE64.encode(file));
            serde_json::json!({ "photo": url("image/jpeg"), "more": [[url("application/octet-stream")], url("")] })
        };
        let mut sent = guest(&from_a_camera(Orientation::NoTransforms));
        assert_eq!((clean(&mut sent), sent), (Some(()), guest(&plain())));
        assert_eq!(clean(&mut guest(b"\0\0\0\x18ftypheic Exif\0\0 GPS")), None);
    }

    #[test]
    fn only_a_picture_with_metadata_is_rewritten() {
        let url = |file: &[u8]| format!("data:image/jpeg;base64,{}", BASE64.encode(file));
        let stored = |sent: &str| {
            let set = [("photo".into(), sent.into())].into();
            let mut request = Request::Edit(Default::default(), floodline_api::Edit { set, ..Default::default() });
            remove_metadata(&mut request).ok()?;
            let Request::Edit(_, mut edit) = request else { unreachable!() };
            edit.set.remove("photo")
        };
        let mut wrapped = url(&from_a_camera(Orientation::NoTransforms)).trim_end_matches('=').to_owned();
        wrapped.insert(76, '\n');
        assert_eq!(stored(&wrapped), Some(url(&plain()).into()));
        for unchanged in [&url(&plain()), &url(b"no picture"), "with the driver", "data:image/;base64,?"] {
            assert_eq!(stored(unchanged), Some(unchanged.into()));
        }
        assert_eq!(stored(&url(b"\0\0\0\x18ftypheic Exif\0\0 GPS")), None);
    }
}
