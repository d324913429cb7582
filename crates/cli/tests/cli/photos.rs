//! A photo that comes by the API is stored without the camera's position.

use base64::prelude::{BASE64_STANDARD, Engine};

use crate::site::Site;

fn photo(metadata: &[u8], picture: &[u8]) -> String {
    format!(
        "data:image/jpeg;base64,{}",
        BASE64_STANDARD.encode([b"\xff\xd8", metadata, b"\xff\xda\x00\x02", picture, b"\xff\xd9"].concat())
    )
}

#[test]
fn a_photo_is_stored_without_its_position() {
    const EXIF: &[u8] = b"\xff\xe1\x00\x18Exif\0\0GPS 9.93N 76.26E";
    let mut site = Site::with(&["desk,shelter,North"]);
    site.serve("desk");
    let url = format!("http://{}", site.addresses("desk").api.unwrap());
    let client = floodline_client::Client::new(&url, &site.folder("desk").token().unwrap());
    let sighting = serde_json::json!({"kind": "sighting", "fields": {"name": "Ana", "photo": photo(EXIF, b"first")}});
    let written: serde_json::Value = client.post("/v1/records", &sighting).unwrap();
    let record = written["record"].as_str().unwrap();
    let stored = || site.json("desk", &format!("read {record}"))["fields"]["photo"][0]["value"].clone();
    assert_eq!(stored(), photo(b"", b"first"));

    site.run("desk", &format!("edit {record} --set 'photo={}'", photo(EXIF, b"second")));
    assert_eq!(stored(), photo(b"", b"second"));
}
