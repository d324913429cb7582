//! The mentions themselves, by number, a few to a row.

use floodline_disk::{Disk, Table};
use floodline_record::{RecordId, deflate, inflate};

use crate::{Mention, Row, is_small};

/// About 900 bytes: enough to spread a row's overhead, and little to read for the sake of one mention.
const PAGE_MENTIONS: u32 = 32;

/// How compressed bytes begin.
const DEFLATED: [u8; 4] = [0x28, 0xb5, 0x2f, 0xfd];
const MAX_PAGE_BYTES: usize = 1 << 20;

/// The commonest field is saved as an empty one.
const USUAL_FIELD: &str = "name";

/// A record, a field and a name.
pub(crate) type Saved<'a> = (RecordId, &'a [u8], &'a [u8]);

#[derive(Default)]
pub(crate) struct Pages {
    /// Mentions before this one have been trimmed.
    first: u32,
    /// Mentions from this one on are in `fresh`.
    flushed: u32,
    fresh: Vec<Mention>,
}

impl Pages {
    pub fn open(disk: &dyn Disk) -> Self {
        let extent = disk.get(Table::Names, &Row::Extent.key(0)).and_then(|row| postcard::from_bytes(&row).ok());
        let (first, flushed) = extent.unwrap_or_default();
        Self { first, flushed, fresh: Vec::new() }
    }

    pub fn first(&self) -> u32 {
        self.first
    }

    pub fn end(&self) -> u32 {
        self.flushed + self.fresh.len() as u32
    }

    pub fn push(&mut self, mention: Mention) {
        self.fresh.push(mention);
    }

    /// Shows the mention with that number to a visitor, unless it has been lost.
    pub fn visit(&self, disk: &dyn Disk, number: u32, visit: &mut dyn FnMut(Saved)) {
        match number.checked_sub(self.flushed) {
            Some(at) => self.fresh.get(at as usize).map(saved_form).into_iter().for_each(visit),
            None => {
                let page = load(disk, number / PAGE_MENTIONS);
                decode(&page).nth((number % PAGE_MENTIONS) as usize).into_iter().for_each(visit);
            }
        }
    }

    /// Visits every mention that has not been lost, with its number.
    pub fn each(&self, disk: &dyn Disk, mut visit: impl FnMut(u32, Saved)) {
        disk.scan(Table::Names, &Row::Page.key(self.first / PAGE_MENTIONS), &mut |key, row| {
            let Some(page) = Row::Page.number_in(key) else { return false };
            let row = inflated(row.to_vec());
            let numbers = (page.saturating_mul(PAGE_MENTIONS)..self.flushed).take(PAGE_MENTIONS as usize);
            numbers.zip(decode(&row)).for_each(|(number, saved)| visit(number, saved));
            true
        });
        (self.flushed..).zip(&self.fresh).for_each(|(number, mention)| visit(number, saved_form(mention)));
    }

    /// Visits the name of every flushed mention from number `from` on. One that is lost has an empty name.
    pub fn names_from(&self, disk: &dyn Disk, from: u32, mut visit: impl FnMut(&str)) {
        for page in from / PAGE_MENTIONS..self.flushed.div_ceil(PAGE_MENTIONS) {
            let row = load(disk, page);
            let mut saved = decode(&row);
            for number in (page * PAGE_MENTIONS..self.flushed).take(PAGE_MENTIONS as usize) {
                let name = saved.next().map_or(&[][..], |saved| saved.2);
                if number >= from {
                    visit(&String::from_utf8_lossy(name));
                }
            }
        }
    }

