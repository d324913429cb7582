//! DPAPI, which encrypts with a key that the user's Windows password protects.

use std::{io, ptr, slice};

use windows_sys::Win32::Foundation::LocalFree;
use windows_sys::Win32::Security::Cryptography::{
    CRYPT_INTEGER_BLOB, CRYPTPROTECT_UI_FORBIDDEN, CryptProtectData, CryptUnprotectData,
};

use super::files::check;

pub fn exists() -> bool {
    true
}

pub fn seal(secret: &[u8]) -> io::Result<Vec<u8>> {
    // SAFETY: both blobs are valid, and the other pointers may be null.
    transform(secret, |input, output| unsafe {
        CryptProtectData(input, ptr::null(), ptr::null(), ptr::null(), ptr::null(), CRYPTPROTECT_UI_FORBIDDEN, output)
    })
}

pub fn unseal(sealed: &[u8]) -> io::Result<Vec<u8>> {
    // SAFETY: as for `seal`.
    transform(sealed, |input, output| unsafe {
        let flags = CRYPTPROTECT_UI_FORBIDDEN;
        CryptUnprotectData(input, ptr::null_mut(), ptr::null(), ptr::null(), ptr::null(), flags, output)
    })
}

fn transform(
    bytes: &[u8],
    call: impl FnOnce(&CRYPT_INTEGER_BLOB, &mut CRYPT_INTEGER_BLOB) -> i32,
) -> io::Result<Vec<u8>> {
    let input = CRYPT_INTEGER_BLOB { cbData: bytes.len() as u32, pbData: bytes.as_ptr().cast_mut() };
    let mut output = CRYPT_INTEGER_BLOB { cbData: 0, pbData: ptr::null_mut() };
    check(call(&input, &mut output))?;
    // SAFETY: the call succeeded, so `output` has that many bytes, which the caller must free with `LocalFree`.
    unsafe {
        let result = slice::from_raw_parts(output.pbData, output.cbData as usize).to_vec();
        LocalFree(output.pbData.cast());
        Ok(result)
    }
}
