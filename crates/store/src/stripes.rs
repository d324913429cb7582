//! Parity for a small store's pages, so that a lost block of the drive can be put back as it was.
//!
//! Pages are dealt in turn into stripes, and each stripe keeps the XOR of its pages, so any run of as many pages as
//! there are stripes can be rebuilt. The parity has blocks of its own in the database's file, which SQLite takes for
//! one long value and never reads. It is written before each sync of that file.
//!
//! While the log is being folded in, it is the parity of just the pages that the log does not have. Those stay as they
//! are, wherever a power cut falls, and the log can give the others again.
//!
//! Parity that is out of step all the same can cost a rebuilding, but never gives a wrong one: each stripe also keeps
//! a fingerprint of its pages, which a rebuilt page must complete.

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;

use crate::drive::DriveFile;
use crate::pages::{BLOCK_BYTES, PAGE_SUM_BYTES, each_page, page_is_summed, page_sum, summed, unflip};
use crate::plan::PAGE_SIZES;

/// Only stores with pages of this size have parity. Putting it back in step takes a read of the whole file.
pub const STRIPED_PAGE_BYTES: usize = PAGE_SIZES[0] as usize;
/// Whole blocks, so that none of them has both parity and pages.
pub const AREA: Range<u64> = 8 << 10..24 << 10;
const AREA_PAGES: usize = (AREA.end - AREA.start) as usize / STRIPED_PAGE_BYTES;
/// One page's worth goes to the fingerprints and the label.
const STRIPES: usize = AREA_PAGES - 1;
const CONTENT_BYTES: usize = STRIPED_PAGE_BYTES - PAGE_SUM_BYTES;
/// How much of the parity one block of the drive holds.
const BLOCK_CONTENT_BYTES: usize = BLOCK_BYTES as usize / STRIPED_PAGE_BYTES * CONTENT_BYTES;
pub const FINGERPRINT_BYTES: usize = 16;
const STRIPE_BYTES: usize = CONTENT_BYTES + FINGERPRINT_BYTES;
/// Ends the area. In a file without it, those pages may be rows, and must not be written over.
const LABEL: &[u8] = b"the end of floodline's stripes, version 1";

/// The contents of the area's pages.
#[derive(Clone, PartialEq, Eq)]
pub struct Stripes(Vec<u8>);

/// A page's sum will not do by itself: the XOR of any three sound pages has the sum that goes with it.
pub fn fingerprint(sum: &[u8]) -> [u8; FINGERPRINT_BYTES] {
    *blake3::hash(sum).as_bytes().first_chunk().expect("a hash is longer")
}

/// Whether the page at `offset` is one of those that hold the parity.
pub fn is_parity(page_size: usize, offset: u64) -> bool {
    page_size == STRIPED_PAGE_BYTES && AREA.contains(&offset)
}

fn stripe_of(offset: u64) -> Range<usize> {
    let start = offset as usize / STRIPED_PAGE_BYTES % STRIPES * STRIPE_BYTES;
    start..start + STRIPE_BYTES
}

pub fn xor(sums: &mut [u8], bytes: &[u8]) {
    sums.iter_mut().zip(bytes).for_each(|(sum, byte)| *sum ^= byte);
}

impl Stripes {
    fn of_nothing() -> Self {
        Self([&vec![0; AREA_PAGES * CONTENT_BYTES - LABEL.len()], LABEL].concat())
    }

    /// What a database's file has, if it has any.
    pub fn read(database: &DriveFile) -> io::Result<Option<Self>> {
        let mut pages = [[0; STRIPED_PAGE_BYTES]; AREA_PAGES];
        database.read_around_lost_blocks(pages.as_flattened_mut(), AREA.start)?;
        let contents = pages.map(|page| page[..CONTENT_BYTES].to_vec()).concat();
        Ok(contents.ends_with(LABEL).then_some(Self(contents)))
    }

    /// What to write at the start of the area.
    pub fn pages(&self) -> Vec<u8> {
        let contents = self.0.chunks(CONTENT_BYTES).zip(AREA.step_by(STRIPED_PAGE_BYTES));
        let page = |(content, offset): (&[u8], u64)| summed(&[content, &[0; PAGE_SUM_BYTES]].concat(), offset);
        contents.map(page).collect::<Vec<_>>().concat()
    }

    /// Adds a page, or takes it out again. Says whether it did: one that is damaged or was never written is left out.
    pub fn toggle(&mut self, page: &[u8], offset: u64) -> bool {
        let counts = !AREA.contains(&offset) && page_is_summed(page, offset);
        if counts {
            let (content, sum) = page.split_at(CONTENT_BYTES);
            let (contents, fingerprints) = self.0[stripe_of(offset)].split_at_mut(CONTENT_BYTES);
            xor(contents, content);
            xor(fingerprints, &fingerprint(sum));
        }
        counts
    }