    pub fn flush(&mut self, disk: &mut dyn Disk) {
        if self.fresh.is_empty() {
            return;
        }
        let mut fresh = std::mem::take(&mut self.fresh).into_iter();
        while fresh.len() > 0 {
            let (key, held) = (Row::Page.key(self.flushed / PAGE_MENTIONS), self.flushed % PAGE_MENTIONS);
            let mut page = if held > 0 { disk.get(Table::Names, &key).unwrap_or_default() } else { Vec::new() };
            for mention in fresh.by_ref().take((PAGE_MENTIONS - held) as usize) {
                page = postcard::to_extend(&saved_form(&mention), page).expect("a Vec takes anything");
                self.flushed += 1;
            }
            // It costs each search a little, and lets a handheld remember a fifth more.
            let is_done = self.flushed.is_multiple_of(PAGE_MENTIONS);
            disk.put(Table::Names, &key, &if is_done && is_small(disk) { deflate(&page) } else { page });
        }
        self.save_extent(disk);
    }

    /// Empties the names in some fields, so that the other mentions keep their numbers. Returns whether there were any.
    /// Everything must have been flushed.
    pub fn blank(&self, disk: &mut dyn Disk, is_erased: impl Fn(RecordId, &str) -> bool) -> bool {
        let is_due = |&(record, field, name): &Saved| {
            !name.is_empty() && is_erased(record, str::from_utf8(field).unwrap_or_default())
        };
        let mut pages = Vec::new();
        self.each(disk, |number, saved| pages.extend(is_due(&saved).then_some(number / PAGE_MENTIONS)));
        pages.dedup();
        for &number in &pages {
            let row = load(disk, number);
            let kept = decode(&row).map(|saved| if is_due(&saved) { (saved.0, saved.1, &[][..]) } else { saved });
            let page = kept.fold(Vec::new(), |page, it| postcard::to_extend(&it, page).expect("a Vec takes anything"));
            let is_done = (number + 1) * PAGE_MENTIONS <= self.flushed;
            disk.put(
                Table::Names,
                &Row::Page.key(number),
                &if is_done && is_small(disk) { deflate(&page) } else { page },
            );
        }
        !pages.is_empty()
    }

    /// Drops the oldest page, and says whether there was one. Everything must have been flushed.
    pub fn drop_oldest(&mut self, disk: &mut dyn Disk) -> bool {
        if self.first == self.flushed {
            return false;
        }
        disk.delete(Table::Names, &Row::Page.key(self.first / PAGE_MENTIONS));
        self.first += PAGE_MENTIONS;
        self.flushed = self.flushed.max(self.first);
        self.save_extent(disk);
        true
    }

    /// What `drop_oldest` would drop.
    pub fn oldest(&self, disk: &dyn Disk) -> Vec<Mention> {
        let page = load(disk, self.first / PAGE_MENTIONS);
        decode(&page).map(mention_in).collect()
    }

    fn save_extent(&self, disk: &mut dyn Disk) {
        let row = postcard::to_stdvec(&(self.first, self.flushed)).expect("a Vec takes anything");
        disk.put(Table::Names, &Row::Extent.key(0), &row);
    }
}

pub(crate) fn saved_form(Mention { record, field, name }: &Mention) -> Saved<'_> {
    (*record, if field == USUAL_FIELD { b"" } else { field.as_bytes() }, name.as_bytes())
}

pub(crate) fn mention_in((record, field, name): Saved) -> Mention {
    let field = if field.is_empty() { USUAL_FIELD.into() } else { String::from_utf8_lossy(field).into() };
    Mention { record, field, name: String::from_utf8_lossy(name).into() }
}

fn load(disk: &dyn Disk, page: u32) -> Vec<u8> {
    inflated(disk.get(Table::Names, &Row::Page.key(page)).unwrap_or_default())
}

fn inflated(row: Vec<u8>) -> Vec<u8> {
    row.starts_with(&DEFLATED).then(|| inflate(&row, MAX_PAGE_BYTES).ok()).flatten().unwrap_or(row)
}

fn decode(mut page: &[u8]) -> impl Iterator<Item = Saved<'_>> {
    std::iter::from_fn(move || {
        let (saved, rest) = postcard::take_from_bytes(page).ok()?;
        page = rest;
        Some(saved)
    })
}
