//! Photos, shrunk until a pass can carry them.

use std::io::Cursor;

use base64::prelude::{BASE64_STANDARD, Engine};
use floodline_api::RecordView;
use image::imageops::FilterType;
use image::{DynamicImage, ImageDecoder, ImageFormat, ImageReader, ImageResult, Limits};
use jpeg_encoder::{ColorType, Encoder, SamplingFactor};

/// A JPEG as a `data:` URL.
pub const PHOTO: &str = "photo";
const PREFIX: &str = "data:image/jpeg;base64,";
/// About the size of a report's own text, so that a photo no more than doubles what a pass must carry.
const MAX_BYTES: usize = 2048;
/// The longer sides, in pixels, that are tried in turn. Even noise fits at the last.
const SIDES: [u32; 7] = [160, 144, 128, 112, 96, 72, 48];
/// Below this, the blocks hide more of a face than fewer pixels would.
const QUALITY: u8 = 45;
/// The page's script sends less than this. Decoding a camera's own file would not fit in a phone's memory.
const MAX_SIDE_SENT: u32 = 1024;

/// Shrinks a JPEG in a `data:` URL. Only its pixels are kept, so it has no position, time or other metadata.
pub fn shrink(sent: &str) -> Option<String> {
    let picture = decode(&bytes_in(sent)?).ok()?;
    let jpeg = SIDES.into_iter().map(|side| encode(&picture, side)).find(|jpeg| jpeg.len() <= MAX_BYTES)?;
    Some(format!("{PREFIX}{}", BASE64_STANDARD.encode(jpeg)))
}

/// A record's photo, if it has one and that has arrived.
pub fn of(view: &RecordView) -> Option<Vec<u8>> {
    in_value(view.value(PHOTO)?)
}

pub fn in_value(value: &serde_json::Value) -> Option<Vec<u8>> {
    bytes_in(value.as_str()?)
}

fn bytes_in(url: &str) -> Option<Vec<u8>> {
    BASE64_STANDARD.decode(url.strip_prefix(PREFIX)?).ok()
}

fn decode(jpeg: &[u8]) -> ImageResult<DynamicImage> {
    let (mut reader, mut limits) = (ImageReader::with_format(Cursor::new(jpeg), ImageFormat::Jpeg), Limits::default());
    (limits.max_image_width, limits.max_image_height) = (Some(MAX_SIDE_SENT), Some(MAX_SIDE_SENT));
    reader.limits(limits);
    let mut decoder = reader.into_decoder()?;
    let orientation = decoder.orientation()?;
    let mut picture = DynamicImage::from_decoder(decoder)?;
    picture.apply_orientation(orientation);
    Ok(picture)
}

fn encode(picture: &DynamicImage, side: u32) -> Vec<u8> {
    let (small, mut jpeg) = (picture.resize(side, side, FilterType::Triangle).into_rgb8(), Vec::new());
    let mut encoder = Encoder::new(&mut jpeg, QUALITY);
    encoder.set_sampling_factor(SamplingFactor::R_4_2_0);
    // The standard tables would take a fifth of the room.
    encoder.set_optimized_huffman_tables(true);
    let (width, height) = (small.width() as u16, small.height() as u16);
    encoder.encode(&small, width, height, ColorType::Rgb).expect("the picture has as many pixels as its sides say");
    jpeg
}

#[cfg(test)]
mod tests {
    use super::*;

    fn noise(width: u16, height: u16) -> String {
        let (mut pixels, mut jpeg) = (vec![0; usize::from(width) * usize::from(height) * 3], Vec::new());
        blake3::Hasher::new().finalize_xof().fill(&mut pixels);
        let mut encoder = Encoder::new(&mut jpeg, 90);
        encoder.add_app_segment(1, b"Exif\0\0GPS 9.93N 76.26E".to_vec()).unwrap();
        encoder.encode(&pixels, width, height, ColorType::Rgb).unwrap();
        format!("{PREFIX}{}", BASE64_STANDARD.encode(jpeg))
    }

    #[test]
    fn any_photo_is_shrunk_and_loses_its_metadata() {
        for (width, height) in [(160, 160), (480, 360), (1, 1000)] {
            let jpeg = bytes_in(&shrink(&noise(width, height)).unwrap()).unwrap();
            assert!(jpeg.len() <= MAX_BYTES && !jpeg.windows(3).any(|bytes| bytes == b"GPS"));
            let picture = decode(&jpeg).unwrap();
            assert_eq!(picture.width().cmp(&picture.height()), width.cmp(&height));
        }
    }

    #[test]
    fn what_is_no_small_jpeg_is_refused() {
        for bad in ["", "data:image/svg+xml;base64,PHN2Zz4=", &format!("{PREFIX}PHN2Zz4="), &noise(2000, 8)] {
            assert_eq!(shrink(bad), None);
        }
    }
}