    /// The page that belongs at `offset`, if that is all that one of `versions` lacks of its stripe.
    ///
    /// A write of the parity may be torn between two blocks. A stripe that lies across the tear then has its start
    /// from one version and its end from another, so each pair is tried.
    fn rebuild(&self, versions: &[&Self], offset: u64) -> Option<Vec<u8>> {
        let stripe = stripe_of(offset);
        let tear = (stripe.start + 1).next_multiple_of(BLOCK_CONTENT_BYTES).min(stripe.end);
        let mut pairs = versions.iter().flat_map(|start| versions.iter().map(move |end| (start, end)));
        pairs.find_map(|(start, end)| {
            let mut rest = [&start.0[stripe.start..tear], &end.0[tear..stripe.end]].concat();
            xor(&mut rest, &self.0[stripe.clone()]);
            let page = &rest[..STRIPED_PAGE_BYTES];
            rest.ends_with(&fingerprint(&page_sum(page, offset))).then(|| summed(page, offset))
        })
    }
}

/// What a read of the whole file shows.
pub struct Survey {
    /// The parity of the pages that are sound.
    pub actual: Stripes,
    /// The pages that are damaged, and that their sums or the file's own parity give back, by their offsets.
    pub rebuilt: Vec<(u64, Vec<u8>)>,
}

impl Survey {
    /// `logged` are the pages that the log has.
    pub fn of(database: &DriveFile, logged: &BTreeSet<u64>) -> io::Result<Self> {
        Self::with_absent(database, logged, Vec::new())
    }

    /// As `of`, for a file that may have lost its last few pages.
    pub fn past_the_end(database: &DriveFile, logged: &BTreeSet<u64>) -> io::Result<Self> {
        let end = (database.length() / STRIPED_PAGE_BYTES as u64 * STRIPED_PAGE_BYTES as u64).max(AREA.end);
        Self::with_absent(database, logged, (end..).step_by(STRIPED_PAGE_BYTES).take(STRIPES).collect())
    }

    fn with_absent(database: &DriveFile, logged: &BTreeSet<u64>, mut absent: Vec<u64>) -> io::Result<Self> {
        let (mut actual, mut of_logged) = (Stripes::of_nothing(), Stripes::of_nothing());
        let mut rebuilt = Vec::new();
        each_page(database, STRIPED_PAGE_BYTES, |page, offset| {
            if !actual.toggle(page, offset) && !AREA.contains(&offset) {
                unflip(page, offset);
                if actual.toggle(page, offset) { rebuilt.push((offset, page.to_vec())) } else { absent.push(offset) }
            }
            if logged.contains(&offset) {
                of_logged.toggle(page, offset);
            }
        })?;
        let mut unlogged = actual.clone();
        xor(&mut unlogged.0, &of_logged.0);
        if let Some(kept) = Stripes::read(database)? {
            let rebuild = |offset| kept.rebuild(&[&actual, &unlogged], offset);
            rebuilt.extend(absent.into_iter().filter_map(|offset| Some((offset, rebuild(offset)?))));
        }
        Ok(Self { actual, rebuilt })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::drive::Drive;

    #[test]
    fn parity_that_is_out_of_step_rebuilds_nothing() {
        let (lost, changed) = (AREA.end, AREA.end + (STRIPES * STRIPED_PAGE_BYTES) as u64);
        let page = |fill, offset| summed(&[fill; STRIPED_PAGE_BYTES], offset);
        let of = |pages: &[(u8, u64)]| {
            let mut stripes = Stripes::of_nothing();
            pages.iter().for_each(|&(fill, offset)| assert!(stripes.toggle(&page(fill, offset), offset)));
            stripes
        };
        let kept = of(&[(1, lost), (2, changed)]);
        assert_eq!(kept.rebuild(&[&of(&[(2, changed)])], lost), Some(page(1, lost)));
        assert_eq!(kept.rebuild(&[&of(&[(7, changed)])], lost), None);
        assert_eq!(kept.rebuild(&[&of(&[])], lost), None);
    }

    #[test]
    fn a_lost_page_is_rebuilt_wherever_the_write_of_the_parity_was_torn() {
        let offsets: Vec<_> = (AREA.end..).step_by(STRIPED_PAGE_BYTES).take(2 * STRIPES).collect();
        let (unlogged, logged) = offsets.split_at(STRIPES);
        let page = |offset: u64| summed(&[(offset / 1024) as u8; STRIPED_PAGE_BYTES], offset);
        let parity = |offsets: &[u64]| {
            let mut stripes = Stripes::of_nothing();
            offsets.iter().for_each(|&offset| assert!(stripes.toggle(&page(offset), offset)));
            stripes.pages()
        };
        let folder = tempfile::tempdir().unwrap();
        let versions = [parity(unlogged), parity(&offsets)];
        // Each of the area's four blocks is from either version.
        for (mixture, &lost) in (0..16).flat_map(|mixture| unlogged.iter().map(move |lost| (mixture, lost))) {
            let mut bytes = vec![0; AREA.start as usize];
            (0..4).for_each(|block| bytes.extend(&versions[mixture >> block & 1][block * 4096..][..4096]));
            bytes.extend(offsets.iter().flat_map(|&at| if at == lost { vec![0xaa; 1024] } else { page(at) }));
            let database = Drive::read_only(folder.path()).open("store.db").unwrap();
            database.write(&bytes, 0).unwrap();
            let survey = Survey::of(&database, &logged.iter().copied().collect()).unwrap();
            assert!(survey.rebuilt == [(lost, page(lost))], "page {lost}, blocks {mixture:04b}");
        }
    }
}
