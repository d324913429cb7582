//! In a fleet of several districts, one stream reaches a device partly as whole segments and partly as cores, with
//! different vouchers. So the stream's model learns only what all those have in common, which is the segment's *skeleton*.
//! A delta is then the skeleton's delta, with the rest of the segment beside it.

use std::sync::Arc;

use floodline_context::Checks;
use floodline_context::rows::{decode, encode};
use floodline_context::version::Span;
use floodline_fleet::Signature;
use floodline_record::{Digest, Update, pack_adaptive, unpack};

use super::codec::{Delta, Parts, Restored};
use crate::cores::pack_without_digests;
use crate::{Form, Proof, Sealed};

fn bare(span: Span, packed: Vec<u8>) -> Sealed {
    let proof = Proof { before: Default::default(), signature: Signature([[0; 32]; 2]) };
    Sealed { span, needs: Default::default(), proof, runs: Vec::new(), packed, form: Form::Whole }
}

/// The skeleton of a stored segment, which is decoded only if its `updates` are not given.
pub(super) fn of_segment(checks: &Checks, segment: &[u8], updates: Option<&[&Update]>) -> Option<Vec<u8>> {
    let Sealed { span, packed, form, .. } = decode(segment)?;
    if !form.is_whole() {
        return Some(encode(&bare(span, packed)));
    }
    let repack = || match updates {
        Some(updates) => Ok(pack_without_digests(updates.iter().copied())),
        None => unpack(&packed).map(|updates| pack_without_digests(&updates)),
    };
    let packed = checks.once(&[b"without digests", &packed], repack).ok()?;
    Some(encode(&bare(span, Arc::unwrap_or_clone(packed))))
}

/// The delta of a stored `segment`, given that of its skeleton.
pub(super) fn dress_delta(checks: &Checks, delta: &[u8], segment: &[u8]) -> Option<Vec<u8>> {
    let (Delta { restores, sealed: coded, .. }, sealed) = (decode(delta)?, decode::<Sealed>(segment)?);
    let list = || unpack(&sealed.packed).map(|updates| Vec::from_iter(updates.iter().filter_map(|it| it.body)));
    let digests = match sealed.form.is_whole() {
        true => Arc::unwrap_or_clone(checks.once(&[b"digests", &sealed.packed], list).ok()?),
        false => Vec::new(),
    };
    Some(encode(&Delta { restores, parts: Parts::Digests(digests), sealed: Sealed { packed: coded.packed, ..sealed } }))
}

/// Undoes [`dress_delta`].
pub(super) fn of_delta(delta: &[u8]) -> Option<Vec<u8>> {
    let Delta { restores, parts: Parts::Digests(_), sealed } = decode(delta)? else { return None };
    Some(encode(&Delta { restores, parts: Parts::default(), sealed: bare(sealed.span, sealed.packed) }))
}

/// The segment that a peer's `delta` stands for, given its restored `skeleton`.
pub(super) fn dress_segment(checks: &Checks, delta: &[u8], skeleton: Restored) -> Option<Restored> {
    let Delta { parts: Parts::Digests(digests), sealed, .. } = decode(delta)? else { return None };
    let packed = decode::<Sealed>(&skeleton.bytes)?.packed;
    if !sealed.form.is_whole() {
        return Some(Restored { bytes: encode(&Sealed { packed, ..sealed }), updates: skeleton.updates });
    }
    let repack = || {
        let mut updates = skeleton.updates.or_else(|| unpack(&packed).ok()).ok_or(())?;
        let slots: Vec<&mut Digest> = updates.iter_mut().filter_map(|update| update.body.as_mut()).collect();
        (slots.len() == digests.len()).then_some(()).ok_or(())?;
        slots.into_iter().zip(&digests).for_each(|(slot, &digest)| *slot = digest);
        Ok::<_, ()>(pack_adaptive(&updates))
    };
    let whole = checks.once(&[b"with digests", &packed, &encode(&digests)], repack).ok()?;
    Some(Restored { bytes: encode(&Sealed { packed: Arc::unwrap_or_clone(whole), ..sealed }), updates: None })
}
