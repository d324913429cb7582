//! A copy of a data folder shows no personal data and no key.

use std::fs;
use std::path::PathBuf;

use crate::site::Site;

/// What must not be found in one device's folder.
pub struct Secrets {
    folder: PathBuf,
    markers: Vec<Vec<u8>>,
    folder_key: [u8; 32],
}

impl Secrets {
    /// These words in either case, the device's key, and the fleet's password.
    pub fn of(site: &Site, device: &str, words: &[&str]) -> Self {
        let (folder, mut markers) = (site.folder(device), Vec::new());
        let enrolment = folder.enrolment().unwrap();
        markers.extend(words.iter().flat_map(|word| [word.to_string(), word.to_lowercase()]).map(String::into_bytes));
        markers.extend([enrolment.fleet.password, floodline_node::store_key(&enrolment).0].map(Vec::from));
        let folder_key = serde_json::from_value(serde_json::json!(floodline_node::FolderKey::of(&enrolment))).unwrap();
        markers.push(<[u8; 32]>::from(enrolment.secret).into());
        Self { folder: folder.path().into(), markers, folder_key }
    }

    /// An unprotected folder has that in it.
    pub fn and_its_folder_key(mut self) -> Self {
        self.markers.push(self.folder_key.into());
        self
    }

    /// The names of the files that have any.
    pub fn found(&self) -> Vec<String> {
        let has_any = |bytes: Vec<u8>| self.markers.iter().any(|it| bytes.windows(it.len()).any(|window| window == it));
        let files = fs::read_dir(&self.folder).unwrap().map(Result::unwrap);
        let files = files.filter(|file| fs::read(file.path()).is_ok_and(has_any));
        files.map(|file| file.file_name().into_string().unwrap()).collect()
    }

    #[track_caller]
    pub fn assert_hidden(&self) {
        assert_eq!(self.found(), [""; 0]);
    }
}

pub const WORDS: [&str; 4] = ["Zenobia", "Quillfeather", "Tuberculosis", "Safehouse"];
pub const SIGHTING: &str = "sighting 'Zenobia Quillfeather' --place Safehouse --set illness=Tuberculosis";

#[test]
fn no_file_shows_a_report_after_a_kill_a_stop_or_a_repair() {
    let mut site = Site::with(&["desk,shelter,North", "Quillfeather,handheld,North"]);
    for device in ["desk", "Quillfeather"] {
        let secrets = Secrets::of(&site, device, &WORDS);
        secrets.assert_hidden();
        for signal in ["KILL", "TERM"] {
            site.serve(device);
            site.run(device, SIGHTING);
            site.run(device, "sighting 'Lost Forever'");
            site.signal(device, signal);
            secrets.assert_hidden();
        }
        let mut clear = Vec::new();
        site.folder(device).write_store_in_clear(&mut clear).unwrap();
        assert!(clear.windows(7).any(|window| window == b"Zenobia"), "the scan would find nothing even in clear");

        site.spoil_text(device, "Lost Forever");
        site.shows(device, "verify --repair", &["is repaired"]);
        secrets.assert_hidden();
    }
}
